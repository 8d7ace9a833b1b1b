package drops

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/sim"
)

// hiccup pauses each node now and then, for a time with a heavy tail. One server in eight is robbed, and pauses five times as often.
func hiccup(ctx context.Context, s *sim.Story, all *sync.WaitGroup, held *sync.Map, every, sound, robbed time.Duration) {
	for i, name := range s.Names {
		random, every := rand.New(rand.NewPCG(uint64(i), 7)), every
		longest := sound
		if i%8 == 5 {
			longest = robbed
			every /= 5
		}
		all.Go(func() {
			for wait.Sleep(ctx, time.Duration(random.ExpFloat64()*float64(every))) {
				d := min(time.Duration(float64(4*time.Millisecond)/(random.Float64()+0.01)), longest)
				if _, h := held.Load(name); h || s.Pause(name, true) != nil {
					continue
				}
				time.Sleep(d)
				if _, h := held.Load(name); !h {
					_ = s.Pause(name, false)
				}
			}
		})
	}
}

func dropped(s *sim.Story) (units, entries int) {
	s.View(func(st *placement.State) {
		for _, d := range st.Decisions(0) {
			if d.Action == placement.ActionDrop || d.Action == placement.ActionDegrade {
				units += len(d.Units)
				entries++
			}
		}
	})
	return
}

func TestMeasure(t *testing.T) {
	far := machines{latency: 2 * time.Millisecond, jitter: 4 * time.Millisecond, toManagers: 6 * time.Millisecond, sync: 2 * time.Millisecond}
	for _, p := range []struct {
		name string
		m    machines
		hic  time.Duration
	}{{"quiet", quiet, 0}, {"quiethic", quiet, time.Second}, {"busy", busy, 0}, {"busyhic", busy, time.Second}, {"far", far, time.Second}, {"vms", busy, time.Second / 2}, {"vmsnear", machines{latency: 500 * time.Microsecond, jitter: 3 * time.Millisecond, toManagers: time.Millisecond, sync: time.Millisecond}, time.Second / 2}, {"robbed", busy, time.Second / 2}, {"mid", machines{latency: 300 * time.Microsecond, jitter: 2 * time.Millisecond, toManagers: time.Millisecond, sync: time.Millisecond}, time.Second / 2}} {
		for _, fault := range []string{"none", "pause", "kill", "isolate", "rack"} {
			if fault == "none" && p.hic == 0 {
				continue
			}
			t.Run(p.name+"/"+fault, func(t *testing.T) {
				sim.TellOn(t, sim.Shape{Managers: 3, Racks: 6, Servers: 18, Gateways: 4}, admin.NewVolume{Size: sim.MiB, UnitSize: sim.MiB}, func(s *sim.Story) {
					copies := 2
					if os.Getenv("THREE") != "" {
						copies = 3
					}
					c := startCrowd(s, 60, copies, 150*time.Millisecond)
					time.Sleep(500 * time.Millisecond)
					p.m.apply(s)
					ctx, stop := context.WithCancel(s.Context())
					var all sync.WaitGroup
					var held sync.Map
					if p.hic > 0 {
						longest := 70 * time.Millisecond
						if p.name == "robbed" || p.name == "mid" {
							longest = 200 * time.Millisecond
						}
						robbed := longest
						if p.name == "vms" || p.name == "vmsnear" {
							robbed = 200 * time.Millisecond
						}
						hiccup(ctx, s, &all, &held, p.hic, longest, robbed)
					}
					time.Sleep(3 * time.Second)
					var meds, worst, before []int64
					var reqs, partners, units, ents, rounds int
					alone := s.Total("causeway_server_degraded_writes_total")
					for _, v := range []string{"s1", "s5", "s8", "s10", "s15"} {
						victims := []string{v}
						if fault == "rack" {
							victims = s.SameRack(v)
						}
						c.takeWaits()
						time.Sleep(time.Second)
						w := c.takeWaits(victims...)
						before = append(before, w[len(w)-1].Milliseconds())
						r0, p0 := s.DropRequests(), s.ProbeRounds()
						u0, e0 := dropped(s)
						s.Logger.Info("FAULT", "victims", victims)
						for _, v := range victims {
							switch fault {
							case "pause", "rack":
								held.Store(v, true)
								s.Must(s.Pause(v, true))
							case "kill":
								held.Store(v, true)
								s.Must(s.Kill(v))
							case "isolate":
								s.Isolate(true, v)
							}
						}
						time.Sleep(time.Second)
						w = c.takeWaits(victims...)
						meds, worst = append(meds, w[len(w)*3/4].Milliseconds()), append(worst, w[len(w)-1].Milliseconds())
						u1, e1 := dropped(s)
						reqs, partners, units, ents, rounds = reqs+int(s.DropRequests()-r0), partners+c.partners(victims...), units+u1-u0, ents+e1-e0, rounds+int(s.ProbeRounds()-p0)
						s.Logger.Info("END", "victims", victims)
						for _, v := range victims {
							switch fault {
							case "pause", "rack":
								s.Must(s.Pause(v, false))
							case "kill":
								s.Must(s.Start(v))
								s.Disk(v).SetLatency(p.m.sync)
							case "isolate":
								s.Isolate(false, v)
							}
							held.Delete(v)
						}
						time.Sleep(3 * time.Second)
					}
					stop()
					all.Wait()
					c.end()
					total, _ := dropped(s)
					med := func(x []int64) int64 { return slices.Sorted(slices.Values(x))[len(x)/2] }
					fmt.Printf("ROW %-9s %-8s before %3d p75 %3d worst %3d %-24s req/partner %5.1f units %4d (all %4d) decisions %3d probers %2d alone %d\n", p.name, fault, med(before), med(meds), med(worst), fmt.Sprint(worst), float64(reqs)/float64(partners), units, total, ents, rounds, s.Total("causeway_server_degraded_writes_total")-alone)
					if os.Getenv("FAIL") != "" {
						s.Fail()
					}
				})
			})
		}
	}
}
