package copies

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// undeleteAndExpectNoOldData gives the volume another name, so that its attach has no part any more.
func undeleteAndExpectNoOldData(s *sim.Story) {
	s.Helper()
	_, err := s.Admin().UndeleteVolume(s.Context(), admin.Undeletion{Name: "v", As: "back"})
	s.Must(err)
	time.Sleep(time.Second)
	s.ExpectIn("back", map[int64]byte{0: sim.Failing})
}

// Every gateway restarts while the volume is in the trash, and only the attach remembers the last write.
func TestAnAttachIsAWitnessForAVolumeInTheTrash(t *testing.T) {
	t.Parallel()
	for name, late := range map[string]bool{"in reach": false, "late": true} {
		t.Run(name, func(t *testing.T) {
			sim.PairOrAlone(t, func(s *sim.Story, alone bool) {
				c, detach := s.ConnectByAttach("w1")
				defer detach()
				s.Write(c, '1')
				servers := s.CurrentCopies(c, alone)
				revert := s.Snapshot(servers...)
				s.WithoutManagers(func() {
					s.Write(c, '2')
					for _, name := range servers {
						s.Must(s.Kill(name))
					}
				})
				time.Sleep(5 * time.Second)
				s.TrashVolume()
				time.Sleep(time.Second)
				s.Isolate(late, "w1")
				s.Restart(s.Named("g")...)
				revert()
				time.Sleep(10 * time.Second)
				s.Isolate(false, "w1")
				time.Sleep(10 * time.Second)
				undeleteAndExpectNoOldData(s)
			})
		})
	}
}

// The only copy gets no report through to the managers, and keeps storing its receipt with gateways that have restarted.
func TestAnOnlyCopyLodgesItsReceiptsForAVolumeInTheTrash(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		s.FailDeputies()
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.CurrentCopies(c, true)
		revert := s.Snapshot(s.A)
		s.WithoutManagers(func() {
			s.Write(c, '2')
			s.Isolate(true, s.A)
		})
		time.Sleep(5 * time.Second)
		s.TrashVolume()
		s.Restart(s.Named("g")...)
		time.Sleep(time.Second)
		s.WithoutManagers(func() {
			s.Isolate(false, s.A)
			time.Sleep(10 * time.Second)
			s.Must(s.Kill(s.A))
		})
		revert()
		time.Sleep(10 * time.Second)
		undeleteAndExpectNoOldData(s)
	})
}
