package manager

import (
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/matrix"
)

// copiers holds the servers whose latest reports show a move or a resync.
type copiers map[cluster.NodeID]copier

type copier struct {
	machine  cluster.Machine
	reported time.Duration
}

// share takes a server's report, and returns the bytes a second that it may
// copy: the machine's, the rack's and the cluster's budgets divided among the servers that
// copy now. It is zero for a server that copies nothing.
func (c copiers) share(now time.Duration, n *cluster.Node, copying bool, s cluster.Settings) int64 {
	if !copying {
		delete(c, n.ID)
		return 0
	}
	c[n.ID] = copier{n.Machine(), now}
	sharing := cluster.Copiers{With: n.Machine()}
	for id, other := range c {
		if now-other.reported > matrix.MaxAge {
			delete(c, id)
		} else {
			sharing.Add(other.machine)
		}
	}
	return sharing.Share(s)
}
