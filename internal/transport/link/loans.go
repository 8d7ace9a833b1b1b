package link

import (
	"cmp"
	"math"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/fifo"
	"causeway/internal/base/lend"
	"causeway/internal/cluster"
	"causeway/internal/transport/seal"
)

// To copy bytes into a socket, Linux allocates and clears pages for them, which was a quarter of a server under video.
// So a large body is sealed into pages that are lent to the socket, or arrives in them if it stays unopened. They are used
// again once the other process says that it has read the body. TCP's acknowledgement would not do: a peer or a proxy on
// the same machine sends that while the bytes are still in our pages. See journal/design/lending-pages.md.
//
// No secret and no answer rests on that word. The pages only ever hold what has been sealed for the wire, so a late
// packet shows nothing that a tap could not see, and one that has changed does not open.
// A peer that never says it only uses up its share of the pages, after which its bodies are copied.
const (
	// leastLent is the shortest body for which the saving outweighs the word.
	leastLent = burst
	// tellWithin is how long the word waits to leave with other frames.
	tellWithin = 20 * time.Millisecond
	mostLent   = 32 << 20
	// loansLevel is that of the first release that says what it has read.
	loansLevel cluster.Level = 9
)

// Lendable returns how much memory such pages may take outside Go's heap, for a Config.Memory.
func Lendable(memory int64) int64 { return min(cmp.Or(memory/16, mostLent), mostLent) }

// loans is a connection's part in that. Both ends count the bodies of at least leastLent, whether or not they are lent.
type loans struct {
	// pool is nil unless both ends take part.
	pool *lend.Pool
	// begun counts the bodies that this end sends. Only the flusher uses it.
	begun uint64

	mu   sync.Mutex
	held fifo.Queue[loan]
	// repaid counts the bodies that the other end has read. With the connection closed, that is all.
	repaid uint64
	// taken counts the bodies that this end has read, of which the other has been told.
	taken, told uint64
	overdue     *time.Timer // runs while those differ
}

type loan struct {
	body uint64
	// It is of one buffer, or of one of those that an unopened body keeps.
	buffer   []byte
	unopened buf.Buf
}

// giveBack needs l.mu.
func (l *loans) giveBack() {
	for l.held.Len() > 0 && l.held.Peek().body <= l.repaid {
		ended := l.held.Pop()
		if ended.buffer != nil {
			l.pool.Put(ended.buffer)
		}
		ended.unopened.Release()
	}
}

func mayBeLent(p placing, length int) bool { return p == sealed && length >= leastLent }

// beginLoans follows the other end's greeting.
func (c *conn) beginLoans() {
	if _, isTCP := c.sock.Conn.(*net.TCPConn); isTCP && min(c.release.Newest, c.node.release.Newest) >= loansLevel {
		c.sock.loans.pool = &c.node.lendable
	}
}

// noteTaken is for the reader, once it has read all of a body that may be lent.
func (c *conn) noteTaken() {
	l := &c.sock.loans
	if l.pool == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	switch l.taken++; {
	case l.overdue == nil:
		l.overdue = time.AfterFunc(tellWithin, c.wake)
	case l.taken == l.told+1:
		l.overdue.Reset(tellWithin)
	}
}

// tell adds the word to a batch that is about to be written, if there is news.
func (l *loans) tell(b *batch) {
	if l.pool == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.told != l.taken {
		l.told = l.taken
		l.overdue.Stop()
		b.add(frameTaken, 0, l.told, nil, buf.Buf{})
	}
}

// repay takes the other end's word that it has read so many bodies.
func (l *loans) repay(taken uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.repaid = max(l.repaid, taken)
	l.giveBack()
}

// hasRoom leaves half of the pool to other connections, since this one may be cut.
func (l *loans) hasRoom() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.held.Len() < l.pool.Most/2
}

// hold takes a buffer of the present body, once the socket has all of it or has failed.
func (l *loans) hold(lent loan) {
	l.mu.Lock()
	defer l.mu.Unlock()
	lent.body = l.begun
	l.held.Push(lent)
	l.giveBack() // the word may have come first
}

// end follows the socket's close. A peer on this machine that still reads may then find a body changed.
func (l *loans) end() { l.repay(math.MaxUint64) }

// lendSealed sends what is held and then a body, as far as there are pages to lend. It returns how much of the body that is.
// No later frame shares a buffer with the body, so all in that has been read once the body has.
func (s *socket) lendSealed(cipher *seal.Body, body []byte) (sent int, _ error) {
	for sent < len(body) && !s.sendsSmall() && s.loans.hasRoom() {
		if err := s.makeRoom(burst); err != nil { // so that at most headroom is held
			return sent, err
		}
		b := s.loans.pool.Take()
		if b == nil {
			break
		}
		filled := s.moveHeld(b)
		for segment := range slices.Chunk(body[sent:min(sent+burst, len(body))], segmentSize) {
			filled, sent = cipher.Stream(filled, sent/segmentSize, segment), sent+len(segment)
		}
		err := s.sendLent(filled)
		if s.loans.hold(loan{buffer: b}); err != nil {
			return sent, err
		}
	}
	return sent, nil
}

// lendUnopened sends what is held, and then the buffers that a body stands for.
func (s *socket) lendUnopened(body buf.Buf, buffers [][]byte) error {
	err := s.send()
	for i := 0; i < len(buffers) && err == nil; i++ {
		err = s.sendLent(buffers[i])
		s.loans.hold(loan{unopened: body.Retain()})
	}
	return err
}

// A buffer has room for what is held, a burst and its tags.
const _ = uint(lend.Size - (seal.StreamAlignment + headroom + burst + burst/segmentSize*seal.Overhead))

// moveHeld puts what Write collected near the start of a buffer, so that it ends aligned. It is then the caller's to send.
func (s *socket) moveHeld(buffer []byte) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	start := -len(s.held) & (seal.StreamAlignment - 1)
	moved := append(buffer[start:start], s.held...)
	if s.out != nil {
		slabs.Put(s.out)
	}
	s.out, s.held = nil, nil
	return moved
}

// sendLent sets a deadline only if it must wait.
func (s *socket) sendLent(unsent []byte) error {
	waits, failure := false, syscall.Errno(0)
	try := func(fd uintptr) (done bool) {
		for len(unsent) > 0 {
			n, errno := s.loans.pool.Send(fd, unsent)
			if errno == syscall.EAGAIN {
				return !waits
			}
			if failure = errno; errno != 0 {
				break
			}
			unsent = unsent[n:]
		}
		return true
	}
	err := s.raw.Write(try)
	if waits = err == nil && failure == 0 && len(unsent) > 0; waits {
		_ = s.SetWriteDeadline(time.Now().Add(writeTimeout)) // the write reports a closed socket
		err = s.raw.Write(try)
		_ = s.SetWriteDeadline(time.Time{})
	}
	if failure != 0 {
		return failure
	}
	return err
}
