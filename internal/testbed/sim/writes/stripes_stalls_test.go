package writes

import (
	"flag"
	"fmt"
	"sync"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

var stripeStalls = flag.Bool("stripe-stalls", false, "compare the stalls of several layouts, as in journal/design/stripes.md")

// Four readers and four writers each go on by a MiB 24 times a second, while each of twelve servers in turn pauses or loses the gateways.
func TestStripedStreamsRideOutAFaultOnEachServer(t *testing.T) {
	layouts := []admin.Striping{{Stripe: sim.MiB, StripeWidth: 12}}
	if *stripeStalls {
		layouts = append(layouts, admin.Striping{Stripe: admin.NoStripe}, admin.Striping{Stripe: sim.MiB, StripeWidth: 4},
			admin.Striping{Stripe: 4 * sim.MiB, StripeWidth: 4}, admin.Striping{Stripe: 4 * sim.MiB, StripeWidth: 12})
	}
	for _, striping := range layouts {
		t.Run(fmt.Sprint(striping), func(t *testing.T) {
			sim.TellOn(t, sim.Shape{Managers: 3, Racks: 3, Servers: 12, Gateways: 3}, sim.OneUnit, func(s *sim.Story) {
				var reads, writes waits
				var streams sync.WaitGroup
				for i := range 8 {
					name := fmt.Sprint("paced", i)
					s.Create(admin.NewVolume{Name: name, Size: 12 << 30, Striping: striping})
					c, err := s.TryExport("w1", fmt.Sprint("g", 1+i%3), name+"/tag")
					s.Must(err)
					defer c.Close()
					if i < 4 {
						streams.Go(func() { reads.pace(s, c.Read) })
					} else {
						streams.Go(func() { writes.pace(s, c.Write) })
					}
				}
				for i, server := range s.Named("s") {
					time.Sleep(time.Second)
					s.Whole()
					if i%2 == 0 {
						s.PauseFor(server, time.Second)
						continue
					}
					s.CutBetween(true, []string{server}, s.Named("g"))
					time.Sleep(time.Second)
					s.CutBetween(false, []string{server}, s.Named("g"))
				}
				reads.stop()
				writes.stop()
				streams.Wait()
				s.Logf("%d late reads, worst %v; %d late writes, worst %v", reads.late, reads.worst, writes.late, writes.worst)
			})
		})
	}
}

type waits struct {
	mu      sync.Mutex
	late    int
	worst   time.Duration
	stopped bool
}

func (w *waits) stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stopped = true
}

func (w *waits) pace(s *sim.Story, request func([]byte, int64) error) {
	const frame = time.Second / 24
	for offset, stopped := int64(0), false; !stopped; offset += sim.MiB {
		time.Sleep(frame)
		began := time.Now()
		if err := request(make([]byte, 4096), offset); err != nil {
			s.Errorf("at %d: %v", offset, err)
			return
		}
		took := time.Since(began)
		w.mu.Lock()
		if took > frame {
			w.late++
		}
		w.worst, stopped = max(w.worst, took), w.stopped
		w.mu.Unlock()
	}
}
