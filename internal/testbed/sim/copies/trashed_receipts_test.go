package copies

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// Only gateways know of the last write, and none of them restarts.
func TestReceiptsOutlastAStayInTheTrash(t *testing.T) {
	t.Parallel()
	sim.PairOrAlone(t, func(s *sim.Story, alone bool) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		servers := s.CurrentCopies(c, alone)
		revert := s.Snapshot(servers...)
		s.WithoutManagers(func() {
			s.Write(c, '2')
			for _, name := range servers {
				s.Must(s.Stop(name, true))
			}
		})
		time.Sleep(5 * time.Second)
		_, err := s.Admin().DeleteVolume(s.Context(), s.Volume(), admin.DeleteOptions{Force: true})
		s.Must(err)
		time.Sleep(time.Second)
		_, err = s.Admin().UndeleteVolume(s.Context(), admin.Undeletion{Name: "v"})
		s.Must(err)
		revert()
		time.Sleep(10 * time.Second)
		s.ExpectUnavailable(s.Connect("w2", "g2"))
	})
}
