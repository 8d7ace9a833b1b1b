package route_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"causeway/internal/transport/route"
)

// In a fleet of any size, a few nodes hang off the rest by a chain of single links, which need
// not stand yet, and nobody has noticed the cuts. A node at either end must find the other within P4's 30 s.
func TestAnyPathIsFound(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 1))
		servers := []int{6, 40, 400}[seed%3]
		names := newNetwork("g1", 3, servers*3/10+1, servers, seed).names
		random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		chain := names[:2+random.IntN(4)] // its last node is one of the rest
		ends := []string{chain[0], names[len(names)-1]}
		self, target := ends[seed%2], ends[1-seed%2]

		n := newNetwork(self, 3, servers*3/10+1, servers, seed)
		n.isCut = func(a, b string) bool {
			i, j := slices.Index(chain, a), slices.Index(chain, b)
			hanging := i >= 0 && i < len(chain)-1 || j >= 0 && j < len(chain)-1
			return hanging && (i < 0 || j < 0 || i-j != 1 && j-i != 1)
		}
		path, found := n.search(target, route.Stalled, 25*time.Second)
		if !found || !n.passes(path, target) {
			t.Errorf("seed %d: among %d servers, %s did not find %s along %v", seed, servers, self, target, chain)
		}
		t.Logf("seed %d: %d servers, %d relays, %v, %d new links", seed, servers, len(path), n.now, n.dials)
	}
}

// However many nodes are sought in vain, a node's work has one bound, and it makes no new link between the living.
func TestSearchesForTheDeadAreCheap(t *testing.T) {
	n := newNetwork("g1", 3, 120, 400, 1)
	dead := n.names[len(n.names)-20:]
	n.isCut = func(a, b string) bool { return slices.Contains(dead, a) || slices.Contains(dead, b) }
	for _, target := range dead {
		if _, found := n.search(target, route.Stalled, 2*time.Second); found {
			t.Fatalf("found %s", target)
		}
	}
	seconds := int(n.now / time.Second)
	if n.probes > 50*seconds || n.queries > 250*seconds || n.dials > 0 {
		t.Errorf("%d probes, %d queries and %d new links in %v", n.probes, n.queries, n.dials, n.now)
	}
}

// A link that is out of favour has had a slow search for a while, when it is cut.
func TestASlowSearchStartsAgainWhenCallsStall(t *testing.T) {
	n := newNetwork("g1", 3, 120, 400, 1)
	s := n.router.Search(0, "s1", route.Optional)
	for now := time.Duration(0); now < 5*time.Second; now += time.Millisecond {
		s.Step(now, route.Optional)
	}
	var sent int
	for now := 5 * time.Second; now < 5*time.Second+10*time.Millisecond; now += time.Millisecond {
		probes, _ := s.Step(now, route.Stalled)
		sent += len(probes)
	}
	if sent != 14 || n.router.SearchingPaths() {
		t.Errorf("%d probes in 10 ms, want the first three waves; surveying: %v", sent, n.router.SearchingPaths())
	}
}

// An isolated node misses everybody. Its links then come back one by one, while it still looks for a node that is dead.
func TestANodeThatReturnsSetsNobodyDialling(t *testing.T) {
	for seed := range uint64(5) {
		n := newNetwork("s1", 3, 120, 400, seed)
		n.noticed = true
		var others int // new links between other nodes
		n.isCut = func(a, b string) bool {
			backAt := 8*time.Second + time.Duration(slices.Index(n.names, a)+slices.Index(n.names, b))%50*40*time.Millisecond
			return a == "s2" || b == "s2" || (a == "s1" || b == "s1") && n.now < backAt
		}
		n.search("s2", route.Stalled, 12*time.Second)
		for link := range n.dialled {
			if link[0][0] == link[1][0] && !slices.Contains(link[:], "s1") && !slices.Contains(link[:], "s2") {
				others++
			}
		}
		if others > 0 {
			t.Errorf("seed %d: %d links were dialled between other nodes", seed, others)
		}
	}
}

// The whole fleet misses a dead manager. Only those who miss the leader too have cause to ask everybody.
func TestNoRoutineSurveyWhileALeaderAnswers(t *testing.T) {
	n := newNetwork("g1", 3, 120, 400, 1)
	s := n.router.Search(0, "m1", route.Routine)
	for now := time.Duration(0); now <= 14*time.Second; now += time.Second {
		if now <= 10*time.Second {
			n.router.NoteLeader(now)
		}
		s.Step(now, route.Routine)
		if want := now >= 13*time.Second; n.router.SearchingPaths() != want {
			t.Errorf("at %v, surveying is %v", now, !want)
		}
	}
}

// When a rack dies, hundreds of nodes have calls for it until the failover.
func TestABroadcastWaitsForAFailoverWhileALeaderAnswers(t *testing.T) {
	n := newNetwork("g1", 3, 120, 400, 1)
	n.now = time.Second
	n.router.NoteLeader(n.now)
	n.isCut = func(a, b string) bool { return (a == "s1" || b == "s1") && a != "s200" && b != "s200" }
	if n.search("s1", route.Stalled, 400*time.Millisecond); n.queries > 0 {
		t.Errorf("%d nodes were asked within 400 ms", n.queries)
	}
	if _, found := n.search("s1", route.Stalled, time.Second); !found {
		t.Error("the lone link was not found within a second")
	}
}
