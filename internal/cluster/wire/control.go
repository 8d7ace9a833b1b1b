package wire

import (
	"time"

	"causeway/internal/cluster"
)

// No message names its sender: the link's certificate does.

// Join announces a newly started server or gateway. It is idempotent by Boot.
type Join struct {
	Addr, Rack string
	Boot       cluster.Nonce
	// Portal is as in cluster.Node.
	Portal string `cbor:",omitempty" json:",omitempty"`
	// Release is what the process runs.
	Release cluster.Release `cbor:",omitzero"`
	// Trial only asks whether Release would be taken, and changes nothing.
	Trial bool `cbor:",omitempty"`
	// Earlier lists the starts that a server's disk remembers. If the last one
	// that the log knows is not among them, the disk is old or empty.
	Earlier []cluster.Nonce
	// Replaces is the Joined epoch of the node's last process, as a Joined has
	// told this one. So a Join that outlives its process cannot replace a later one.
	Replaces cluster.Epoch `cbor:",omitempty"`
	// Directory stood for a server's machine and its directory there. Only logs before format 5 have it.
	Directory uint64 `cbor:"Folder,omitempty" json:"Folder"`
	// Stopped is the last start whose end the disk recorded.
	Stopped cluster.Nonce `cbor:",omitempty"`
	// MachineName is as in cluster.Address.
	MachineName string `cbor:",omitempty" json:",omitempty"`
	// Kernel is the same for all the servers that one running kernel has, or zero.
	Kernel uint64 `cbor:"Machine,omitempty"`
	// System is the same for all the boots of one installed system, and for its careless clones, or zero.
	System uint64 `cbor:",omitempty"`
	// Unfit means that a server's file system cannot keep a store's promises.
	Unfit bool `cbor:",omitempty"`
	// Cluster is the cluster that the disk belongs to, or zero.
	Cluster  cluster.Nonce
	Capacity int64
	// Seen is the highest epoch in any head on a server's disk. A log that has
	// not reached it has lost its end.
	Seen cluster.Epoch
	// Reached and Record, as in Watch, are from the server's catalog.
	Reached Reached `cbor:",omitzero"`
	Record  *Signed `cbor:",omitempty"`
	// Written has that epoch for each unit. It exposes such a log even after it has passed Seen again.
	Written map[cluster.UnitID]cluster.Epoch `cbor:",omitempty"`
	// Damaged is as in Status.
	Damaged bool `cbor:",omitempty"`
	// Incomplete lists the units in Written that the disk does not know to have been complete.
	Incomplete []cluster.UnitID `cbor:",omitempty"`
	// Behind takes the place of Seen for the copies that have not followed their units so far.
	Behind map[cluster.UnitID]cluster.Epoch `cbor:",omitempty"`
}

// Site is where a server runs, as far as its rack is concerned.
type Site struct {
	cluster.Address
	// Kernel and System are as in Join.
	Kernel uint64 `cbor:"Machine,omitempty"`
	System uint64 `cbor:",omitempty"`
}

// Joined answers Join.
type Joined struct {
	Cluster cluster.Nonce
	ID      cluster.NodeID
	Epoch   cluster.Epoch
	// Replace, if set, means that nothing was done: ask again with it as Replaces.
	Replace cluster.Epoch `cbor:",omitempty"`
	// FloorsAwaited means that a manager did not give its floors first. The server must ask for them with KindFloors.
	FloorsAwaited bool `cbor:",omitempty"`
	// Refusal says why the node may not join, if so.
	Refusal string
}

// Report is a node's whole row or column of the matrix. A manager keeps only the newest.
type Report struct {
	Joined cluster.Epoch
	Seq    uint64
	// Applied is the epoch of the last delta that the node acts on.
	Applied cluster.Epoch
	// Cells has the direct links to the other side, and to a server's partners.
	Cells cluster.Cells
	// Losses has what was lost on the way to some of the nodes whose links are impaired.
	Losses map[cluster.NodeID]cluster.PacketLoss `cbor:",omitempty"`
	// Lead is how long a link must be in trouble before Cells shows it. The managers count that towards its window.
	Lead time.Duration `cbor:",omitempty"`
	// NoRoute lists the nodes that not even a detour reaches.
	NoRoute []cluster.NodeID
	// CutManagers lists the managers to which the direct link is cut. No verdict rests on it.
	CutManagers []string `cbor:",omitempty"`
	// UntriedManagers lists those whose link it has yet to judge.
	UntriedManagers []string `cbor:",omitempty"`
	// Late lists nodes whose machines answer while their processes do not. It counts against
	// one only if it has also stopped reporting, since it shows nothing about a link.
	Late   []cluster.NodeID `cbor:",omitempty"`
	Status Status
	// SmallOnly is set while the node has lost half of its direct links to the other side, and a large call does not reach one of those nodes by any way.
	SmallOnly bool `cbor:",omitempty"`
	// Expires is the Unix time at which the node's credential does, or zero.
	Expires int64 `cbor:",omitempty"`
	// Credential is the one that the report came with. The manager fills it in.
	Credential cluster.Credential `cbor:"-"`
}

// Padded is a call or an answer that outgrows a jumbo frame.
type Padded struct{ Padding []byte }

// NewPadded returns one.
func NewPadded() Padded { return Padded{make([]byte, 9<<10)} }

// Status is what a server or gateway says of itself.
type Status struct {
	Used, Capacity int64
	Full           bool
	DiskFailed     bool
	Copies         []CopyProgress
	Waits          []Wait
	Missing        []Shortfall `cbor:",omitempty"`
	Clients        int
	Reachability   ReachabilityReport `cbor:"Survey,omitempty" json:"Survey"`
	// Traffic is what a gateway's clients get.
	Traffic Traffic `cbor:",omitzero"`
	// Stalls has, from level 7, the copies that it has long tried to fill in vain.
	Stalls []CopyStall `cbor:",omitempty"`
	// Copied counts the bytes that a server's process has sent for moves and resyncs.
	Copied int64 `cbor:",omitempty"`
	// Shards is nil unless a server has some.
	Shards *ShardReport `cbor:",omitempty"`
	// Margin is how far below Capacity a server becomes Full.
	Margin int64 `cbor:",omitempty"`
	// Damaged is set while the directory keeps the files of a store that would not open.
	Damaged bool `cbor:",omitempty"`
	// Kept is set while it keeps blocks that a resync has overwritten with unreadable ones.
	Kept bool `cbor:",omitempty"`
	// Bare is set while a working disk has no copy, not even one that waits to be deleted.
	Bare bool `cbor:",omitempty"`
	// DiskHung is set while the disk has work, and has finished none for seconds.
	DiskHung bool `cbor:",omitempty"`
	// Unfit names a file system that cannot keep a store's promises, if the server's is one.
	Unfit string `cbor:",omitempty"`
	// Slow is set from a server's finding that it is slow, until it has passed a burst of work.
	Slow *Slowness `cbor:",omitempty"`
	// Unanswered lists the gateways that have yet to give the server their receipts, while it has Waits.
	Unanswered []cluster.NodeID `cbor:",omitempty"`
	// AwaitedManagers does the same for the managers and their floors.
	AwaitedManagers []string `cbor:",omitempty"`
	// Floors lists the server's units whose acknowledged writes the log may not know of.
	Floors []Floor `cbor:",omitempty"`
	// Lost has the heads of its copies of lost units, and from level 9 of those whose only copy lacks writes or has left a spare, so that an operator can be offered the newest.
	Lost []Floor `cbor:",omitempty"`
	// LogsTaken, from level 9, lists in order the units whose copies here can take no more from their deputies' logs, and cannot take over.
	LogsTaken []cluster.UnitID `cbor:",omitempty"`
	// Awaited has the servers that its copies wait for. It is not sent: the report has the routes to them, as to partners.
	Awaited []cluster.NodeID `cbor:"-" json:"-"`
	// From level 9, HasLogs is set while it keeps any deputy's log, live or closed, and LogsCramped while it has little room for more.
	HasLogs, LogsCramped bool `cbor:",omitempty"`
	// Generation is the highest that a server's units have known.
	Generation cluster.Generation `cbor:",omitempty"`
}

// Spare returns how many bytes a server has below a share of its capacity, and before it refuses moves.
func (s *Status) Spare(fullPercent int) int64 {
	if s.Full {
		return 0
	}
	return min(s.Capacity/100*int64(fullPercent), s.Capacity-s.Margin) - s.Used
}

// Shortfall is a copy that is missing blocks.
type Shortfall struct {
	Unit  cluster.UnitID
	Bytes int64
}

// CopyProgress describes a running move or resync.
type CopyProgress struct {
	Unit       cluster.UnitID
	To         cluster.NodeID
	Joined     cluster.Epoch // of the process there
	Move       bool
	Sent, Left int64 // bytes; Left counts each chunk as full
	// PerChunk is the mean bytes of the chunks that this session has sent, or zero.
	PerChunk int64 `cbor:",omitempty"`
	// Compared is set once every difference has been found, so that Left is all there is.
	Compared bool `cbor:",omitempty"`
	// FromLog, from level 9, means that the copy takes its deputy's log. Each change then counts as a chunk.
	FromLog bool `cbor:",omitempty"`
	// Stopped means that the last attempt has failed, and that this is what it left.
	Stopped bool `cbor:",omitempty"`
}

// Wait names a current copy that may not serve yet.
type Wait struct {
	Unit cluster.UnitID
	// For is the partner that it must first compare itself with. Zero means that it is the only
	// copy, and the floor or a gateway's receipt shows writes that it lacks.
	// The server's own ID means that it waits only for Status.Unanswered and Status.AwaitedManagers.
	For cluster.NodeID
	// PendingReplica means that For is no current copy, but may have been counted in a lost end of the log.
	PendingReplica bool `cbor:"Nominee,omitempty" json:"Nominee"`
}

// ChangeKind is what a server asks of the log.
type ChangeKind uint8

// The changes. Each is a compare-and-swap on the unit's epoch.
const (
	// Degrade makes the asker, a current copy, the primary and the only
	// current copy, with the claim's Head as the unit's Floor. If Partner is the unit's deputy, it dismisses that.
	// From the copy for which a deputy was named, it is a relief.
	Degrade ChangeKind = iota + 1
	// Rejoin, from the primary, makes the stale secondary current.
	Rejoin
	// FinishMove, from the primary, makes Target current in place of Leaving.
	FinishMove
	// Renew, from the primary, takes a new epoch, so that a Rejoin or FinishMove
	// still on its way can no longer commit. It raises Floor to the claim's Head.
	// With the cause Differs it sets Lacking, and otherwise clears it.
	Renew
	// Advance is only in logs of formats 1 and 2, where it raised Floor to the claim's Head.
	Advance
	// ReleaseSource, from the primary, takes Partner out of the unit's Sources.
	ReleaseSource
	// Quarantine, from a server with a copy that the record neither names nor lets it delete, keeps that copy. It names no epoch.
	// With a Head it keeps any copy that is not current, since that may have writes which its unit lacks.
	Quarantine
	// ShowHead, from a quarantined copy as Declared, records its Head and Since in the unit's record.
	ShowHead
)

// Cause is why a server asks to Degrade.
type Cause uint8

// The causes.
const (
	// Unreachable: the partner is silent by every route, or the log has it down.
	Unreachable Cause = iota + 1
	// Stalled: the partner has made no progress for StallAfter, for any reason.
	Stalled
	// Differs: the copies compared themselves, and the asker's is the one to keep.
	Differs
	// Slow: the partner has found itself far slower than its own partners, or has the verdict.
	Slow
	// NoRoom: the asker has no space for a write that the partner has ordered.
	NoRoom
)

// Change asks the log to change some units that the asker shares with Partner.
type Change struct {
	Joined  cluster.Epoch
	Kind    ChangeKind
	Cause   Cause
	Partner cluster.NodeID
	Claims  []Claim
	// Silence goes with MissedPing, from cluster.SilenceLevel. The asker has then just heard from the deputy that it names. The log never has it.
	Silence Silence `cbor:",omitzero" json:",omitzero"`
}

// Claim is one unit of a Change.
type Claim struct {
	Unit cluster.UnitID
	// Epoch, with Quarantine and KindNeedless, is that of the last record that covered the copy.
	Epoch cluster.Epoch
	Head  cluster.Head
	// Since, with ShowHead and KindNeedless, is the term in which the copy reached Head.
	Since cluster.Epoch `cbor:",omitempty"`
	Bytes int64         // copied for this Rejoin or FinishMove
	// Lacks, with Rejoin or FinishMove, means that the new copy may be missing blocks. With Quarantine, the copy may be incomplete.
	Lacks bool `cbor:",omitempty"`
	// The rest go with a Degrade, from level 8. Deputy is the server to name if one current copy is left.
	Deputy cluster.NodeID `cbor:",omitempty" json:",omitempty"`
	// Patient, from level 9, is set if no client waits, or none has waited long. The leader then leaves the claim out rather than its Deputy. The log never has it.
	Patient bool `cbor:",omitempty" json:",omitempty"`
	// Defer, from level 9, asks that the drop be granted, and take effect only once the asker uses it.
	Defer bool `cbor:",omitempty" json:",omitempty"`
	// Fence, with a relief, is the newest that the asker knows of the volume. Unrelieved, with a dismissal, is as in LogOpened.
	Fence      cluster.Generation `cbor:",omitempty" json:",omitempty"`
	Unrelieved cluster.Epoch      `cbor:",omitempty" json:",omitempty"`
}

// Changed answers Change with the committed records of the claimed units,
// whether or not the change was granted.
type Changed struct {
	Units []cluster.Unit
	// GapEnd and Signatures are as in a cluster.Delta.
	GapEnd     cluster.Epoch `cbor:"Leap,omitempty"`
	Signatures [][]byte      `cbor:",omitempty"`
	// Lent has the records that follow the deferred drops which the asker holds. Units leaves those units out.
	Lent           []cluster.Unit `cbor:",omitempty" json:",omitempty"`
	LentSignatures [][]byte       `cbor:",omitempty" json:",omitempty"`
}
