package snapshots

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

func TestAKeptFileOfALayerNamesItsOffsetInAStripedVolume(t *testing.T) {
	striped := admin.NewVolume{Size: volumeSize, UnitSize: 2 * sim.MiB}
	striped.Stripe, striped.StripeWidth = sim.MiB, 3
	sim.Tell(t, striped, func(s *sim.Story) {
		s.FailDeputies()
		const at = 3*sim.MiB + block // in the first unit's second run
		o, e := &operator{Story: s}, newEditor(s)
		o.snapshot()
		e.edit(change{at, block, 'a'})
		s.Must(s.Kill(s.B))
		e.edit(change{at, block, 'x'})
		time.Sleep(time.Minute / 3) // for a checkpoint
		s.Rot(s.A, sim.BlockOf('x'))
		s.ResyncSecondary()
		if name := s.ExpectKeptFile("after the resync"); !strings.Contains(name, fmt.Sprintf("-at-%d.", at)) {
			s.Fatalf("the file is %s", name)
		}
		e.edit(change{at, block, 'a'})
		s.Await("the file to go", func() bool { return len(s.KeptFiles(s.B)) == 0 })
	})
}
