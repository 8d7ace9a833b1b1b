package restore

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// Each of two restores of one backup gives up the other's servers, and takes a write. A third has all the disks.
func TestAfterTwoOppositeRestoresAnOperatorChoosesAndCanChangeOver(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.Write(s.Connect("w1", "g1"), '1')
		time.Sleep(3 * time.Second)
		backup, written := s.BackUpManagers(), map[string]byte{s.A: 'a', s.B: 'b'}
		withA := []string{s.A, slices.DeleteFunc(s.SameRack(s.B), func(name string) bool { return name == s.B })[0]}
		for _, half := range [][]string{withA, s.Besides("s", withA...)} {
			holder := s.A
			if !slices.Contains(half, holder) {
				holder = s.B
			}
			s.CrashAndRestore(backup, s.Besides("s", half...)...)
			s.AcceptLoss(holder)
			s.Release(true)
			s.Write(s.Connect("w1", "g1"), written[holder])
			time.Sleep(5 * time.Second)
		}
		s.CrashAndRestore(backup)
		reader := s.Connect("w2", "g2")
		s.ExpectUnavailable(reader)

		s.AcceptLoss(s.Unit().Copies[1])
		first, other := s.ByteAt(reader, 0), s.A
		if first == 'a' {
			other = s.B
		} else if first != 'b' {
			s.Fatalf("the accepted copy has %q", first)
		}
		reader.Close()
		time.Sleep(10 * time.Second)
		s.Must(s.UseAside(other))
		s.Expect(s.Connect("w2", "g2"), written[other])
	})
}
