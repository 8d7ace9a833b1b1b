package link

import (
	"io"
	"slices"

	"causeway/internal/base/buf"
	"causeway/internal/base/lend"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/seal"
)

// A gateway only passes on what a workstation reads, and opening and sealing that again would be half
// of its work. So it keeps the segments as they came, and sends the same key inside its own connection.
//
// That seals nothing new under the key. A segment that was changed on the first link fails at the
// workstation, which ends that connection, and its call is then sent and answered afresh. Calls are
// never passed on unopened: there, one workstation's bad segment would end a link that others share.

// unopened is the note on a body that is still sealed. The body has its true length, so the tags are kept apart.
type unopened struct {
	key    seal.BodyKey
	suite  seal.Suite
	length int
	tags   []byte
	// lendable, if set, has the segments and their tags instead, in buffers of a pool. The body then only stands for them.
	lendable [][]byte
	pool     *lend.Pool
}

// nothing is the memory of every such body. Nobody touches it.
var nothing [MaxBody]byte

// Put follows the last release of such a body.
func (u *unopened) Put(any) {
	for _, part := range u.lendable {
		u.pool.Put(part[:cap(part)])
	}
}

// takeBuffers reports whether the pool had enough for so many bytes.
func (u *unopened) takeBuffers(bytes int) bool {
	for ; bytes > 0; bytes -= lend.Size {
		b := u.pool.Take()
		if b == nil {
			u.Put(nil)
			u.lendable = nil
			return false
		}
		u.lendable = append(u.lendable, b[:min(bytes, lend.Size)])
	}
	return true
}

// Onward stands for a request whose reply will be another call's, whole. The zero Onward stands for none.
type Onward struct {
	passes bool
	suite  seal.Suite // the best that the request's caller can open
}

// Onward is for Pass.
func (r *Request) Onward() Onward { return Onward{true, r.suite} }

// Passes reports whether it stands for a request.
func (o Onward) Passes() bool { return o.passes }

// limit returns the suite of a call, on a connection whose ends both have some suite.
func (o Onward) limit(common seal.Suite) seal.Suite {
	if o.passes {
		return min(o.suite, common)
	}
	return common
}

// Pass is Call for a caller that only hands the reply's body, whole, to a request's Reply. A large body
// is then left sealed: it has the right length, but its bytes mean nothing. With the zero Onward it is Call.
func (p *Peer) Pass(to Onward, kind wire.Kind, header []byte, body buf.Buf, done func(code wire.Code, header []byte, body buf.Buf)) CallID {
	return p.call(kind, header, body, done, to)
}

// passes reports whether the reply to a call is to stay sealed.
func (p *trunk) passes(id CallID) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	c := p.calls.byID.get(id)
	return c != nil && c.onward.passes
}

// unopenedNote returns nil for an ordinary body.
func unopenedNote(body buf.Buf) *unopened {
	u, _ := body.Note().(*unopened)
	if u != nil && u.length != len(body.B) {
		panic("link: part of an unopened body was sent")
	}
	return u
}

// onWire lists a body's segments and their tags, in the order in which they travel.
func (u *unopened) onWire(body []byte) [][]byte {
	if u.lendable != nil {
		return slices.Clone(u.lendable)
	}
	parts, tags := make([][]byte, 0, 2*len(u.tags)/seal.Overhead), u.tags
	for segment := range slices.Chunk(body, segmentSize) {
		parts, tags = append(parts, segment, tags[:seal.Overhead]), tags[seal.Overhead:]
	}
	return parts
}

// unopenedPayload is payload for a sealed body that is to stay so.
func (r *frameReader) unopenedPayload(f prefix, space []byte) ([]byte, buf.Buf, error) {
	header, err := r.header(f, space)
	if err != nil {
		return nil, buf.Buf{}, err
	}
	u := &unopened{suite: f.suite, length: int(f.body), pool: r.beneath.loans.pool}
	body := u.makeRoom(int(segments(f)) * seal.Overhead)
	if _, err = io.ReadFull(r.from, u.key[:]); err == nil {
		err = r.beneath.scatter(u.onWire(body.B))
	}
	if err != nil {
		body.Release()
		return nil, buf.Buf{}, err
	}
	return header, body, nil
}

// makeRoom returns the body of a note, whose tags take so many bytes.
func (u *unopened) makeRoom(tags int) buf.Buf {
	if u.pool != nil && mayBeLent(sealed, u.length) && u.takeBuffers(u.length+tags) {
		return buf.Over(nothing[:u.length], u)
	}
	body := buf.Get(u.length)
	u.tags = make([]byte, tags)
	body.SetNote(u)
	return body
}
