package route_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/transport/route"
)

// hopTrip is the round trip over one link.
const hopTrip = 500 * time.Microsecond

// network runs one node's Router on a model of the links. Links stand between
// nodes of different roles and between buddies, and any other once it has been dialled.
type network struct {
	self   string
	names  []string
	fleet  *route.Fleet
	router *route.Router

	isCut   func(a, b string) bool
	noticed bool // the nodes know which of their links are cut
	dialled map[[2]string]bool

	now    time.Duration
	events []event
	log    func(format string, args ...any)

	probes, queries, dials int
}

type event struct {
	at time.Duration
	do func()
}

func newNetwork(self string, managers, gateways, servers int, seed uint64) *network {
	n := &network{self: self, dialled: map[[2]string]bool{}, isCut: func(_, _ string) bool { return false }, log: func(string, ...any) {}}
	var nodes []cluster.Address
	add := func(role cluster.Role, prefix string, count int) {
		for i := range count {
			name := fmt.Sprint(prefix, i+1)
			nodes, n.names = append(nodes, cluster.Address{Identity: cluster.Identity{Name: name, Role: role}}), append(n.names, name)
		}
	}
	add(cluster.Manager, "m", managers)
	add(cluster.Gateway, "g", gateways)
	add(cluster.Server, "s", servers)
	n.fleet = route.NewFleet(nodes)
	n.router = route.New(nodes[slices.Index(n.names, self)].Identity, n.link, rand.New(rand.NewPCG(seed, 0)))
	n.router.SetFleet(n.fleet)
	return n
}

func pair(a, b string) [2]string { return [2]string{min(a, b), max(a, b)} }

func (n *network) stands(a, b string) bool {
	return a != b && (a[0] != b[0] || n.dialled[pair(a, b)] || slices.Contains(n.fleet.Buddies(a), b))
}

func (n *network) link(name string) route.Link {
	switch {
	case !n.stands(n.self, name):
		return route.Absent
	case n.noticed && n.isCut(n.self, name):
		return route.Doubtful
	}
	return route.Good
}

// passes reports whether a frame gets along a path and back.
func (n *network) passes(path route.Path, to string) bool {
	from := n.self
	for _, next := range append(slices.Clone(path), to) {
		if !n.stands(from, next) || n.isCut(from, next) {
			return false
		}
		from = next
	}
	return true
}

func (n *network) after(d time.Duration, do func()) {
	at, _ := slices.BinarySearchFunc(n.events, n.now+d+1, func(e event, at time.Duration) int { return cmp.Compare(e.at, at) })
	n.events = slices.Insert(n.events, at, event{n.now + d, do})
}

// search runs until the first echo, or the limit. It looks at the search on a tick, as a link does.
func (n *network) search(target string, need route.Need, limit time.Duration) (path route.Path, found bool) {
	const tick = 5 * time.Millisecond
	s, end := n.router.Search(n.now, target, need), n.now+limit
	var step func()
	step = func() {
		probes, _ := s.Step(n.now, need)
		var paths []string
		var bare int
		for _, p := range probes {
			passes, last := n.passes(p.Path, target), p.Path[len(p.Path)-1]
			couldDial := !passes && n.passes(p.Path[:len(p.Path)-1], last) && !n.isCut(last, target)
			if p.Kind == route.Dialling && couldDial {
				n.dials++
				n.dialled[pair(last, target)] = true
			}
			if p.Kind == route.Bare { // it costs about as much as a query, and counts as one
				n.queries++
				bare++
			} else {
				n.probes++
				paths = append(paths, strings.Join(p.Path, "-"))
			}
			if passes || p.Kind == route.Bare && couldDial {
				n.after(time.Duration(len(p.Path)+1)*hopTrip, func() {
					echo, ours := n.router.Echoed(n.now, p.ID)
					if ours && !found && !echo.Bare {
						path, found = echo.Path, true
						s.Won()
					}
				})
			}
		}
		if len(paths) > 0 {
			n.log("probe %s", strings.Join(paths, " "))
		}
		if bare > 0 {
			n.log("broadcast %d", bare)
		}
		n.pathSearch()
		n.after(tick, step)
	}
	for step(); !found && n.events[0].at <= end; {
		next := n.events[0]
		n.now, n.events = next.at, n.events[1:]
		next.do()
	}
	s.End()
	n.events = nil
	return path, found
}

func (n *network) pathSearch() {
	queries, _ := n.router.Queries(n.now)
	for _, q := range queries {
		n.queries++
		if q.To != n.self && !n.passes(q.Path, q.To) {
			continue
		}
		links := n.answer(q)
		n.after(time.Duration(len(q.Path)+1)*hopTrip, func() {
			n.router.Answered(q.To, q.Path, q.Sound, links)
			n.pathSearch()
		})
	}
}

// answer lists a node's links as they were before it tested the missing ones.
func (n *network) answer(q route.Query) (links []string) {
	for _, other := range n.names {
		tested := n.noticed || n.dialled[pair(q.To, other)]
		if n.stands(q.To, other) && (!tested || !n.isCut(q.To, other)) {
			links = append(links, other)
		}
	}
	for _, other := range q.Missing {
		if other != q.To && !n.stands(q.To, other) && !n.isCut(q.To, other) {
			n.dials++
		}
		n.dialled[pair(q.To, other)] = true
	}
	return links
}
