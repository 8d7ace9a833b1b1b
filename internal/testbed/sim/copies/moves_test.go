package copies

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// A target catches up while no manager runs, and then loses its disk. The
// primary, which has the only current copy, must not go on vouching for it.
func TestTargetThatLostItsCopyIsNotCounted(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.FailDeputies()
		c := s.Connect("w1", "g1")
		s.Fill(c, 4, '1')
		target := s.MoveSlowly(s.A)
		s.Must(s.Kill(s.B))
		s.Write(c, '2')
		s.EachManager(s.Kill)
		time.Sleep(time.Minute)
		s.Must(s.Kill(target))
		s.Must(s.Wipe(target))
		time.Sleep(5 * time.Second)
		s.EachManager(s.Start)
		time.Sleep(10 * time.Second)
		s.Must(s.Start(target))
		time.Sleep(10 * time.Second)
		s.Expect(c, '2')
		s.Must(s.Start(s.B))
		s.Whole()
	})
}

// A resumed move plans to send only a chunk's changed blocks. Before it gets
// there, the unit rejoins and is degraded again, and counts its changes afresh.
func TestMoveThatSpansTwoApprovalsCopiesEveryChange(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: 64 << 20, UnitSize: 64 << 20}, func(s *sim.Story) {
		const chunk = 30
		c := s.Connect("w1", "g1")
		s.Fill(c, chunk+8, '1')
		s.MoveSlowly(s.B)
		s.Await("the chunk to be copied", func() bool {
			moves := s.Status().Copies
			return len(moves) > 0 && moves[0].Sent >= (chunk+2)<<20
		})
		s.PauseMoves(true)
		s.Fill(c, chunk, '2') // keeps the resumed move busy

		writeAlone := func(offset int64) {
			s.Must(s.Kill(s.B))
			s.Must(c.Write(sim.BlockOf('3'), 63<<20)) // brings the approval
			s.Must(c.Write(sim.BlockOf('3'), offset))
		}
		writeAlone(chunk << 20)
		s.PauseMoves(false)
		s.Must(s.Start(s.B))
		s.Await("a rejoin", func() bool { return !s.Unit().Degraded })
		writeAlone(chunk<<20 + 4096)
		s.Await("the move's end", func() bool { return s.Decided("finish-move") > 0 })
		s.Must(s.Start(s.B))
		s.Whole()
	})
}
