package hedging

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// busyFleet has an owner on each gateway, and machines whose delays wander as those of busy hosts do.
type busyFleet struct {
	*sim.Story
	owners []*nbdclient.Client
}

func newBusyFleet(s *sim.Story) *busyFleet {
	f := &busyFleet{Story: s}
	for _, gateway := range s.Named("g") {
		s.Create(admin.NewVolume{Name: gateway, Size: 16 * sim.MiB})
		conn, err := s.Dial("w"+gateway, gateway)(s.Context())
		s.Must(err)
		c, err := nbdclient.Connect(s.Context(), conn, nbdclient.Tagged(gateway, conn), nbdclient.Options{})
		s.Must(err)
		s.Cleanup(c.Close)
		s.Write(c, '1')
		f.owners = append(f.owners, c)
	}
	return f
}

func (f *busyFleet) firstUnitOf(volume string) (id cluster.UnitID) {
	f.View(func(state *placement.State) { id = state.UnitsOf(state.VolumeNamed(volume).ID)[0].ID })
	return id
}

// wander gives round trips about this median, and a slowest 1% of five times that, until it is stopped.
func (f *busyFleet) wander(trip time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(f.Context())
	var all sync.WaitGroup
	for i, name := range f.Names {
		all.Go(func() {
			defer f.Net.Delay(name, 0)
			for random := rand.New(rand.NewPCG(1, uint64(i))); ctx.Err() == nil; {
				f.Net.Delay(name, time.Duration(float64(trip)/5.5*math.Exp(random.NormFloat64())))
				time.Sleep(time.Duration(random.ExpFloat64() * float64(5*time.Millisecond)))
			}
		})
	}
	return func() { cancel(); all.Wait() }
}

// write has each owner write at random times, and read one block in eight back. It returns the writes' times, in order.
func (f *busyFleet) write(perSecond int, lasting time.Duration) (took []time.Duration) {
	var (
		all sync.WaitGroup
		mu  sync.Mutex
	)
	for i, c := range f.owners {
		random := rand.New(rand.NewPCG(2, uint64(i)))
		for block := range int64(perSecond) * int64(lasting) / int64(time.Second) {
			at := time.Duration(random.Int64N(int64(lasting)))
			all.Go(func() {
				time.Sleep(at)
				began, want := time.Now(), sim.BlockOf(byte(time.Now().UnixNano()))
				err := c.Write(want, block<<12)
				mu.Lock()
				took = append(took, time.Since(began))
				mu.Unlock()
				if got := make([]byte, len(want)); err == nil && block%8 == 0 {
					if err = c.Read(got, block<<12); err == nil && !bytes.Equal(got, want) {
						err = fmt.Errorf("block %d has %d", block, got[0])
					}
				}
				if err != nil {
					f.Error(err)
				}
			})
		}
	}
	all.Wait()
	slices.Sort(took)
	return took
}
