package links

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/sim"
)

var (
	patterns = flag.Uint64("patterns", 4, "how many steady patterns to draw")
	wide     = flag.Bool("wide", false, "draw the patterns on 40 nodes, which takes 15 times as long")
)

// TestSteadyPatterns cuts most links at random and for good, and compares what
// is served with what the graph of the other links allows. For more patterns:
//
//	go test ./internal/testbed/sim/links -run TestSteadyPatterns -timeout 0 -patterns 1000
func TestSteadyPatterns(t *testing.T) {
	t.Parallel()
	eachPattern(t, func(s *sim.Story, random *rand.Rand, clients []*sim.SteadyClient) {
		holdSteady(s, s.DrawGraph(random), 0, clients)
	})
}

// TestOnePatternAfterAnother starts each pattern amid the verdicts, fences and lone copies that another has left.
func TestOnePatternAfterAnother(t *testing.T) {
	t.Parallel()
	eachPattern(t, func(s *sim.Story, random *rand.Rand, clients []*sim.SteadyClient) {
		become(s, s.DrawGraph(random))
		holdSteady(s, s.DrawGraph(random), time.Second+time.Duration(random.Int64N(int64(12*time.Second))), clients)
	})
}

func eachPattern(t *testing.T, test func(*sim.Story, *rand.Rand, []*sim.SteadyClient)) {
	for seed := *sim.FirstSeed; seed < *sim.FirstSeed+*patterns; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			shape := sim.Shapes[seed%uint64(len(sim.Shapes))]
			if *wide {
				shape = sim.Shape{Managers: 3, Racks: 5, Servers: 30, Gateways: 7}
			}
			sim.Simulate(t, seed, shape, func(t *testing.T, c *sim.Cluster) {
				s, random := &sim.Story{T: t, Cluster: c}, rand.New(rand.NewPCG(seed, 2))
				ctx, detach := context.WithCancel(t.Context())
				defer detach()
				test(s, random, steadyClients(s, ctx, random))
			})
		})
	}
}

// steadyClients gives each gateway two busy owners, an idle owner and a new
// writer. One more client uses attach, and reaches only some of the gateways. It runs until ctx ends.
func steadyClients(s *sim.Story, ctx context.Context, random *rand.Rand) (clients []*sim.SteadyClient) {
	gateways := s.Fleet().Gateways
	add := func(idle time.Duration, gateways ...string) *sim.SteadyClient {
		c := &sim.SteadyClient{Volume: fmt.Sprint("w", len(clients)+1), Gateways: gateways, Idle: idle}
		_, err := s.Admin().CreateVolume(s.Context(), admin.NewVolume{Name: c.Volume, Size: 1 << 20})
		s.Must(err)
		c.Dial, clients = s.Dial(c.Volume, gateways[0]), append(clients, c)
		return c
	}
	for _, g := range gateways {
		for _, idle := range []time.Duration{0, 0, sim.Recovery / 2} {
			s.Must(add(idle, g).Round(s.Context(), 0))
		}
		add(sim.Recovery/2, g).IsNew = true
	}
	first := random.IntN(len(gateways))
	attached := add(0, slices.Concat(gateways[first:], gateways[:first])[:1+random.IntN(len(gateways))]...)
	for _, g := range gateways {
		if !slices.Contains(attached.Gateways, g) {
			s.Must(s.Cut([][2]string{{attached.Volume, g}, {g, attached.Volume}}, true))
		}
	}
	var err error
	attached.Dial, err = s.Attach(ctx, attached.Volume, attached.Volume)
	s.Must(err)
	s.Must(attached.Round(s.Context(), 0))
	time.Sleep(time.Second + time.Duration(random.Int64N(int64(time.Second))))
	return clients
}

// holdSteady makes the graph the network, after a delay. From 30 s on, every client
// that the graph allows must be served. No other may be served at any time.
// Copies that reach each other and the managers must both be current by then.
//
// After a delay the log may have changed, and only those who reach the managers
// can know of it or have a fence lifted. The others are then not judged.
func holdSteady(s *sim.Story, g sim.Graph, delay time.Duration, clients []*sim.SteadyClient) {
	cut := time.Now().Add(delay)
	if delay == 0 {
		become(s, g)
	}
	var running sync.WaitGroup
	for _, c := range clients {
		running.Go(func() { c.Run(s.T, cut) })
	}
	time.Sleep(delay)
	become(s, g)
	if delay > 0 {
		time.Sleep(sim.Deciding)
	}
	leader, allowed := s.Leader(), map[*sim.SteadyClient]bool{}
	for _, c := range clients {
		c.Copies = currentHolders(s, c.Volume)
		allowed[c] = slices.ContainsFunc(c.Gateways, func(gateway string) bool {
			return g.Allows(gateway, c.Copies, c.IsNew) && (delay == 0 || g.ReachesMostManagers(gateway))
		})
	}
	time.Sleep(time.Until(cut) + sim.Recovery)
	s.View(func(state *placement.State) {
		for _, n := range state.Nodes() {
			for _, u := range state.Held(n.ID) {
				if other := state.Name(u.Secondary); u.Primary == n.ID && u.Degraded && g.Reaches(n.Name, other) && g.ReachesMostManagers(other) {
					s.Errorf("unit %v is on %s alone, which reaches %s", u.ID, n.Name, other)
				}
			}
		}
	})
	s.CompareCounts(g, clients, func(c *sim.SteadyClient) bool { // the managers cannot know of a new client on a gateway that they have lost
		return delay == 0 && !allowed[c] && (!c.IsNew || g.ReachesMostManagers(c.Gateways[0]))
	})
	running.Wait()

	var served int
	var slowest time.Duration
	for _, c := range clients {
		switch {
		case !allowed[c] && c.Served > 0 && delay == 0:
			s.Errorf("%s was served through %v from %v, which the graph does not allow", c.Volume, c.Gateways, c.Copies)
		case allowed[c] && c.ServedFrom > sim.Recovery:
			s.Errorf("P4: %s was not served through %v from %v until %v: %v; the current copies are now %v",
				c.Volume, c.Gateways, c.Copies, c.ServedFrom, c.Failure, currentHolders(s, c.Volume))
		case allowed[c]:
			served, slowest = served+1, max(slowest, c.ServedFrom-c.Idle)
		}
	}
	s.Logf("%d of %d clients served, the last after %v; %s led; links: %v", served, len(clients), slowest.Round(time.Millisecond), leader, g)
}

func currentHolders(s *sim.Story, volume string) (copies []string) {
	s.View(func(state *placement.State) {
		u := state.Unit(cluster.UnitOf(state.VolumeNamed(volume).ID, 0))
		for _, n := range state.Nodes() {
			if u.Current(n.ID) {
				copies = append(copies, n.Name)
			}
		}
	})
	return copies
}
