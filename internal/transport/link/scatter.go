package link

import (
	"io"
	"slices"

	"causeway/internal/base/procs"
)

// A body that is passed on unopened needs no pass of ours. So the kernel puts it where it will be kept, and takes it from there.

const (
	// partsPerBurst is a burst's segments and their tags.
	partsPerBurst = 2 * burst / segmentSize
	// fewParts are cheaper to copy, so that they share a system call with other frames.
	fewParts = 2 * procs.Small / segmentSize
	// sip is how much is read after such a body. The next frame is likely to be another, and what is buffered must be copied.
	sip = 4 << 10
)

// consume drops n bytes from the front of some parts.
func consume(parts [][]byte, n int) [][]byte {
	for len(parts) > 0 && n >= len(parts[0]) {
		n, parts = n-len(parts[0]), parts[1:]
	}
	if n > 0 {
		parts[0] = parts[0][n:]
	}
	return parts
}

// scatter fills some parts in turn. It overwrites the list.
func (s *socket) scatter(parts [][]byte) error {
	for len(parts) > 0 {
		var n int
		var err error
		if s.raw == nil || len(s.unread) > 0 {
			n, err = io.ReadAtLeast(s, parts[0], 1)
		} else {
			n, err = s.fetchInto(parts[:min(len(parts), partsPerBurst)])
		}
		if err != nil {
			return err
		}
		parts = consume(parts, n)
	}
	return nil
}

// fetchInto is fetch, past the buffer.
func (s *socket) fetchInto(parts [][]byte) (int, error) {
	s.listening.drained()
	n, err := s.receiveParts(parts)
	if err == nil {
		s.sips = true
		s.listening.arrived()
	}
	return n, err
}

// gather adds some parts to what is sent, and may wait as makeRoom does. It copies only those that the kernel has no room for.
// It overwrites the list.
func (s *socket) gather(parts [][]byte) error {
	for some := range slices.Chunk(parts, partsPerBurst) {
		if s.raw != nil && len(parts) > fewParts && !s.sendsSmall() {
			some = consume(some, s.offer(some))
		}
		for _, part := range some {
			if err := s.makeRoom(len(part)); err != nil {
				return err
			}
			s.collect(func(held []byte) []byte { return append(held, part...) })
		}
	}
	return nil
}

// offer sends what is held and then the parts, as far as it can with no wait. It returns how many bytes of the parts have left.
func (s *socket) offer(parts [][]byte) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	sent := s.sendParts(s.held, parts)
	ofHeld := min(sent, len(s.held))
	s.held = slices.Delete(s.held, 0, ofHeld)
	return sent - ofHeld
}
