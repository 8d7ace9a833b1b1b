package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// TestRestartsUnderSteadyPatterns restarts about a third of the nodes, of any role, under a pattern that stays.
func TestRestartsUnderSteadyPatterns(t *testing.T) {
	eachPattern(t, func(s *story, random *rand.Rand, clients []*steadyClient) {
		g := s.drawGraph(random)
		for _, c := range clients {
			if c.conn != nil {
				c.conn.Close()
				c.conn = nil
			}
		}
		// A restarted manager votes only once it has heard a leader or all the others, as its disk may be old.
		// So where some are out of reach, the majority that is left must keep running.
		needed := func(manager string) bool {
			return g.reachesMostManagers(manager) && g.countReached(manager, g.managers) < len(g.managers)
		}
		restarted := slices.DeleteFunc(slices.Clone(g.nodes), func(name string) bool {
			return random.IntN(3) > 0 || slices.Contains(g.managers, name) && needed(name)
		})
		s.restartUnder(g, time.Duration(random.Int64N(int64(8*time.Second))), restarted...)
		for _, c := range clients[:len(clients)-1] { // the last uses attach
			allowed := g.reachesMostManagers(c.gateways[0]) && g.countReached(c.gateways[0], s.currentHolders(c.volume)) == 2
			if allowed && c.isNew {
				if err := c.round(s.Context(), 1); err != nil {
					s.Errorf("P4: %s was not served through %v: %v; links: %v", c.volume, c.gateways, err, g)
				}
			}
			if c.conn != nil {
				c.conn.Close()
			}
		}
	})
}

func TestANodeJoinsThroughAnyOneNeighbour(t *testing.T) {
	for _, pair := range [][2]string{{"g1", "s1"}, {"g1", "g2"}, {"s1", "g1"}, {"s1", "s4"}, {"g1", "a follower"}} {
		for _, away := range []time.Duration{0, 10 * time.Second} {
			t.Run(fmt.Sprint(pair, " after ", away), func(t *testing.T) {
				t.Parallel()
				simulate(t, 1, Shape{Managers: 3, Racks: 3, Servers: 6, Gateways: 3}, func(t *testing.T, c *Cluster) {
					s, g, neighbour := &story{T: t, Cluster: c}, c.wholeGraph(), pair[1]
					if neighbour == "a follower" { // which needs a detour to the other managers
						neighbour = g.managers[(slices.Index(g.managers, s.Leader())+1)%len(g.managers)]
						g.sever(neighbour, pair[0], "s2")
					}
					g.sever(pair[0], neighbour)
					s.restartUnder(g, away, pair[0])
				})
			})
		}
	}
}

// restartUnder makes the graph the network, kills some nodes and starts them after a while.
// Each server and gateway among them that has a path to most managers must join within P4's limit.
func (s *story) restartUnder(g graph, away time.Duration, names ...string) {
	joined := func(name string) (at cluster.Epoch) {
		s.View(func(state *placement.State) { at = state.Named(name).Joined })
		return at
	}
	before := map[string]cluster.Epoch{}
	for _, name := range names {
		if !slices.Contains(g.managers, name) && g.reachesMostManagers(name) {
			before[name] = joined(name)
		}
	}
	s.become(g)
	time.Sleep(3 * time.Second)
	for _, name := range names {
		s.must(s.Stop(name, false))
	}
	time.Sleep(away)
	for _, name := range names {
		s.must(s.Start(name))
	}
	began := time.Now()
	for name, was := range before {
		for joined(name) <= was && time.Since(began) < recovery {
			time.Sleep(100 * time.Millisecond)
		}
		if joined(name) <= was {
			s.Errorf("P4: %s has not joined; %v were restarted; links: %v", name, names, g)
		}
	}
	s.Logf("%d joined within %v", len(before), time.Since(began))
	time.Sleep(time.Until(began.Add(recovery)))
}
