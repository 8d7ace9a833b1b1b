// Package placement is the state machine behind the managers' log: nodes,
// volumes, where each unit lives, the verdicts that stand and the decisions
// made. It is deterministic, and it holds the safety rules itself, so that no
// proposal, however stale or wrong, can break them.
//
// A State is not safe for concurrent use, except by readers alone. Pointers
// that it returns are read-only, and valid until the next Apply or Restore.
// Slices inside records are never changed in place, so a copied record stays good.
package placement

import (
	"iter"
	"maps"
	"slices"
	"time"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/control/owners"
)

// persistent is what a snapshot holds. The rest of State is derived from it.
type persistent struct {
	Cluster    cluster.Nonce
	Epoch      cluster.Epoch
	Generation cluster.Generation
	LastVolume cluster.VolumeID
	Settings   cluster.Settings
	Managers   []cluster.Address
	Revoked    []string
	Switches   Switches
	Totals     Totals
	Clock      clock
	Nodes      []*Node   // Nodes[i].ID == i+1
	Volumes    []*volume // sorted by ID
	Verdicts   []Standing
	Decisions  []*Decision
	Key        []byte `cbor:",omitempty"`
	// Restoring is set from BeginRestore until Rebuild, whose epoch Restored then holds.
	Restoring bool          `cbor:",omitempty"`
	Restored  cluster.Epoch `cbor:",omitempty"`
	// Processes, Skip, Gaps and Forked are explained in gap.go.
	Processes []cluster.Nonce `cbor:",omitempty"`
	Skip      cluster.Epoch   `cbor:",omitempty"`
	Gaps      []cluster.Gap   `cbor:",omitempty"`
	Forked    cluster.Epoch   `cbor:",omitempty"`
	Answers   []answer        // oldest first
	// Spent has the requests from before those, oldest first.
	Spent []cluster.Nonce `cbor:",omitempty"`

	RevokedNames []cluster.RevokedName `cbor:",omitempty"`
	owners.Clients

	Groups cluster.AccessGroups `cbor:",omitzero" json:",omitzero"`

	// Destroyed is explained in destroyed.go.
	Destroyed        []cluster.VolumeSpan     `cbor:",omitempty"`
	RestoreHistories []cluster.RestoreHistory `cbor:"Surveys,omitempty" json:"Surveys"`
	// Series and DestroyedIn are explained in restore_series.go, and Choices in format5_choices.go.
	Series      cluster.Series      `cbor:",omitempty"`
	DestroyedIn cluster.SeriesSpans `cbor:",omitempty"`
	Choices     []choice5           `cbor:",omitempty"`

	// ShardSets, from level 8, is sorted by ID.
	ShardSets []*cluster.ShardSet `cbor:",omitempty" json:",omitempty"`

	// FormerManagers, from level 9, is explained in former_managers.go.
	FormerManagers []string `cbor:",omitempty" json:",omitempty"`

	// Format is that of the last upgrade, or zero before format 5.
	Format byte `cbor:",omitempty"`
}

// State is the log's state.
type State struct {
	p persistent
	// View answers who may write.
	owners.View

	named           map[string]*Node
	volumes         map[cluster.VolumeID]*volume
	volumeNames     map[string]*volume // those that are not in the trash
	trash           []*volume          // in the order of their deletion
	index           index
	shards          shardIndex
	history         history
	decisionUnits   int
	hiccups, mounts decisionSearch
}

// New returns the state of an empty log.
func New() *State {
	s := &State{p: persistent{Settings: firstSettings()}}
	s.derive()
	return s
}

// Cluster returns the cluster's random name, or zero before Init.
func (s *State) Cluster() cluster.Nonce { return s.p.Cluster }

// Epoch returns the last epoch.
func (s *State) Epoch() cluster.Epoch { return s.p.Epoch }

// Settings returns the settings in force.
func (s *State) Settings() cluster.Settings { return s.p.Settings }

// Managers returns the managers that nodes are told of.
func (s *State) Managers() []cluster.Address { return s.p.Managers }

// Switches returns the operator's cluster-wide choices.
func (s *State) Switches() Switches { return s.p.Switches }

// Totals returns what has been copied.
func (s *State) Totals() Totals { return s.p.Totals }

// Verdicts returns the standing verdicts, oldest first.
func (s *State) Verdicts() []Standing { return s.p.Verdicts }

// Nodes returns every node in the order of their IDs, removed ones too.
func (s *State) Nodes() []*Node { return s.p.Nodes }

// Node returns a node, or nil.
func (s *State) Node(id cluster.NodeID) *Node {
	if id == 0 || int(id) > len(s.p.Nodes) {
		return nil
	}
	return s.p.Nodes[id-1]
}

// Named returns the node of that name, or nil if there is none or it was removed.
func (s *State) Named(name string) *Node { return s.named[name] }

// Name returns a node's name, or "" if there is no such node.
func (s *State) Name(id cluster.NodeID) string {
	if n := s.Node(id); n != nil {
		return n.Name
	}
	return ""
}

// Names returns the nodes' names. It is never nil.
func (s *State) Names(ids []cluster.NodeID) []string {
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = s.Name(id)
	}
	return names
}

// List words a list of nodes for a sentence.
func (s *State) List(ids []cluster.NodeID) string { return words.And(s.Names(ids)) }

// Volumes returns every volume that is not in the trash, sorted by name.
func (s *State) Volumes() []cluster.Volume {
	vs := make([]cluster.Volume, 0, len(s.volumeNames))
	for _, name := range slices.Sorted(maps.Keys(s.volumeNames)) { // a record is too large to sort
		vs = append(vs, s.volumeNames[name].Volume)
	}
	return vs
}

// Volume returns a volume, even from the trash, or nil.
func (s *State) Volume(id cluster.VolumeID) *cluster.Volume {
	if v := s.volumes[id]; v != nil {
		return &v.Volume
	}
	return nil
}

// VolumeNamed returns the volume of that name, or nil.
func (s *State) VolumeNamed(name string) *cluster.Volume {
	if v := s.volumeNames[name]; v != nil {
		return &v.Volume
	}
	return nil
}

// Unit returns a unit, or nil.
func (s *State) Unit(id cluster.UnitID) *Unit {
	if units := s.UnitsOf(id.Volume()); id.Index() < len(units) {
		return units[id.Index()]
	}
	return nil
}

// UnitsOf returns a volume's units, in order.
func (s *State) UnitsOf(id cluster.VolumeID) []*Unit {
	if v := s.volumes[id]; v != nil {
		return v.Records
	}
	return nil
}

// Group returns the units that a unit takes turns with, itself included.
func (s *State) Group(u *Unit) []*Unit {
	v := s.volumes[u.ID.Volume()]
	first, end := v.Layout().Group(u.ID.Index())
	return v.Records[first:min(end, len(v.Records))]
}

// Units yields every unit in the order of their IDs.
func (s *State) Units() iter.Seq[*Unit] {
	return func(yield func(*Unit) bool) {
		for _, v := range s.p.Volumes {
			for _, u := range v.Records {
				if !yield(u) {
					return
				}
			}
		}
	}
}

// Held returns the units of which a server keeps any copy, in the order of their IDs.
func (s *State) Held(id cluster.NodeID) []*Unit { return s.index.server(id).held.sorted() }

// EachHeld is Held in no order, which is much quicker.
func (s *State) EachHeld(id cluster.NodeID) iter.Seq[*Unit] {
	return maps.Values(s.index.server(id).held)
}

// Moves returns the units that have a Target, paused or not, in the order of their IDs.
func (s *State) Moves() []*Unit { return s.index.moves.sorted() }

// Degraded returns the units with at most one current copy, in the order of their IDs.
func (s *State) Degraded() []*Unit { return s.index.degraded.sorted() }

// EachDegraded is Degraded in no order, which is much quicker when a rack is down.
func (s *State) EachDegraded() iter.Seq[*Unit] { return maps.Values(s.index.degraded) }

// EachBehind yields the units with a stale copy, in no order.
func (s *State) EachBehind() iter.Seq[*Unit] { return maps.Values(s.index.behind) }

// EachStale yields the units whose copy on a server is stale, in no order.
func (s *State) EachStale(id cluster.NodeID) iter.Seq[*Unit] {
	return maps.Values(s.index.server(id).stale)
}

// CountStale counts those units.
func (s *State) CountStale(id cluster.NodeID) int { return len(s.index.server(id).stale) }

// Load returns what is placed on a server.
func (s *State) Load(id cluster.NodeID) Load { return s.index.server(id).Load }

// Partners returns the servers that share a unit with this one, sorted.
func (s *State) Partners(id cluster.NodeID) []cluster.NodeID {
	return slices.Sorted(maps.Keys(s.index.server(id).partners))
}

// Counts returns how many units there are of each sort.
func (s *State) Counts() Counts {
	x := &s.index
	return Counts{Volumes: len(s.volumeNames), Units: x.units, Degraded: len(x.degraded), Lost: x.lost, Behind: len(x.behind),
		Moving: len(x.moves) - x.paused, Paused: x.paused}
}

// Cooling returns how much of a unit's cooldown is left at a stamp.
func (s *State) Cooling(u *Unit, at Stamp) time.Duration {
	return s.p.Clock.left(u.Moved, at, s.p.Settings.Cooldown)
}
