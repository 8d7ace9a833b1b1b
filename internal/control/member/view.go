package member

import (
	"maps"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// View is the cluster's nodes and settings as of one epoch. It never changes,
// and nor may anything that it returns be changed.
type View struct {
	Epoch    cluster.Epoch
	Level    cluster.Level
	Settings cluster.Settings
	Revoked  cluster.Revocations
	Managers []cluster.Address
	// Reached proves Epoch. A gateway has none.
	Reached wire.Reached
	// ReceiptKey is only a gateway's.
	ReceiptKey wire.ReceiptKey
	// Restored is the last epoch before the last restore. Only a gateway has it.
	Restored cluster.Epoch

	gapEnd cluster.Epoch
	key    []byte
	nodes  []*cluster.Node // in order of ID
	// servers counts those of the nodes.
	servers int
	byID    []*cluster.Node
	byName  map[string]cluster.NodeID // views share it until a name changes hands
}

// Node returns a node's record, even a removed one, or nil if it is unknown.
func (v *View) Node(id cluster.NodeID) *cluster.Node {
	if int(id) >= len(v.byID) {
		return nil
	}
	return v.byID[id]
}

// Named returns the newest node of that name, or nil if there is none.
func (v *View) Named(name string) *cluster.Node { return v.Node(v.byName[name]) }

// Nodes returns the servers and gateways that have not been removed, in order of ID.
func (v *View) Nodes() []*cluster.Node { return v.nodes }

// Servers counts the servers among Nodes.
func (v *View) Servers() int { return v.servers }

// after returns the view that a delta leads to. It shares the records that it can with another view, which may be nil.
func (v *View) after(d *cluster.Delta, other *View) *View {
	next := *v
	next.Epoch, next.gapEnd, next.key, next.Restored = d.Epoch, d.GapEnd, d.Key, d.Restored
	next.Level = d.Level
	copy(next.ReceiptKey[:], d.ReceiptKey)
	if d.Reached != nil {
		next.Reached = wire.Reached{Epoch: d.Epoch, Signature: d.Reached}
	}
	if d.Settings != nil {
		next.Settings = *d.Settings
	}
	if d.Revoked != nil {
		next.Revoked = *d.Revoked
	}
	if len(d.Managers) > 0 {
		next.Managers = d.Managers
	}
	if d.Full {
		next.nodes, next.byID, next.byName = nil, nil, nil
	}
	if len(d.Nodes) > 0 {
		next.putNodes(d.Nodes, other)
	}
	return &next
}

// putNodes takes new records into a view that is being made. It changes nothing that the last view shares.
func (v *View) putNodes(records []cluster.Node, other *View) {
	v.byID = slices.Clone(v.byID)
	newNames := map[string]cluster.NodeID{}
	for _, n := range records {
		if short := int(n.ID) + 1 - len(v.byID); short > 0 {
			v.byID = append(v.byID, make([]*cluster.Node, short)...)
		}
		v.byID[n.ID] = other.record(n)
		if n.ID > max(v.byName[n.Name], newNames[n.Name]) {
			newNames[n.Name] = n.ID
		}
	}
	if v.byName == nil {
		v.byName = newNames
	} else if len(newNames) > 0 {
		v.byName = maps.Clone(v.byName)
		maps.Copy(v.byName, newNames)
	}
	v.nodes = slices.DeleteFunc(slices.Clone(v.byID), func(n *cluster.Node) bool { return n == nil || n.Removed })
	v.servers = 0
	for _, n := range v.nodes {
		if n.Role == cluster.Server {
			v.servers++
		}
	}
}

// Neighbours returns the servers on a server's machine, with itself.
func (v *View) Neighbours(of *cluster.Node) []*cluster.Node {
	return slices.DeleteFunc(slices.Clone(v.nodes), func(n *cluster.Node) bool { return n.Machine() != of.Machine() })
}

// copyRate divides the machine's, the rack's and the cluster's budgets evenly among their
// live servers, so that no coordination is needed to stay within them.
func (v *View) copyRate(on cluster.Machine) int64 {
	sharing := cluster.Copiers{With: on}
	for _, n := range v.nodes {
		if n.Role == cluster.Server && !n.Down {
			sharing.Add(n.Machine())
		}
	}
	return sharing.Share(v.Settings)
}

func (v *View) hasManager(name string) bool {
	return slices.ContainsFunc(v.Managers, func(a cluster.Address) bool { return a.Name == name })
}

// avoided returns the servers that a gateway must reach by a detour.
func (v *View) avoided(id cluster.NodeID) []cluster.NodeID {
	if n := v.Node(id); n != nil {
		return n.Avoid
	}
	return nil
}
