package restore

import (
	"flag"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

var fleetVolumes = flag.Int("volumes", 60, "how many volumes TestFloorsInAFleet writes")

// TestFloorsInAFleet has 400 servers and 120 gateways for 9,000 volumes, and writes each about once a second,
// through an election. The window is the longest that the log lacked an acknowledged
// write while it had a leader. At that size it takes minutes and several GiB:
//
//	go test ./internal/testbed/sim/restore -run FloorsInAFleet -v -timeout 0 -volumes 9000
func TestFloorsInAFleet(t *testing.T) {
	t.Parallel()
	gateways := max(3, *fleetVolumes/75)
	sim.Simulate(t, 1, sim.Shape{Managers: 3, Racks: 10, Servers: gateways * 10 / 3, Gateways: gateways}, func(t *testing.T, c *sim.Cluster) {
		s := &sim.Story{T: t, Cluster: c}
		var mu sync.Mutex
		var tasks sync.WaitGroup
		acked := map[cluster.UnitID][]time.Time{}
		base := map[cluster.UnitID]uint64{}
		clients := map[cluster.UnitID]*nbdclient.Client{}
		for i := range *fleetVolumes {
			tasks.Go(func() {
				name := fmt.Sprint("v", i)
				_, err := c.Admin().CreateVolume(t.Context(), admin.NewVolume{Name: name, Size: 1 << 20, UnitSize: 1 << 20})
				s.Must(err)
				var id cluster.UnitID
				c.View(func(st *placement.State) { id = cluster.UnitOf(st.VolumeNamed(name).ID, 0) })
				conn, err := c.Dial(fmt.Sprint("w", i%gateways), fmt.Sprint("g", i%gateways+1))(t.Context())
				s.Must(err)
				client, err := nbdclient.Connect(t.Context(), conn, name, nbdclient.Options{})
				s.Must(err)
				t.Cleanup(client.Close)
				s.Write(client, '1')
				mu.Lock()
				clients[id] = client
				mu.Unlock()
			})
		}
		tasks.Wait()
		time.Sleep(3 * time.Second)
		var epoch cluster.Epoch
		c.View(func(st *placement.State) {
			epoch = st.Epoch()
			for u := range st.Units() {
				base[u.ID] = u.Floor.Seq
			}
		})
		var stop atomic.Bool
		var slowest atomic.Int64
		for id, client := range clients {
			tasks.Go(func() {
				time.Sleep(time.Duration(id.Volume()%20) * 50 * time.Millisecond)
				for !stop.Load() {
					began := time.Now()
					s.Write(client, '2')
					mu.Lock()
					acked[id] = append(acked[id], time.Now())
					slowest.Store(max(slowest.Load(), int64(time.Since(began))))
					mu.Unlock()
					time.Sleep(time.Until(began.Add(950 * time.Millisecond)))
				}
			})
		}
		leader := func() (m sim.Process, ok bool) {
			for _, p := range c.RunningManagers() {
				if p.Manager.Status().Leading {
					return p, true
				}
			}
			return m, false
		}
		counts := func(p sim.Process) map[string]float64 {
			r := prometheus.NewRegistry()
			r.MustRegister(p.Manager.Collector())
			fs, err := r.Gather()
			s.Must(err)
			out := map[string]float64{}
			for _, f := range fs {
				out[f.GetName()] = f.Metric[0].GetCounter().GetValue()
			}
			return out
		}
		watch := func(what string, d time.Duration) {
			p, _ := leader()
			from, before := time.Now(), counts(p)
			var worst time.Duration
			for ; time.Since(from) < d; time.Sleep(50 * time.Millisecond) {
				p.Manager.View(func(st *placement.State) {
					mu.Lock()
					defer mu.Unlock()
					for id, times := range acked {
						if n := int(st.Unit(id).Floor.Seq - base[id]); n < len(times) {
							worst = max(worst, min(time.Since(times[n]), time.Since(from)))
						}
					}
				})
			}
			after := counts(p)
			rate := func(n string) float64 {
				return (after["causeway_manager_"+n] - before["causeway_manager_"+n]) / d.Seconds()
			}
			var now cluster.Epoch
			p.Manager.View(func(st *placement.State) { now = st.Epoch() })
			t.Logf("%s: window %v, entries/s %.1f reports/s %.0f watches/s %.0f epochs %d slowest write %v", what, worst, rate("proposals_total"), rate("reports_total"), rate("watches_total"), now-epoch, time.Duration(slowest.Load()))
			if worst > 2*time.Second {
				t.Errorf("%s: the log lacked a write for %v", what, worst)
			}
		}
		watch("steady", 6*time.Second)
		s.Must(c.Stop(c.Leader(), true))
		killed := time.Now()
		s.Await("a leader", func() bool { _, ok := leader(); return ok })
		t.Log("a leader after", time.Since(killed))
		watch("after election", 4*time.Second)
		stop.Store(true)
		tasks.Wait()
	})
}
