package links

import (
	"bytes"
	"fmt"
	"sync"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// The rack loses the packets that open connections too, so the leader seldom finds its ports quick.
func TestARackThatLosesDialsTooCostsNoRequest(t *testing.T) {
	t.Parallel()
	const units = 12
	shape := sim.Shape{Managers: 3, Racks: 3, Servers: 6, Gateways: 3}
	for _, loss := range []float64{0.5, 0.6, 0.7, 0.8, 0.9} {
		t.Run(fmt.Sprint(loss), func(t *testing.T) {
			sim.TellOn(t, shape, admin.NewVolume{Size: units * sim.MiB, UnitSize: sim.MiB}, func(s *sim.Story) {
				c := s.Connect("w1", "g1")
				s.Write(c, '1')
				for _, name := range append(s.SameRack(s.A), s.A) {
					s.Net.Lose(name, loss)
					s.Net.LoseDials(name, loss)
				}
				var clients sync.WaitGroup
				for unit := range int64(units) {
					clients.Go(func() {
						got := make([]byte, 512<<10)
						for began, b := time.Now(), byte(0); time.Since(began) < 20*time.Second; b++ {
							want := bytes.Repeat([]byte{b}, len(got))
							err := c.Write(want, unit*sim.MiB)
							if err == nil {
								err = c.Read(got, unit*sim.MiB)
							}
							if err != nil || !bytes.Equal(got, want) {
								s.Errorf("unit %d does not have its write after %v: %v", unit, time.Since(began), err)
								return
							}
							time.Sleep(2 * time.Second)
						}
					})
				}
				clients.Wait()
			})
		})
	}
}
