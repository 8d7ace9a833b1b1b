package sim

import (
	"slices"
	"testing"
	"time"
)

// Each of two restores of one backup gives up the other's servers, and takes a write. A third has all the disks.
func TestAfterTwoOppositeRestoresAnOperatorChoosesAndCanChangeOver(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		s.write(s.connect("w1", "g1"), '1')
		time.Sleep(3 * time.Second)
		backup, written := s.backUpManagers(), map[string]byte{s.a: 'a', s.b: 'b'}
		withA := []string{s.a, slices.DeleteFunc(s.sameRack(s.b), func(name string) bool { return name == s.b })[0]}
		for _, half := range [][]string{withA, s.besides("s", withA...)} {
			holder := s.a
			if !slices.Contains(half, holder) {
				holder = s.b
			}
			s.crashAndRestore(backup, s.besides("s", half...)...)
			s.acceptLoss(holder)
			s.release(true)
			s.write(s.connect("w1", "g1"), written[holder])
			time.Sleep(5 * time.Second)
		}
		s.crashAndRestore(backup)
		reader := s.connect("w2", "g2")
		s.expectUnavailable(reader)

		s.acceptLoss(s.unit().Copies[1])
		first, other := s.byteAt(reader, 0), s.a
		if first == 'a' {
			other = s.b
		} else if first != 'b' {
			s.Fatalf("the accepted copy has %q", first)
		}
		reader.Close()
		time.Sleep(10 * time.Second)
		s.must(s.useAside(other))
		s.expect(s.connect("w2", "g2"), written[other])
	})
}
