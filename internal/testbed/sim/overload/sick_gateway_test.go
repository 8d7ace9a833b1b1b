package overload

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
	"causeway/internal/testbed/simnet"
)

const forwarded = "causeway_gateway_forwarded_total"

// stream is an open loop of requests of one size. Each of its lanes has a MiB of sim.Spread.
type stream struct {
	size   int
	every  time.Duration
	writes bool
}

// play checks each answer. stop returns the longest that a request took, from when it was due.
func (st stream) play(s *sim.Story, c *nbdclient.Client, firstLane, lanes int) (stop func() time.Duration) {
	began, stopped, longest := time.Now(), make(chan struct{}), make([]time.Duration, lanes)
	var all sync.WaitGroup
	for lane := range lanes {
		all.Go(func() {
			data, at, written := make([]byte, st.size), int64(firstLane+lane)*sim.MiB, uint64(0)
			check := func() {
				s.Must(c.Read(data, at))
				if got := binary.LittleEndian.Uint64(data[st.size-8:]); got != written {
					s.Errorf("the MiB at %d has %d, but %d was written", at, got, written)
				}
			}
			for n := lane; ; n += lanes {
				due := began.Add(time.Duration(n) * st.every)
				select {
				case <-stopped:
					time.Sleep(2 * time.Second) // for the writes that a queue still holds
					check()
					return
				case <-time.After(time.Until(due)):
				}
				if st.writes {
					written++
					binary.LittleEndian.PutUint64(data[st.size-8:], written)
					s.Must(c.Write(data, at))
				} else {
					check()
				}
				longest[lane] = max(longest[lane], time.Since(due))
			}
		})
	}
	return func() time.Duration {
		close(stopped)
		all.Wait()
		return slices.Max(longest)
	}
}

// tellAttached gives a script a client that has written to each unit through attach, and the gateway that it uses.
func tellAttached(t *testing.T, script func(s *sim.Story, c *nbdclient.Client, gateway string)) {
	tellAttachedAfter(t, func(*sim.Story) {}, script)
}

func tellAttachedAfter(t *testing.T, setUp func(s *sim.Story), script func(s *sim.Story, c *nbdclient.Client, gateway string)) {
	sim.TellOfThree(t, sim.Shapes[0], sim.Spread, func(s *sim.Story) {
		setUp(s)
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		time.Sleep(3 * time.Second)
		for at := int64(0); at < sim.Spread.Size; at += sim.MiB {
			s.Must(c.Write(sim.BlockOf(1), at))
		}
		byUse := func(a, b string) int { return cmp.Compare(s.ForwardedBy(a), s.ForwardedBy(b)) }
		script(s, c, slices.MaxFunc(s.Fleet().Gateways, byUse))
	})
}

var streams = map[string]stream{
	"film":         {size: sim.MiB, every: 16 * time.Millisecond},
	"ingest":       {size: 256 << 10, every: 5 * time.Millisecond, writes: true},
	"small reads":  {size: 32 << 10, every: time.Millisecond},
	"small writes": {size: 32 << 10, every: time.Millisecond, writes: true},
}

// The gateway is never silent, and gives nothing back. Writes that its queue still holds arrive after later ones to the same blocks.
func TestAttachLeavesAGatewayWhosePortNarrows(t *testing.T) {
	t.Parallel()
	for name, st := range streams {
		for _, rate := range []int64{4, 25} {
			for _, oneQueue := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s, %d MiB a second, one queue %v", name, rate, oneQueue), func(t *testing.T) {
					tellAttached(t, func(s *sim.Story, c *nbdclient.Client, gateway string) {
						stop := st.play(s, c, 0, 24)
						time.Sleep(200 * time.Millisecond)
						if oneQueue {
							s.Net.Choke(gateway, rate<<20)
						} else {
							s.Net.Throttle(gateway, rate<<20)
						}
						time.Sleep(time.Second)
						expectAtMost(s, stop(), 100*time.Millisecond)
					})
				})
			}
		}
	}
}

// A piece takes about 10 ms through any gateway, which is as long as it takes to cross the narrow port.
func TestAttachLeavesANarrowGatewayThoughEveryTripIsLong(t *testing.T) {
	t.Parallel()
	for name, network := range map[string]struct{ jitter, distance time.Duration }{
		"busy machines":     {jitter: 2 * time.Millisecond},
		"a far workstation": {distance: 5 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			setUp := func(s *sim.Story) {
				conditions := simnet.DefaultConditions()
				conditions.Jitter, conditions.Buffer = max(conditions.Jitter, network.jitter), 8*sim.MiB
				s.Net.SetConditions(conditions)
				s.Net.Delay("w1", network.distance)
			}
			tellAttachedAfter(t, setUp, func(s *sim.Story, c *nbdclient.Client, gateway string) {
				stop := stream{size: 256 << 10, every: 8 * time.Millisecond, writes: true}.play(s, c, 0, 24)
				time.Sleep(time.Second)
				s.Net.Throttle(gateway, 25<<20)
				time.Sleep(time.Second)
				expectAtMost(s, stop(), 200*time.Millisecond)
			})
		})
	}
}

// They share a machine, and its earlier hiccups excuse a long silence.
func TestAttachLeavesAGatewayThatFailsWithAServer(t *testing.T) {
	t.Parallel()
	for name, strike := range map[string]func(s *sim.Story, node string){
		"paused": func(s *sim.Story, node string) { s.Must(s.Pause(node, true)) },
		"narrow": func(s *sim.Story, node string) { s.Net.Throttle(node, 10<<20) },
	} {
		t.Run(name, func(t *testing.T) {
			tellAttached(t, func(s *sim.Story, c *nbdclient.Client, gateway string) {
				stopFilm, stopIngest := streams["film"].play(s, c, 0, 12), streams["ingest"].play(s, c, 12, 12)
				time.Sleep(200 * time.Millisecond)
				strike(s, gateway)
				strike(s, s.A)
				time.Sleep(time.Second)
				expectAtMost(s, max(stopFilm(), stopIngest()), 200*time.Millisecond)
			})
		})
	}
}

// Any other gateway would be as slow.
func TestAttachKeepsItsGatewayIfTheCauseIsElsewhere(t *testing.T) {
	t.Parallel()
	for name, cause := range map[string]func(s *sim.Story){
		"its own port": func(s *sim.Story) { s.Net.Throttle("w1", 25<<20) },
		"slow disks":   func(s *sim.Story) { s.SlowDisks(60 * time.Millisecond) },
		"hiccups": func(s *sim.Story) {
			for _, server := range s.Fleet().Servers {
				s.PauseFor(server, 70*time.Millisecond)
				time.Sleep(100 * time.Millisecond)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellAttached(t, func(s *sim.Story, c *nbdclient.Client, gateway string) {
				stop := streams["ingest"].play(s, c, 0, 24)
				time.Sleep(200 * time.Millisecond)
				cause(s)
				time.Sleep(3 * time.Second)
				stop()
				all, own := s.Total(forwarded), s.ForwardedBy(gateway)
				s.Logf("%d of %d pieces went through other gateways", all-own, all)
				if all-own > all/5 {
					s.Error("that is over a fifth")
				}
			})
		})
	}
}

func expectAtMost(s *sim.Story, stall, limit time.Duration) {
	s.Helper()
	s.Logf("the longest stall was %v", stall)
	if stall > limit {
		s.Errorf("that is over %v", limit)
	}
}
