package link

import (
	"math/rand/v2"
	"slices"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/route"
)

// nameList is a query's body or an answer's, in CBOR. Nothing vouches for
// either, and nothing rests on them: they suggest paths, which a probe then tests.
type nameList struct {
	Names []string
	Sound bool // as in route.Query
	// At is on the clock of the process Asker: when the query left, and in an answer that time and its sender's QueueAllowance.
	// A node that is searching may ping none of its neighbours, and so get no pongs.
	At    time.Duration `cbor:",omitempty"`
	Asker uint64        `cbor:",omitempty"`
}

// runPathSearch sends the router's queries.
func (n *hub) runPathSearch() {
	timer := time.NewTimer(never)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
		case <-n.router.pathSearch:
		case <-n.ctx.Done():
			return
		}
		var queries []route.Query
		n.routing(func(r *route.Router, now time.Duration) {
			var next time.Duration
			queries, next = r.Queries(now)
			if r.SearchingPaths() {
				timer.Reset(next)
			}
		})
		n.outbox.cork()
		for _, q := range queries {
			if q.To == n.self.Name {
				n.learnLinks(q.To, nil, n.listLinks(nameList{Names: q.Missing, Sound: q.Sound}))
			} else {
				n.sendQuery(q.To, q.Path, encodeNames(nameList{Names: n.fewDown(q.Missing), Sound: q.Sound, At: n.now(), Asker: n.clockID}))
			}
		}
		n.outbox.uncork()
	}
}

// maxDown is how many nodes that the log has down a query may list as missing.
const maxDown = 2

// fewDown keeps only a random few of the nodes that are down, or a lost rack would have the whole fleet
// dialling it. One that lives dials all the others itself, when its own path search finds them missing.
func (n *hub) fewDown(missing []string) (names []string) {
	var down int
	for _, i := range rand.Perm(len(missing)) {
		if p := n.knownTrunk(missing[i], Main); p != nil && p.isDown() {
			down++
			if down > maxDown {
				continue
			}
		}
		names = append(names, missing[i])
	}
	return names
}

// isDown reports whether the log has the peer down, and would say so if it were back.
func (p *trunk) isDown() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.down && p.node.trustsDown()
}

// HeardLeader says that a leader has just answered. It looks for the nodes that are down, so for
// a few seconds this node need not. Without one, a search spends as much on such a node as on any other.
func (n *hub) HeardLeader() { n.routing((*route.Router).NoteLeader) }

func (n *hub) trustsDown() (yes bool) {
	n.routing(func(r *route.Router, now time.Duration) { yes = r.Led(now) })
	return yes
}

// queried answers another node's path search.
func (n *hub) queried(_ string, body []byte) (answer []byte) {
	return encodeNames(n.listLinks(decodeNames(body)))
}

// pathSearched takes an answer to our own.
func (n *hub) pathSearched(from string, relays []string, answer []byte) {
	links, now := decodeNames(answer), n.now()
	if links.Asker == n.clockID { // and not an earlier process of this name
		n.allowance.extend(now, links.At-now)
	}
	n.learnLinks(from, relays, links)
}

func (n *hub) learnLinks(from string, path route.Path, links nameList) {
	var targets []string
	n.routing(func(r *route.Router, _ time.Duration) { targets = r.Answered(from, path, links.Sound, links.Names) })
	for _, name := range targets {
		for _, lane := range []Lane{Main, Bulk} {
			if p := n.knownTrunk(name, lane); p != nil {
				p.update(func() {})
			}
		}
	}
	wait.Signal(n.router.pathSearch)
}

func (n *hub) testLinks(asked nameList) {
	for _, name := range asked.Names {
		to, known := n.lookUp(name)
		switch {
		case !known || !isNode(to.Role) || name == n.self.Name:
		case asked.Sound:
			p := n.trunkTo(name, Main)
			p.update(p.testSound)
		default:
			n.Knock(name)
		}
	}
}

// listLinks starts the tests that a query asks for, and returns the links that work as far as is known.
func (n *hub) listLinks(asked nameList) nameList {
	links := nameList{Sound: asked.Sound, At: asked.At + n.QueueAllowance(), Asker: asked.Asker}
	for _, p := range n.peersWhere(func(string) bool { return true }) {
		if p.lane == Main && p.standing() != nil && (p.Cell() != cluster.Cut || p.answersInbound()) && (!asked.Sound || p.sound()) {
			links.Names = append(links.Names, p.name)
		}
	}
	n.testLinks(asked)
	return links
}

// maxNames is the most bytes in a query or an answer.
const maxNames = 60 << 10

// encodeNames leaves out a random part of a list that is too long. A later pass has another part.
func encodeNames(list nameList) []byte {
	encoded := wire.Marshal(list)
	for len(encoded) > maxNames {
		list.Names = slices.DeleteFunc(slices.Clone(list.Names), func(string) bool { return rand.N(4) == 0 })
		encoded = wire.Marshal(list)
	}
	return encoded
}

// decodeNames takes a malformed list as empty.
func decodeNames(encoded []byte) (list nameList) {
	if wire.Unmarshal(encoded, &list) != nil {
		return nameList{}
	}
	return list
}
