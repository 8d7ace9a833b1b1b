package sim

import (
	"bytes"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/nbdclient"
)

// fill writes the volume's first chunks.
func (s *story) fill(c *nbdclient.Client, chunks int64, b byte) {
	s.Helper()
	for chunk := range chunks {
		s.must(c.Write(bytes.Repeat([]byte{b}, 1<<20), chunk<<20))
	}
}

// moveSlowly drains a server at about a chunk a second, and returns the first unit's target.
func (s *story) moveSlowly(leaving string) (target string) {
	s.Helper()
	_, err := s.Admin().Set(s.Context(), map[string]string{"copy-rate-server": "1MiB"})
	s.must(err)
	_, err = s.Admin().Drain(s.Context(), leaving, true)
	s.must(err)
	s.await("a move", func() bool {
		s.View(func(state *placement.State) { target = state.Name(state.UnitsOf(state.VolumeNamed("v").ID)[0].Target) })
		return target != ""
	})
	return target
}

func (s *story) pauseMoves(on bool) {
	s.Helper()
	_, err := s.Admin().PauseMoves(s.Context(), on)
	s.must(err)
	time.Sleep(time.Second)
}

// A target catches up while no manager runs, and then loses its disk. The
// primary, which has the only current copy, must not go on vouching for it.
func TestTargetThatLostItsCopyIsNotCounted(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		s.fill(c, 4, '1')
		target := s.moveSlowly(s.a)
		s.must(s.kill(s.b))
		s.write(c, '2')
		s.eachManager(s.kill)
		time.Sleep(time.Minute)
		s.must(s.kill(target))
		s.must(s.Wipe(target))
		time.Sleep(5 * time.Second)
		s.eachManager(s.Start)
		time.Sleep(10 * time.Second)
		s.must(s.Start(target))
		time.Sleep(10 * time.Second)
		s.expect(c, '2')
		s.must(s.Start(s.b))
		s.whole()
	})
}

// A resumed move plans to send only a chunk's changed blocks. Before it gets
// there, the unit rejoins and is degraded again, and counts its changes afresh.
func TestMoveThatSpansTwoApprovalsCopiesEveryChange(t *testing.T) {
	tell(t, admin.NewVolume{Size: 64 << 20, UnitSize: 64 << 20}, func(s *story) {
		const chunk = 30
		c := s.connect("w1", "g1")
		s.fill(c, chunk+8, '1')
		s.moveSlowly(s.b)
		s.await("the chunk to be copied", func() bool {
			moves := s.status().Copies
			return len(moves) > 0 && moves[0].Sent >= (chunk+2)<<20
		})
		s.pauseMoves(true)
		s.fill(c, chunk, '2') // keeps the resumed move busy

		writeAlone := func(offset int64) {
			s.must(s.kill(s.b))
			s.must(c.Write(blockOf('3'), 63<<20)) // brings the approval
			s.must(c.Write(blockOf('3'), offset))
		}
		writeAlone(chunk << 20)
		s.pauseMoves(false)
		s.must(s.Start(s.b))
		s.await("a rejoin", func() bool { return !s.unit().Degraded })
		writeAlone(chunk<<20 + 4096)
		s.await("the move's end", func() bool { return s.decided("finish-move") > 0 })
		s.must(s.Start(s.b))
		s.whole()
	})
}
