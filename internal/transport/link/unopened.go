package link

import (
	"io"
	"slices"

	"causeway/internal/base/buf"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/seal"
)

// A gateway only passes on what a workstation reads, and opening and sealing that again would be half
// of its work. So it keeps the segments as they came, and sends the same key inside its own connection.
//
// That seals nothing new under the key. A segment that was changed on the first link fails at the
// workstation, which ends that connection, and its call is then sent and answered afresh. Calls are
// never passed on unopened: there, one workstation's bad segment would end a link that others share.

// unopened is the note on a body that is still sealed. The tags are kept apart, so the body has its true length.
type unopened struct {
	key    seal.BodyKey
	length int
	tags   []byte
}

// Pass is Call for a caller that only hands the reply's body, whole, to Request.Reply. A large body
// is then left sealed: it has the right length, but its bytes mean nothing.
func (p *Peer) Pass(kind wire.Kind, header []byte, body buf.Buf, done func(code wire.Code, header []byte, body buf.Buf)) CallID {
	return p.call(kind, header, body, done, true)
}

// passes reports whether a call was made by Pass.
func (p *Peer) passes(id CallID) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	c := p.calls.byID.get(id)
	return c != nil && c.pass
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
	parts, tags := make([][]byte, 0, 2*len(u.tags)/seal.Overhead), u.tags
	for segment := range slices.Chunk(body, segmentSize) {
		parts, tags = append(parts, segment, tags[:seal.Overhead]), tags[seal.Overhead:]
	}
	return parts
}

// unopenedPayload is payload for a sealed body that is to stay so.
func (r *frameReader) unopenedPayload(f prefix, space []byte) ([]byte, buf.Buf, error) {
	return r.payloadWith(f, space, func(body buf.Buf) error {
		u := &unopened{length: len(body.B), tags: make([]byte, segments(f)*seal.Overhead)}
		body.SetNote(u)
		if _, err := io.ReadFull(r.from, u.key[:]); err != nil {
			return err
		}
		return r.beneath.scatter(u.onWire(body.B))
	})
}
