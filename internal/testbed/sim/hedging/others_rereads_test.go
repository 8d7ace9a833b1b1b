package hedging

import (
	"testing"
	"time"

	"causeway/internal/testbed/load"
	"causeway/internal/testbed/sim"
)

func TestRereadsAtAnotherGatewayHoldUpNoOtherRead(t *testing.T) {
	for name, c := range map[string]struct {
		step    int64
		primary bool
	}{"one block": {0, false}, "all that is written": {2048, false}, "the primary paused": {0, true}} {
		t.Run(name, func(t *testing.T) {
			sim.EitherWay(t, sim.OneUnit, func(s *sim.Story, dial load.Dialer) {
				s.Set("stall-after", "5s")
				s.Set("suspect-after", "5s")
				writer := s.Connect("w2", "g2")
				for range 20 { // so that a write of this size leaves whole
					s.Must(s.BeginWrite(writer, 0, 600<<10, '1')())
				}
				viewer, other := s.Open(dial), s.Open(dial)
				for range 500 {
					s.Expect(viewer, '1')
				}
				readOther := func() { s.Must(other.Read(make([]byte, 4096), 4*sim.MiB)) }
				s.Must(s.Pause(s.B, !c.primary))
				s.SlowDisks(100 * time.Millisecond)
				outcomes := []func() error{s.BeginWrite(writer, 0, 600<<10, '2')}
				time.Sleep(90 * time.Millisecond) // no copy has synced it yet
				s.Must(s.Pause(s.A, c.primary))
				s.SlowDisks(0)
				time.Sleep(200 * time.Millisecond)
				s.Within(sim.Prompt, "a read beside the paused server", readOther)
				for i := range int64(300) {
					outcomes = append(outcomes, s.BeginRead(viewer, i*c.step, 2048))
				}
				time.Sleep(500 * time.Millisecond)
				s.Within(sim.Prompt, "a read of another block", readOther)
				for _, outcome := range outcomes {
					s.Must(outcome())
				}
			})
		})
	}
}
