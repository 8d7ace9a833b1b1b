package wire

import (
	"cmp"

	"causeway/internal/cluster"
)

// Inventory tells managers that were restored from a backup what a server's
// disk holds. They ask for it by answering its Join with Stale.
type Inventory struct {
	Join     Join
	Holdings []Holding
	// Catalog is nil if the disk has none. Holdings then lacks the units that were never written.
	Catalog *Catalog `cbor:",omitempty"`
	// Shards has those of archives.
	Shards []ShardHolding `cbor:",omitempty" json:",omitempty"`
	// Logs, from level 9, has the ends of those that the server kept as a deputy.
	Logs []LogEnd `cbor:",omitempty" json:",omitempty"`
}

// InventoryPart is a piece of a deflated Inventory, which may be too large for one call. The answer says whether it was
// taken; if not, the server starts again. The last is answered once the restore is finished, and the server then joins.
type InventoryPart struct {
	Boot   cluster.Nonce
	Offset int
	Data   []byte
	Last   bool
}

// InventoryPartSize is the most Data in a part, and MaxInventory the most in all.
const InventoryPartSize, MaxInventory = 256 << 10, 64 << 20

// Catalog is what a server's disk remembers of the log, as of Epoch.
type Catalog struct {
	Epoch    cluster.Epoch
	Settings *cluster.Settings `cbor:",omitempty"`
	Revoked  cluster.Revocations
	// Servers names all the cluster's servers.
	Servers []string `cbor:",omitempty"`
	// Volumes are those of which it holds a unit, and those that it was told of while their own servers were down.
	Volumes []Described `cbor:",omitempty"`
	// Processes and Destroyed are nil in a catalog of version 1, whose Volumes has its latest deletions instead.
	Processes []Process          `cbor:",omitempty"`
	Destroyed *cluster.Destroyed `cbor:",omitempty"`
	// Members has all the servers and gateways. It is nil in a catalog before version 3.
	Members []Member `cbor:",omitempty"`
	// Done and Vacated are nil in a catalog before version 3.
	Done    []cluster.Done `cbor:",omitempty"`
	Vacated []string       `cbor:",omitempty"`
	// DestroyedIn is nil there too.
	DestroyedIn cluster.SeriesSpans  `cbor:",omitempty"`
	Groups      cluster.AccessGroups `cbor:",omitzero" json:",omitzero"`
	// Gaps are those of the log that Epoch is of.
	Gaps []cluster.Gap `cbor:",omitempty"`
	// Upkeep is nil before level 7.
	Upkeep *cluster.Upkeep `cbor:",omitempty" json:",omitempty"`
	// Level is zero in a catalog before version 4.
	Level cluster.Level `cbor:",omitempty" json:",omitempty"`
}

// Save asks a server to save its catalog now, with an operator's request in it. It is answered once that is on disk.
type Save struct {
	// Done may be zero from level 7, if there is no request.
	Done cluster.Done
	// Volume is the request's, if it exists. The server keeps this even if it holds no part of it.
	Volume *Described `cbor:",omitempty"`
}

// Member is what an operator last decided about a server or gateway that is not removed.
type Member struct {
	_ struct{} `cbor:",toarray"`

	Name     string
	Role     cluster.Role
	Draining bool
}

// MemberOf returns what a catalog keeps of an operator's decisions about a node.
func MemberOf(n *cluster.Node) Member {
	return Member{Name: n.Name, Role: n.Role, Draining: n.Draining}
}

// Process is what the log last said of a server's running process.
type Process struct {
	_ struct{} `cbor:",toarray"`

	Server string
	Boot   cluster.Nonce
	Down   bool
}

// ProcessOf returns a server's Process.
func ProcessOf(n *cluster.Node) Process { return Process{Server: n.Name, Boot: n.Boot, Down: n.Down} }

// Described is a volume as it was at one epoch.
type Described struct {
	cluster.Description
	At   cluster.Epoch
	Gone bool `cbor:",omitempty"` // it has been deleted
}

// Standing is what the log last told a server about its copy of a unit. An
// inventory has one for each copy, so it is encoded without the fields' names.
type Standing struct {
	_ struct{} `cbor:",toarray"`

	Epoch, Accepted cluster.Epoch
	Floor           cluster.Head
	Current         bool
	Quarantined     bool `cbor:"Aside" json:"Aside"`
	Incomplete      bool
}

// Holding is a server's copy of one unit. KindHolding takes a list of units, and is answered with one for each.
type Holding struct {
	Unit cluster.UnitID
	// Head is zero for a copy that is unwritten, or was still being filled.
	Head cluster.Head
	// Since is the term in which it reached Head. Only an Inventory has it, and not that of a release without level 7.
	Since cluster.Epoch `cbor:",omitempty" json:",omitempty"`
	// Mixed, from level 7, is set if it was whole when that began. Each block is then its own or newer, and it has all the snapshots that it claims.
	Mixed bool `cbor:",omitempty" json:",omitempty"`
	// Empty is set if the copy has no chunks.
	Empty bool `cbor:",omitempty"`
	// Generation is the highest in the copy's table of writers.
	Generation cluster.Generation `cbor:",omitempty"`
	// Written is that table's. A read can raise Generation, since it brings a fence, but only a write raises this.
	Written cluster.Generation `cbor:",omitempty"`
	// Chunks counts the copy's chunks, and End is where its last stored block ends.
	Chunks, End int64 `cbor:",omitempty"`
	// Snapshot is the newest that the copy has begun or deleted.
	Snapshot cluster.SnapshotID `cbor:",omitempty"`
	// Snapshots are those that it has, if Listed is set. Only KindHolding lists them, and not on a release without level 7.
	Snapshots []cluster.SnapshotID `cbor:",omitempty" json:",omitempty"`
	Listed    bool                 `cbor:",omitempty" json:",omitempty"`
	// RolledBack is its layer table's.
	RolledBack cluster.Epoch `cbor:",omitempty" json:",omitempty"`
	// Incomplete is set unless the server knows that the unit was not, when a record last covered this copy. An Inventory lacks it.
	Incomplete bool `cbor:",omitempty"`
	// Loss is its terms': see cluster.Terms.AfterLoss. Before level 7 only an Inventory has it.
	Loss cluster.Epoch `cbor:",omitempty" json:",omitempty"`
	// Inherited is its layer table's, in an Inventory. From level 7 KindHolding has it and Inherits too, if the unit's record has no parent.
	Inherited int64 `cbor:",omitempty" json:",omitempty"`
	// Inherits is set, in an Inventory, if it leaves blocks to a parent of which the catalog does not tell.
	Inherits bool `cbor:",omitempty" json:",omitempty"`
	// TakesLog is set while the copy may gain writes from its unit's deputy. Only KindHolding has it.
	TakesLog bool `cbor:",omitempty" json:",omitempty"`
	// Terms is set only in an Inventory, for a copy with no Standing.
	Terms cluster.Terms `cbor:",omitempty" json:",omitempty"`
	// Standing is set only in an Inventory, and only if the disk has it.
	Standing *Standing `cbor:",omitempty"`
	// Kept goes with Standing.Aside.
	Kept Kept `cbor:",omitempty"`
	// InUse and LostAt are the unit's, as of Standing.Accepted. With Standing.Aside, LostAt is the copy's own.
	// Outside an Inventory, LostAt is the copy's first term. It has lost no chunks since.
	InUse  int64         `cbor:",omitempty"`
	LostAt cluster.Epoch `cbor:",omitempty"`
	// Doubts goes with Standing, and is nil for most units.
	Doubts *Doubts `cbor:",omitempty"`
}

// Doubts is what a unit's record says of copies whose servers may have been away, and so cannot say it themselves.
type Doubts struct {
	Lost bool `cbor:",omitempty"`
	// Declared has the copies that were set aside when their disks were declared lost.
	Declared []NamedQuarantinedCopy `cbor:",omitempty"`
	Awaited  []cluster.Awaited      `cbor:",omitempty"`
	// Target is that of a move that was running, and so may have ended since.
	Target string `cbor:",omitempty"`
	// Side goes with Lost.
	Side *cluster.Side `cbor:",omitempty"`
	// Copies names all the servers of a unit that has more than two. Any of them may since have gone on without the others.
	Copies []string `cbor:",omitempty"`
	// PendingReplicas names the servers that the copy was waiting for (replica/pending_replicas.go). Its record need not list them.
	PendingReplicas []string `cbor:"Nominees,omitempty" json:"Nominees"`
	// Current, from NamedCurrentLevel, names the current copies, if this copy is not one. They may have stopped before they heard that.
	Current []string `cbor:",omitempty" json:",omitempty"`
}

// NamedCurrentLevel is the lowest at which a catalog has Doubts.Current.
const NamedCurrentLevel cluster.Level = 9

// NamedQuarantinedCopy names its server, which a restore may give another ID.
type NamedQuarantinedCopy struct {
	cluster.QuarantinedCopy
	Name string
}

// DoubtsOf returns the Doubts of a record and of a copy's awaited pending replicas, or nil.
func DoubtsOf(u *cluster.Unit, name func(cluster.NodeID) string, awaited ...cluster.NodeID) *Doubts {
	var declared []NamedQuarantinedCopy
	for _, a := range u.Quarantined {
		if a.Declared || a.Shown != 0 {
			declared = append(declared, NamedQuarantinedCopy{a, name(a.Server)})
		}
	}
	target := ""
	if u.Target != 0 && !u.Paused {
		target = cmp.Or(name(u.Target), "?") // a record can come ahead of the delta that names its servers
	}
	var copies []string
	if u.CopyCount() > cluster.MinCopies {
		for _, id := range u.Copies() {
			copies = append(copies, cmp.Or(name(id), "?"))
		}
	}
	var pendingReplicas []string
	for _, id := range awaited {
		pendingReplicas = append(pendingReplicas, cmp.Or(name(id), "?"))
	}
	if !u.Lost && len(declared)+len(u.Awaited)+len(copies)+len(pendingReplicas) == 0 && target == "" {
		return nil
	}
	return &Doubts{Lost: u.Lost, Declared: declared, Awaited: u.Awaited, Target: target, Side: u.Side, Copies: copies, PendingReplicas: pendingReplicas}
}

// WithCurrent adds Current for one holder of a record. The Doubts may be nil, and stay so if there is nobody to name.
func (d *Doubts) WithCurrent(u *cluster.Unit, holder cluster.NodeID, name func(cluster.NodeID) string) *Doubts {
	if u.Current(holder) || u.Lost || u.Lacking {
		return d
	}
	d = cmp.Or(d, &Doubts{})
	for _, id := range u.Copies() {
		if u.Current(id) {
			d.Current = append(d.Current, name(id))
		}
	}
	return d
}

// Kept is why a server keeps a copy that has no part in serving its unit.
type Kept uint8

// The reasons.
const (
	KeptForOperator Kept = iota
	KeptAsSpare
	KeptAsSource
)

// KeptOn returns why a server that a unit retains keeps its copy.
func KeptOn(u *cluster.Unit, server cluster.NodeID) Kept {
	switch quarantined := u.QuarantinedOn(server); {
	case quarantined == nil:
		return KeptAsSource
	case quarantined.Spare:
		return KeptAsSpare
	}
	return KeptForOperator
}
