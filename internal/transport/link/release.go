package link

import (
	"context"
	"errors"
	"fmt"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

var errVersion = errors.New("the two releases cannot work together: upgrade one release at a time, as the changelog says")

// Release returns what this process runs.
func (n *Node) Release() cluster.Release { return n.release }

// CallersLevel returns the newest level that the caller understands. An attach's may be below the cluster's.
func (r *Request) CallersLevel() cluster.Level { return r.conn.release.Newest }

// releaseFor returns the levels that this process offers to a peer of a role.
func (n *Node) releaseFor(peer cluster.Role) cluster.Release {
	r := n.release
	if !isNode(peer) {
		r.Oldest = min(r.Oldest, cluster.OldestAttachLevel)
	}
	return r
}

// checkRelease takes the end of the other process's greeting.
func (c *conn) checkRelease(encoded string) error {
	if wire.Unmarshal([]byte(encoded), &c.release) != nil {
		return errProtocol
	}
	if own := c.node.releaseFor(c.remote.Role); !own.Meets(c.release) {
		return fmt.Errorf("%s runs %v, and this process %v: %w", c.remote.Name, c.release, own, errVersion)
	}
	return nil
}

// Workstations returns the releases of the workstations that are connected. Several may have one name.
func (n *Node) Workstations() map[cluster.Release][]string {
	names := map[cluster.Release][]string{}
	for _, c := range n.connsWhere(func(c *conn) bool { return c.workstation != nil }) {
		names[c.release] = append(names[c.release], c.remote.Name)
	}
	return names
}

// AnswerRunning has the node answer wire.KindRunning.
func (n *Node) AnswerRunning() {
	Answer(n, wire.KindRunning, func(context.Context, cluster.Identity, struct{}) (wire.Running, wire.Code) {
		return wire.Running{Release: n.release, Workstations: n.Workstations()}, wire.OK
	})
}
