package wire

import (
	"time"

	"causeway/internal/cluster"
)

// FailoverHint tells a secondary that requests are waiting on its units' primaries.
// It is only a hint to look: the secondary and the managers judge.
type FailoverHint struct {
	// Silent units' primaries do not answer the gateway.
	Silent []cluster.UnitID
	// Hedged is those of them with two current copies for which only reads wait, and a hedge may yet serve those. It is from level 8.
	Hedged []cluster.UnitID `cbor:",omitempty"`
	// Stalled units' primaries answer, but have served nothing for StallAfter.
	Stalled []cluster.UnitID
	// Late units can do without a copy, and have a write that has taken far longer than most. Their primaries are told too.
	Late []cluster.UnitID `cbor:",omitempty"`
	// Doubted, from level 9, is a server that has just fallen silent, and that shares busy units with the receiver.
	Doubted cluster.NodeID `cbor:",omitempty"`
}

// Stuck is a primary's word that its own disk has kept a change waiting For so long. With zero, it only asks a secondary to keep its tail.
type Stuck struct {
	Session Session
	For     time.Duration
}

// HintHold is the longest that a server keeps a FailoverHint waiting.
const HintHold = 150 * time.Millisecond

// TakenOver answers a FailoverHint as soon as the server leads any of its units. So the gateway needs no delta to go on.
type TakenOver struct {
	Records []*Signed
	// Used lists the units whose Lent records the server has used. Others share their signatures, and may yet be waived.
	Used []cluster.UnitID `cbor:",omitempty"`
}

// Seen asks a gateway for the highest Receipt that it has for each unit.
// The answer is a map[cluster.UnitID]Receipt.
type Seen struct {
	Units []cluster.UnitID
}

// Polled answers a Seen that is sent as KindPoll.
type Polled struct {
	Receipts Receipts
	// NewestGateway is the epoch in which a gateway last joined, as far as this one knows.
	NewestGateway cluster.Epoch
}

// Attach is a workstation's call to a gateway about a volume. With none of LookUp, Register, Own, Leave and
// Answer, it is a heartbeat. A gateway refuses one only on the leader's word, and otherwise says Busy.
type Attach struct {
	// Cluster is zero until the attach has started. A gateway of another cluster says Busy, and only its own Cluster.
	Cluster cluster.Nonce
	// Volume is the name to look up. The code is NotFound if Register, Own or Leave is for another volume than has it.
	Volume string
	// LookUp asks for an answer that the leader has confirmed.
	LookUp bool `cbor:",omitempty"`
	// Snapshot may go with LookUp. The code is NotFound unless the volume has one of that name.
	Snapshot string `cbor:",omitempty"`
	// Revoked is the Extent of the revocations that the attach has. OnlyRevoked asks for nothing but newer ones.
	Revoked     uint64 `cbor:",omitempty"`
	OnlyRevoked bool   `cbor:",omitempty"`
	// Listed are the names of the gateways in a cluster file that does not name its cluster.
	Listed []string `cbor:",omitempty"`
	// Process names this start of the attach, and Stopping is set in its last call.
	Process  cluster.Nonce
	Stopping bool `cbor:",omitempty"`
	// Place names its host and the address that it serves, or is zero. A later process there has taken over from an earlier one.
	Place cluster.Nonce `cbor:",omitempty"`
	// Opening says whether one of its clients has the volume open.
	Opening Opening `cbor:",omitempty"`
	// Home asks the gateway to list the attach among its Activities. One at a time is asked.
	Home bool `cbor:",omitempty"`
	// Idle means that none of its clients has a writable export.
	Idle bool `cbor:",omitempty"`
	// The gateway passes these on to the leader. For Register it also settles the earlier writers.
	Register *Register `cbor:",omitempty"`
	Own      *Own      `cbor:",omitempty"`
	Leave    *Leave    `cbor:",omitempty"`
	Answer   *Question `cbor:",omitempty"`
	// List is a registration with Lists set. It has a field of its own so that a gateway of an earlier release ignores it.
	List *Register `cbor:",omitempty"`
	// Siblings asks whether any of those has LifeSign.Leftovers. A gateway ignores it before level 7.
	Siblings []Sibling `cbor:",omitempty"`
	// Patient makes a gateway that hears no leader wait for one, and not say Busy at once.
	Patient bool `cbor:",omitempty"`
	// Receipts are for the gateway to keep, as if it had been given them itself.
	Receipts map[cluster.UnitID]Receipt `cbor:",omitempty"`
	// Stuck is for the gateway to add to its ReachabilityReport.
	Stuck []cluster.UnitID `cbor:",omitempty"`
	// Served is for the gateway to count. A call that has it asks nothing about the volume.
	Served *Served `cbor:",omitempty"`
}

// ForLeader reports whether the call's answer must come from the leader.
func (q *Attach) ForLeader() bool {
	return q.LookUp || q.Register != nil || q.Own != nil || q.Leave != nil || q.List != nil
}

// Attached answers Attach. Whatever the code, Volume.ID is the volume that had the name in Epoch, or zero.
// Only a caller that may read the volume gets the rest of its record, and none gets its access lists.
type Attached struct {
	Cluster  cluster.Nonce
	Epoch    cluster.Epoch
	Joined   cluster.Epoch // names the gateway's process
	Volume   cluster.Volume
	ReadOnly bool
	// Snapshot and Earlier are as in LookedUp.
	Snapshot cluster.Snapshot   `cbor:",omitzero"`
	Earlier  []cluster.Snapshot `cbor:",omitempty"`
	// Restored is the last epoch before the last restore that the gateway knows of.
	Restored cluster.Epoch `cbor:",omitempty"`
	// Ended is the volume's, as in cluster.Delta.
	Ended cluster.Generation `cbor:",omitempty"`
	// Caller is how the gateway sees the attach, and what it gives the log with a Register or an Own.
	Caller cluster.Caller `cbor:",omitzero"`
	// Strangers are those of the call's Listed that this cluster has never had.
	Strangers []string `cbor:",omitempty"`
	// HearsLeader is false at a gateway that may have missed revocations, such as its own.
	HearsLeader bool `cbor:",omitempty"`
	// ReadsNameWriters lets an owner's reads name its generation. It is set from level 8.
	ReadsNameWriters bool `cbor:",omitempty"`
	// ListsProcesses offers ListProcesses. It is set from level 9.
	ListsProcesses bool `cbor:",omitempty"`
	// Slow is set while the gateway has that verdict, and some other is in good standing.
	Slow bool `cbor:",omitempty"`
	// Busy is set while the gateway is short of processors. It is set from level 9.
	Busy bool `cbor:",omitempty"`
	// Lossy is set while most of its links to the servers lose packets. Sound is set while few do, and it is in good standing.
	Lossy bool `cbor:",omitempty"`
	Sound bool `cbor:",omitempty"`
	// Revoked is nil unless the gateway knows of more than the attach does.
	Revoked *cluster.Revocations `cbor:",omitempty"`
	// Deadline and StallAfter are the cluster's settings.
	Deadline, StallAfter time.Duration
	// Leftovers answers Siblings.
	Leftovers bool `cbor:",omitempty"`
	// Questions are about writers of the caller's identity, which may be its own.
	Questions  []Question `cbor:",omitempty"`
	Registered Registered
	Owning     Owning
}
