package restore

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/storage/store"
	"causeway/internal/testbed/sim"
)

func TestLostBlocksStayErrorsInACopyThatWasSetAsideBeforeTheUpgrade(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		leaveOnlyThePair(s)
		restore := s.BackUp()
		acceptEmptyB(s)
		s.Must(s.Start(s.A))
		time.Sleep(10 * time.Second)
		useAside(s, s.A)
		s.Release(true)
		s.WriteTo("v", map[int64]byte{sim.MiB: '3'})
		restartUnmarked(s, s.B)
		restore(false)
		s.FinishRestore()
		s.ExpectIn("v", map[int64]byte{0: '1', sim.MiB: '3', 2 * sim.MiB: 0})
		time.Sleep(time.Second)
		useAside(s, s.B)
		s.ExpectIn("v", map[int64]byte{0: sim.Failing, 2 * sim.MiB: '2'})
	})
}

func TestLostBlocksStayErrorsInCopiesThatWereIdleSinceTheUpgrade(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		restore := s.BackUp()
		acceptEmptyB(s)
		s.ChangeDisk(s.A, nil)
		s.Await("a second copy", func() bool { return !s.Unit().Degraded })
		restartUnmarked(s, s.Unit().Copies...)
		restore(false)
		s.FinishRestore()
		s.ExpectIn("v", map[int64]byte{0: sim.Failing, 2 * sim.MiB: '2'})
	})
}

// restartUnmarked restarts some servers with their incomplete copies as the last release stored those.
func restartUnmarked(s *sim.Story, servers ...string) {
	id := s.Record().ID
	s.WithoutManagers(func() {
		for _, server := range servers {
			s.Must(s.Kill(server))
			s.EditState(server, id, func(st *store.Store, op *store.Op) {
				terms := slices.Clone(st.Terms(id))
				terms[0].Inherited = cluster.Head{}
				op.Terms = &terms
			})
		}
		for _, server := range servers {
			s.Must(s.Start(server))
		}
	})
	time.Sleep(10 * time.Second)
}
