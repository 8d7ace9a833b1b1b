package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
)

// Only gateways know of the last write, and none of them restarts.
func TestReceiptsOutlastAStayInTheTrash(t *testing.T) {
	pairOrAlone(t, func(s *story, alone bool) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		servers := s.currentCopies(c, alone)
		putBack := s.snapshot(servers...)
		s.withoutManagers(func() {
			s.write(c, '2')
			for _, name := range servers {
				s.must(s.Stop(name, true))
			}
		})
		time.Sleep(5 * time.Second)
		_, err := s.Admin().DeleteVolume(s.Context(), s.volume(), admin.DeleteOptions{Force: true})
		s.must(err)
		time.Sleep(time.Second)
		_, err = s.Admin().UndeleteVolume(s.Context(), admin.Undeletion{Name: "v"})
		s.must(err)
		putBack()
		time.Sleep(10 * time.Second)
		s.expectUnavailable(s.connect("w2", "g2"))
	})
}
