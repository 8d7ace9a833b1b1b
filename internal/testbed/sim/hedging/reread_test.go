package hedging

import (
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/sim"
)

// One connection plays a film from the start of a unit, and keeps reading other blocks of it, whose write waits for a failover.
func TestReadsOfAStalledWriteHoldUpNoOthers(t *testing.T) {
	t.Parallel()
	const written, frameSize = 8 << 20, 4 << 20
	for name, rereads := range map[string]struct{ size, count int }{"small": {4 << 10, 600}, "large": {1 << 20, 30}} {
		t.Run(name, func(t *testing.T) {
			sim.EitherWay(t, admin.NewVolume{Size: 16 << 20, UnitSize: 16 << 20}, func(s *sim.Story, dial load.Dialer) {
				c := s.Open(dial)
				s.Fill(c, 9, '1')
				time.Sleep(5 * time.Second)
				play(s, c, frameSize, 12, frame)
				s.Must(s.Pause(s.B, true))
				var editor errgroup.Group
				editor.Go(func() error { return c.Write(make([]byte, 4096), written) })
				for i := range rereads.count {
					editor.Go(func() error {
						time.Sleep(300 * time.Millisecond * time.Duration(i+1) / time.Duration(rereads.count))
						return c.Read(make([]byte, rereads.size), written)
					})
				}
				took := play(s, c, frameSize, 12, frame)
				s.Must(editor.Wait())
				if slices.Max(took) >= frame {
					s.Errorf("the frames took %v", took)
				}
			})
		})
	}
}
