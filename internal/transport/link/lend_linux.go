package link

import (
	"slices"

	"golang.org/x/sys/unix"

	"causeway/internal/base/buf"
	"causeway/internal/base/rawio"
	"causeway/internal/base/zerocopy"
	"causeway/internal/transport/seal"
)

type lender = *zerocopy.Socket

// lends reports whether a body should be sealed into memory that the kernel sends from.
func (s *socket) lends(body []byte) bool {
	return len(body) >= burst && s.lender != nil && s.lender.Lends() && !s.sendsSmall()
}

// lendSealed sends what is held, and then a body. Each burst has a buffer of its own, which nothing else ever reads.
func (s *socket) lendSealed(cipher *seal.Body, body []byte) error {
	for at := 0; at < len(body); {
		if err := s.makeRoom(burst); err != nil { // so that at most a little is held
			return err
		}
		space := buf.Get(2 * burst)
		s.mu.Lock()
		space.B, s.held = append(space.B[:0], s.held...), s.held[:0]
		s.mu.Unlock()
		for segment := range slices.Chunk(body[at:min(at+burst, len(body))], segmentSize) {
			space.B, at = cipher.Seal(space.B, at/segmentSize, segment), at+len(segment)
		}
		unsent := space.B
		_ = s.raw.Write(func(fd uintptr) (done bool) { // the next write reports any error
			if n, errno := s.lender.Writev(fd, []unix.Iovec{rawio.Vector(unsent)}, []buf.Buf{space}); errno == 0 {
				unsent = unsent[n:]
			}
			return true
		})
		s.collect(func(held []byte) []byte { return append(held, unsent...) })
		space.Release()
	}
	return nil
}

func (s *socket) endLoans() {
	if s.lender != nil {
		s.lender.Release()
	}
}
