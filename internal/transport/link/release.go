package link

import (
	"context"
	"errors"
	"fmt"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/seal"
)

var errVersion = errors.New("the two releases cannot work together: upgrade one release at a time, as the changelog says")

// Release returns what this process runs.
func (n *hub) Release() cluster.Release { return n.release }

// CallersLevel returns the newest level that the caller understands. An attach's may be below the cluster's.
func (r *Request) CallersLevel() cluster.Level { return r.conn.release.Newest }

// releaseFor returns the levels that this process offers to a peer of a role.
func (n *hub) releaseFor(peer cluster.Role) cluster.Release {
	r := n.release
	if !isNode(peer) {
		r.Oldest = min(r.Oldest, cluster.OldestAttachLevel)
	}
	return r
}

// introduction is the end of a greeting.
type introduction struct {
	cluster.Release
	// Bays is as in Config.
	Bays bool `cbor:",omitempty"`
	// Suite is the best in which the process can open a body. A release that has only GCM ignores this.
	Suite seal.Suite `cbor:",omitempty"`
}

// suitesLevel is that of the first release with more than one.
const suitesLevel cluster.Level = 9

func (n *hub) bestSuite() seal.Suite {
	if n.release.Newest < suitesLevel {
		return seal.GCM
	}
	return seal.BestSuite()
}

// checkRelease takes the other process's introduction.
func (c *conn) checkRelease(encoded string) (other introduction, _ error) {
	if wire.Unmarshal([]byte(encoded), &other) != nil {
		return other, errProtocol
	}
	if c.release = other.Release; !other.Bays {
		c.bays.Store(noBays)
	}
	if own := c.node.releaseFor(c.remote.Role); !own.Meets(c.release) {
		return other, fmt.Errorf("%s runs %v, and this process %v: %w", c.remote.Name, c.release, own, errVersion)
	}
	return other, nil
}

// Workstations returns the releases of the workstations that are connected. Several may have one name.
func (n *hub) Workstations() map[cluster.Release][]string {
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
