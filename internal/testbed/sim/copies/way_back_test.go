package copies

import (
	"strings"
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

func TestStatusNamesTheOneCopyThatUndoesAnAcceptance(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		expectWayBack := func(server string) {
			s.Helper()
			notes := strings.Join(s.Status().Notes, "\n")
			if strings.Count(notes, "Only to undo decision") != 1 || !strings.Contains(notes, "`causeway node use-aside "+server+" --volume v --units 0`") {
				s.Fatalf("the way back is to %s, but status says:\n%s", server, notes)
			}
		}
		s.WriteAloneOnA()
		s.Must(s.Kill(s.A))
		s.Must(s.Start(s.B))
		time.Sleep(10 * time.Second)
		s.AcceptLoss(s.B)
		s.Must(s.Start(s.A))
		s.Whole()
		expectWayBack(s.A)

		served := s.Unit().Copies[0]
		s.ExpectAsideOn(s.A, '2')
		s.Restart(s.Named("m")...)
		s.Whole()
		if aside := s.Unit().Aside; len(aside) != 2 {
			s.Fatalf("set aside: %v", aside)
		}
		expectWayBack(served)
	})
}
