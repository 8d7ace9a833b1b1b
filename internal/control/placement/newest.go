package placement

import (
	"slices"

	"causeway/internal/base/fifo"
)

// New volumes are the busy ones. A server that is short of bytes, if only by one large unit, would get a copy of every small
// volume until it had caught up, and so many times its share of the requests. So no server gets much more than its share of the
// newest copies while another can take one. See journal/design/spreading-new-volumes.md.
const (
	// newestPerServer, times the servers, is how many copies count as the newest.
	newestPerServer = 16
	// newestSlack is how many times its share of those a server may have. An emptier one catches up by that much.
	newestSlack = 1.25
)

// newest has the servers of the copies that were made last, oldest first.
type newest struct {
	servers fifo.Queue[*candidate]
	most    int
}

// recallNewest begins with the last units of the last volumes.
func (a *Allocator) recallNewest() {
	a.newest.most = newestPerServer * len(a.servers)
	for _, c := range slices.Backward(a.newestInState()) {
		a.newest.add(c)
	}
}

// newestInState returns their servers, newest first.
func (a *Allocator) newestInState() (servers []*candidate) {
	for _, v := range slices.Backward(a.state.p.Volumes) {
		for _, u := range slices.Backward(v.Records) {
			if len(servers) >= a.newest.most {
				return servers
			}
			for _, id := range u.Copies() {
				if c := a.candidate(id); c != nil {
					servers = append(servers, c)
				}
			}
		}
	}
	return servers
}

func (n *newest) add(c *candidate) {
	c.newest++
	n.servers.Push(c)
}

// beginNewest comes before each batch of new units. It forgets the oldest copies, and marks the servers that have enough of the rest.
func (a *Allocator) beginNewest() {
	n := &a.newest
	if n.most == 0 {
		a.recallNewest()
	}
	for n.servers.Len() > n.most {
		n.servers.Pop().newest--
	}
	for _, c := range a.servers {
		c.sated = 0
		if c.newest >= c.quota(int(newestSlack*float64(n.most))) {
			c.sated = 1
		}
	}
}
