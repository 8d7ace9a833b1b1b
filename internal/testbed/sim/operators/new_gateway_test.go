package operators

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/sim"
)

// Servers hear of a gateway's start at leisure, which here takes up to 160 ms. Its first client must not wait for that.
func TestANewGatewayIsServedAtOnce(t *testing.T) {
	for _, level := range []cluster.Level{cluster.OldestLevel, cluster.NewestLevel} {
		t.Run(fmt.Sprint(level), func(t *testing.T) {
			shape := sim.Shape{Managers: 3, Racks: 4, Servers: 80, Gateways: 1}.AtLevel(level)
			sim.TellOn(t, shape, admin.NewVolume{}, func(s *sim.Story) {
				for _, name := range []string{"g2", "g3", "g4"} {
					time.Sleep(5 * time.Second)
					s.AddGateway(name)
					for joined := false; !joined; time.Sleep(time.Millisecond) {
						s.View(func(state *placement.State) { joined = state.Named(name) != nil })
					}
					began := time.Now()
					time.Sleep(5 * time.Millisecond) // it opens its ports
					c := s.Connect("w1", name)       // only a reader, since a new writer is urgent news in any case
					s.Expect(c, 0)
					if took := time.Since(began); took > 30*time.Millisecond {
						s.Errorf("the first read through %s ended %v after it had joined", name, took)
					}
					c.Close()
				}
			})
		})
	}
}
