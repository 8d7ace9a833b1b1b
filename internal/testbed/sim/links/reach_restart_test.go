package links

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/sim"
)

// TestRestartsUnderSteadyPatterns restarts about a third of the nodes, of any role, under a pattern that stays.
func TestRestartsUnderSteadyPatterns(t *testing.T) {
	t.Parallel()
	eachPattern(t, func(s *sim.Story, random *rand.Rand, clients []*sim.SteadyClient) {
		g := s.DrawGraph(random)
		for _, c := range clients {
			if c.Conn != nil {
				c.Conn.Close()
				c.Conn = nil
			}
		}
		// A restarted manager votes only once it has heard a leader or all the others, as its disk may be old.
		// So where some are out of reach, the majority that is left must keep running.
		needed := func(manager string) bool {
			return g.ReachesMostManagers(manager) && g.CountReached(manager, g.Managers) < len(g.Managers)
		}
		restarted := slices.DeleteFunc(slices.Clone(g.Nodes), func(name string) bool {
			return random.IntN(3) > 0 || slices.Contains(g.Managers, name) && needed(name)
		})
		restartUnder(s, g, time.Duration(random.Int64N(int64(8*time.Second))), restarted...)
		releaseAbsentManagers(s, g)
		for _, c := range clients[:len(clients)-1] { // the last uses attach
			allowed := g.ReachesMostManagers(c.Gateways[0]) && g.CountReached(c.Gateways[0], currentHolders(s, c.Volume)) == 2
			if allowed && c.IsNew {
				if err := c.Round(s.Context(), 1); err != nil {
					s.Errorf("P4: %s was not served through %v: %v; links: %v", c.Volume, c.Gateways, err, g)
				}
			}
			if c.Conn != nil {
				c.Conn.Close()
			}
		}
	})
}

// releaseAbsentManagers does what status says if restarted servers wait for a manager to which they have no path.
func releaseAbsentManagers(s *sim.Story, g sim.Graph) {
	status, _ := s.Admin().Status(s.Context()) // there may be no leader
	for _, w := range status.Waits {
		if w.Command == admin.ReleaseManagersCommand && w.For != "" && !g.Reaches(w.Node, w.For) {
			_, err := s.Admin().ReleaseManagers(s.Context())
			s.Must(err)
		}
	}
}

func TestANodeJoinsThroughAnyOneNeighbour(t *testing.T) {
	t.Parallel()
	for _, pair := range [][2]string{{"g1", "s1"}, {"g1", "g2"}, {"s1", "g1"}, {"s1", "s4"}, {"g1", "a follower"}} {
		for _, away := range []time.Duration{0, 10 * time.Second} {
			t.Run(fmt.Sprint(pair, " after ", away), func(t *testing.T) {
				t.Parallel()
				sim.Simulate(t, 1, sim.Shape{Managers: 3, Racks: 3, Servers: 6, Gateways: 3}, func(t *testing.T, c *sim.Cluster) {
					s, g, neighbour := &sim.Story{T: t, Cluster: c}, c.WholeGraph(), pair[1]
					if neighbour == "a follower" { // which needs a detour to the other managers
						neighbour = g.Managers[(slices.Index(g.Managers, s.Leader())+1)%len(g.Managers)]
						g.Sever(neighbour, pair[0], "s2")
					}
					g.Sever(pair[0], neighbour)
					restartUnder(s, g, away, pair[0])
				})
			})
		}
	}
}

// restartUnder makes the graph the network, kills some nodes and starts them after a while.
// Each server and gateway among them that has a path to most managers must join within P4's limit.
func restartUnder(s *sim.Story, g sim.Graph, away time.Duration, names ...string) {
	joined := func(name string) (at cluster.Epoch) {
		s.View(func(state *placement.State) { at = state.Named(name).Joined })
		return at
	}
	before := map[string]cluster.Epoch{}
	for _, name := range names {
		if !slices.Contains(g.Managers, name) && g.ReachesMostManagers(name) {
			before[name] = joined(name)
		}
	}
	become(s, g)
	time.Sleep(3 * time.Second)
	for _, name := range names {
		s.Must(s.Stop(name, false))
	}
	time.Sleep(away)
	for _, name := range names {
		s.Must(s.Start(name))
	}
	began := time.Now()
	for name, was := range before {
		for joined(name) <= was && time.Since(began) < sim.Recovery {
			time.Sleep(100 * time.Millisecond)
		}
		if joined(name) <= was {
			s.Errorf("P4: %s has not joined; %v were restarted; links: %v", name, names, g)
		}
	}
	s.Logf("%d joined within %v", len(before), time.Since(began))
	time.Sleep(time.Until(began.Add(sim.Recovery)))
}
