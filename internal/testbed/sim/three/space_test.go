package three

import (
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

func TestAThirdCopyIsRefusedIfItsRackLacksRoom(t *testing.T) {
	sim.TellOn(t, sim.Shapes[1], sim.OneUnit, func(s *sim.Story) {
		s.Fill(s.Connect("w1", "g1"), 8, 'a')
		third := slices.DeleteFunc(s.Named("s"), func(name string) bool { return name == s.A || name == s.B })[0]
		disk := s.Disk(third)
		disk.SetCapacity(disk.Used() + 6*sim.MiB)
		time.Sleep(5 * time.Second)
		err := s.SetCopies(s.Context(), "v", 3)
		if err == nil || !strings.Contains(err.Error(), "a further copy of v takes 8.0 MiB") {
			s.Fatalf("got %v", err)
		}
		expectCounts(s, 0, 0)

		disk.SetCapacity(disk.Used() + 1024*sim.MiB)
		time.Sleep(5 * time.Second)
		s.Must(s.SetCopies(s.Context(), "v", 3))
		awaitCopies(s, 3)
	})
}

// Two dead servers of eight are more than the brakes allow.
func TestAUnitThatHasLostTwoCopiesGetsASecondDespiteTheBrakes(t *testing.T) {
	sim.TellOfThree(t, sim.FourRacks, sim.OneUnit, func(s *sim.Story) {
		s.WriteTo("v", map[int64]byte{sim.MiB: 'x'})
		_, err := s.Admin().Set(s.Context(), map[string]string{"rebuild-after": "20s"})
		s.Must(err)
		s.Must(s.Kill(s.A))
		s.Must(s.Kill(s.B))
		time.Sleep(15 * time.Second)
		expectCounts(s, 1, 0)
		time.Sleep(20 * time.Second)
		expectCounts(s, 0, 1)
		s.ExpectIn("v", map[int64]byte{sim.MiB: 'x'})
	})
}
