package sim

import (
	"bytes"
	"context"
	"errors"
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
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

var (
	patterns = flag.Uint64("patterns", 4, "how many steady patterns to draw")
	wide     = flag.Bool("wide", false, "draw the patterns on 40 nodes, which takes 15 times as long")
)

const (
	// recovery is P4's limit. Service must then be faultless for probation.
	recovery, probation = 30 * time.Second, 3 * time.Second
	// A request is served if it succeeds within prompt.
	prompt = time.Second
	// An approval that the leader is weighing when the pattern changes commits within deciding.
	deciding = 400 * time.Millisecond
)

// TestSteadyPatterns cuts most links at random and for good, and compares what
// is served with what the graph of the other links allows. For more patterns:
//
//	go test ./internal/testbed/sim -run TestSteadyPatterns -timeout 0 -patterns 1000
func TestSteadyPatterns(t *testing.T) {
	eachPattern(t, func(s *story, random *rand.Rand, clients []*steadyClient) {
		s.holdSteady(s.drawGraph(random), 0, clients)
	})
}

// TestOnePatternAfterAnother starts each pattern amid the verdicts, fences and lone copies that another has left.
func TestOnePatternAfterAnother(t *testing.T) {
	eachPattern(t, func(s *story, random *rand.Rand, clients []*steadyClient) {
		s.become(s.drawGraph(random))
		s.holdSteady(s.drawGraph(random), time.Second+time.Duration(random.Int64N(int64(12*time.Second))), clients)
	})
}

func eachPattern(t *testing.T, test func(*story, *rand.Rand, []*steadyClient)) {
	for seed := *firstSeed; seed < *firstSeed+*patterns; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			shape := shapes[seed%uint64(len(shapes))]
			if *wide {
				shape = Shape{Managers: 3, Racks: 5, Servers: 30, Gateways: 7}
			}
			simulate(t, seed, shape, func(t *testing.T, c *Cluster) {
				s, random := &story{T: t, Cluster: c}, rand.New(rand.NewPCG(seed, 2))
				ctx, detach := context.WithCancel(t.Context())
				defer detach()
				test(s, random, s.steadyClients(ctx, random))
			})
		})
	}
}

// steadyClient writes and reads a volume of its own, which has one unit.
type steadyClient struct {
	volume   string
	gateways []string // those that its workstation reaches
	dial     load.Dialer
	idle     time.Duration // for so long after the cut
	isNew    bool          // it connects only then
	conn     *nbdclient.Client

	copies []string // the current ones when the cut began
	// servedFrom is when the last round that failed or was slow ended.
	servedFrom time.Duration
	served     int
	failure    error
}

// steadyClients gives each gateway two busy owners, an idle owner and a new
// writer. One more client uses attach, and reaches only some of the gateways. It runs until ctx ends.
func (s *story) steadyClients(ctx context.Context, random *rand.Rand) (clients []*steadyClient) {
	gateways := s.Fleet().Gateways
	add := func(idle time.Duration, gateways ...string) *steadyClient {
		c := &steadyClient{volume: fmt.Sprint("w", len(clients)+1), gateways: gateways, idle: idle}
		_, err := s.Admin().CreateVolume(s.Context(), admin.NewVolume{Name: c.volume, Size: 1 << 20})
		s.must(err)
		c.dial, clients = s.Dial(c.volume, gateways[0]), append(clients, c)
		return c
	}
	for _, g := range gateways {
		for _, idle := range []time.Duration{0, 0, recovery / 2} {
			s.must(add(idle, g).round(s.Context(), 0))
		}
		add(recovery/2, g).isNew = true
	}
	first := random.IntN(len(gateways))
	attached := add(0, slices.Concat(gateways[first:], gateways[:first])[:1+random.IntN(len(gateways))]...)
	for _, g := range gateways {
		if !slices.Contains(attached.gateways, g) {
			s.must(s.Cut([][2]string{{attached.volume, g}, {g, attached.volume}}, true))
		}
	}
	var err error
	attached.dial, err = s.Attach(ctx, attached.volume, attached.volume)
	s.must(err)
	s.must(attached.round(s.Context(), 0))
	time.Sleep(time.Second + time.Duration(random.Int64N(int64(time.Second))))
	return clients
}

var errWrongData = errors.New("a read did not return the last write")

// round connects if need be, writes a block and reads it back.
func (c *steadyClient) round(ctx context.Context, b byte) error {
	if c.conn == nil {
		conn, err := c.dial(ctx)
		if err != nil {
			return err
		}
		if c.conn, err = nbdclient.Connect(ctx, conn, nbdclient.Tagged(c.volume, conn), nbdclient.Options{}); err != nil {
			return err
		}
	}
	if err := c.conn.Write(blockOf(b), 0); err != nil {
		return err
	}
	got := make([]byte, len(blockOf(b)))
	if err := c.conn.Read(got, 0); err != nil || bytes.Equal(got, blockOf(b)) {
		return err
	}
	return errWrongData
}

func (c *steadyClient) run(t *testing.T, cut time.Time) {
	if c.idle > 0 {
		time.Sleep(time.Until(cut) + c.idle)
	}
	for b := byte(1); time.Since(cut) < recovery+probation; b++ {
		began := time.Now()
		err := c.round(t.Context(), b)
		if err == nil {
			c.served++
		} else if c.failure = err; errors.Is(err, errWrongData) {
			t.Errorf("%s: %v", c.volume, err)
		}
		if err != nil || time.Since(began) > prompt {
			c.servedFrom = time.Since(cut)
		}
		time.Sleep(250 * time.Millisecond)
	}
	if c.conn != nil {
		c.conn.Close()
	}
}

// holdSteady makes the graph the network, after a delay. From 30 s on, every client
// that the graph allows must be served. No other may be served at any time.
// Copies that reach each other and the managers must both be current by then.
//
// After a delay the log may have changed, and only those who reach the managers
// can know of it or have a fence lifted. The others are then not judged.
func (s *story) holdSteady(g graph, delay time.Duration, clients []*steadyClient) {
	cut := time.Now().Add(delay)
	if delay == 0 {
		s.become(g)
	}
	var running sync.WaitGroup
	for _, c := range clients {
		running.Go(func() { c.run(s.T, cut) })
	}
	time.Sleep(delay)
	s.become(g)
	if delay > 0 {
		time.Sleep(deciding)
	}
	leader, allowed := s.Leader(), map[*steadyClient]bool{}
	for _, c := range clients {
		c.copies = s.currentHolders(c.volume)
		allowed[c] = slices.ContainsFunc(c.gateways, func(gateway string) bool {
			return g.allows(gateway, c.copies, c.isNew) && (delay == 0 || g.reachesMostManagers(gateway))
		})
	}
	time.Sleep(time.Until(cut) + recovery)
	s.View(func(state *placement.State) {
		for _, n := range state.Nodes() {
			for _, u := range state.Held(n.ID) {
				if other := state.Name(u.Secondary); u.Primary == n.ID && u.Degraded && g.reaches(n.Name, other) && g.reachesMostManagers(other) {
					s.Errorf("unit %v is on %s alone, which reaches %s", u.ID, n.Name, other)
				}
			}
		}
	})
	s.compareCounts(g, clients, func(c *steadyClient) bool { // the managers cannot know of a new client on a gateway that they have lost
		return delay == 0 && !allowed[c] && (!c.isNew || g.reachesMostManagers(c.gateways[0]))
	})
	running.Wait()

	var served int
	var slowest time.Duration
	for _, c := range clients {
		switch {
		case !allowed[c] && c.served > 0 && delay == 0:
			s.Errorf("%s was served through %v from %v, which the graph does not allow", c.volume, c.gateways, c.copies)
		case allowed[c] && c.servedFrom > recovery:
			s.Errorf("P4: %s was not served through %v from %v until %v: %v; the current copies are now %v",
				c.volume, c.gateways, c.copies, c.servedFrom, c.failure, s.currentHolders(c.volume))
		case allowed[c]:
			served, slowest = served+1, max(slowest, c.servedFrom-c.idle)
		}
	}
	s.Logf("%d of %d clients served, the last after %v; %s led; links: %v", served, len(clients), slowest.Round(time.Millisecond), leader, g)
}

func (s *story) currentHolders(volume string) (copies []string) {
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
