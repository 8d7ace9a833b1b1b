package admin

import (
	"time"

	"causeway/internal/cluster"
)

// listed bounds the lists of units and volumes in a Status. Its counts are exact.
const listed = 50

// Status is the state of the cluster in brief.
type Status struct {
	// Cluster is its ID, for `cluster` in cluster.toml.
	Cluster string `json:"cluster"`
	// Leader is empty if the answer is stale.
	Leader         string        `json:"leader"`
	Epoch          cluster.Epoch `json:"epoch"`
	Verdicts       []Verdict     `json:"verdicts"`
	Units          UnitCounts    `json:"units"`
	FencedGateways []string      `json:"fenced_gateways"`
	// BytesMoved counts what finished moves have copied since the cluster began.
	BytesMoved    int64 `json:"bytes_moved"`
	BytesResynced int64 `json:"bytes_resynced"`

	// Serving says whether clients are being served.
	Serving   Serving        `json:"serving"`
	Incidents IncidentCounts `json:"incidents"`

	AnsweredBy string `json:"answered_by"`
	// Stale means that no leader could be reached, and this is what AnsweredBy last knew.
	Stale bool `json:"stale"`
	// Rebuilding means that the leader is new and has not yet watched for a whole window.
	Rebuilding bool `json:"rebuilding"`

	Managers []Manager  `json:"managers"`
	Servers  NodeCounts `json:"servers"`
	Gateways NodeCounts `json:"gateways"`
	Volumes  int        `json:"volumes"`
	Used     int64      `json:"used_bytes"`
	Capacity int64      `json:"capacity_bytes"`
	// UseUnknown means that Used leaves out servers whose use is unknown.
	UseUnknown bool `json:"use_unknown,omitempty"`
	// Machines counts those that have servers. One is reporting if any of them is; SilentMachines names the rest.
	Machines       NodeCounts `json:"machines"`
	SilentMachines []string   `json:"silent_machines"`
	// Attention lists the servers and gateways whose State is not "up".
	Attention     []Node         `json:"attention"`
	Settling      []Settling     `json:"settling"`
	PendingFences []PendingFence `json:"pending_fences"`
	Waits         []Wait         `json:"waits"`
	// Outages explain the unavailable units that no Wait does.
	Outages []Outage `json:"outages"`
	// Copies holds the first few of CopyCount, and OneCopy of the units with one current copy.
	CopyCount int       `json:"copy_count"`
	Copies    []Copy    `json:"copies"`
	OneCopy   []OneCopy `json:"one_copy"`
	// Missing holds the first few of Units.Missing, and MissingBytes counts them all.
	Missing      []Missing `json:"missing"`
	MissingBytes int64     `json:"missing_bytes"`

	Snapshots SnapshotCounts `json:"snapshots"`
	Backups   BackupCounts   `json:"backups"`
	// Archives is left out if there is none.
	Archives ArchiveCounts `json:"archives,omitzero"`
	// Notes say what is held back, and what would release it.
	Notes []string `json:"notes"`

	Maintenance   bool     `json:"maintenance"`
	MovesPaused   bool     `json:"moves_paused"`
	Rebalancing   bool     `json:"rebalancing"`
	ApprovedRacks []string `json:"approved_racks"`
}

// UnitCounts are the sizes of sets of units, which may overlap.
type UnitCounts struct {
	Total int `json:"total"`
	// Degraded units have fewer current copies than their volumes ask for: one, but for the TwoOfThree among them.
	// In a Volume that is a clone, a unit also counts if a unit that it inherits from has too few.
	Degraded   int `json:"degraded"`
	TwoOfThree int `json:"two_of_three,omitempty"`
	// JustDropped counts those of the TwoOfThree that dropped a late copy in the last two seconds. Only a Status counts these.
	JustDropped int `json:"just_dropped,omitempty"`
	// OneInReach units are idle, and still count a copy on a server that is down. Only one of their copies is in reach.
	OneInReach int `json:"one_in_reach,omitempty"`
	// Moving units have a move that runs, and Paused units one that does not.
	Moving int `json:"moving"`
	Paused int `json:"paused"`
	// Unavailable units are not known to be served through every gateway, so 0 always means that they are.
	Unavailable int `json:"unavailable"`
	// Unknown counts those of the Unavailable that may be served all the same: nobody can tell.
	Unknown int `json:"unknown,omitempty"`
	// Comparing counts those of the Unknown that have yet to compare their copies after a restart. Only a Status counts these.
	Comparing int `json:"comparing,omitempty"`
	// Missing units have a copy that lacks blocks, or one that is kept for them. Only a Status counts these.
	Missing int `json:"missing,omitempty"`
	// Full units have a current copy on a full server, so writes that need space may get ENOSPC. Only a Volume counts these.
	Full int `json:"full,omitempty"`
	// Incomplete units lost data, or a parent's, when a loss was accepted. That gives errors until it is written. Only a Volume counts these.
	Incomplete int `json:"incomplete,omitempty"`
}

// OnOneCopy counts the units with one current copy in reach.
func (c UnitCounts) OnOneCopy() int { return c.Degraded - c.TwoOfThree + c.OneInReach }

// LastingTwoOfThree leaves out the units whose third copy may only have hiccuped.
func (c UnitCounts) LastingTwoOfThree() int { return c.TwoOfThree - c.JustDropped }

// NodeCounts count the nodes of one role.
type NodeCounts struct {
	Total int `json:"total"`
	// Reporting nodes have a fresh report at the manager that answered.
	Reporting int `json:"reporting"`
}

// Manager is a member of the managers' log.
type Manager struct {
	Name string `json:"name"`
	Addr string `json:"addr"`
	// State is "leader", "follower", "learner" (copying the log), "waiting" (it
	// does not vote yet), "stalled" (its disk is hung or full) or "silent".
	State string `json:"state"`
}

// Fault is a pattern of bad links, and what it points to.
type Fault struct {
	Kind     cluster.VerdictKind `json:"kind"`
	Servers  []string            `json:"servers"`
	Gateways []string            `json:"gateways"`
	Rack     string              `json:"rack,omitempty"`
	// Suspect is the part to look at first.
	Suspect string `json:"suspect"`
}

// Verdict is a fault whose verdict stands.
type Verdict struct {
	Fault
	Epoch  cluster.Epoch `json:"epoch"`
	Since  time.Time     `json:"since"`
	Reason string        `json:"reason"`
	// Volumes holds the first few of the VolumeCount volumes that the fault can touch. The Explanation of its Epoch has them all.
	Volumes     []string `json:"volumes"`
	VolumeCount int      `json:"volume_count"`
	// MovesInSeconds is how long until the server's units begin to move, or zero.
	MovesInSeconds float64 `json:"moves_in_seconds"`
	// Held says what an ambiguous verdict holds back.
	Held string `json:"held,omitempty"`
}

// Settling is a fault that has no verdict yet.
type Settling struct {
	Fault
	// SecondsLeft is zero while the verdict waits for missing reports.
	SecondsLeft   float64 `json:"seconds_left"`
	WindowSeconds float64 `json:"window_seconds"`
}

// PendingFence is a committed fence that is not yet in force for every unit.
type PendingFence struct {
	Gateway string        `json:"gateway"`
	Epoch   cluster.Epoch `json:"epoch"`
	Units   int           `json:"units"`
	// Servers have not reported that they act on the fence.
	Servers []string `json:"servers"`
}

// Wait is something that stays stopped until another node returns or an operator acts.
type Wait struct {
	Node string `json:"node"`
	// For is empty if no node's return would help.
	For    string `json:"for"`
	Units  int    `json:"units"`
	Reason string `json:"reason"`
	// Command releases the wait, if any can. It says what that may lose, and asks first.
	Command string `json:"command"`
}

// Outage is some units that are unavailable for one cause.
type Outage struct {
	Units int `json:"units"`
	// Unknown is set if they may be served all the same.
	Unknown bool   `json:"unknown"`
	Reason  string `json:"reason"`
}

// Copy is a move or a resync.
type Copy struct {
	Volume string `json:"volume"`
	Index  int    `json:"index"`
	// Cause is "resync", or why the unit moves.
	Cause string `json:"cause"`
	// From is the server that a move leaves, or that a resync reads.
	From   string `json:"from"`
	To     string `json:"to"`
	Paused bool   `json:"paused"`
	Sent   int64  `json:"bytes_sent"`
	Left   int64  `json:"bytes_left"`
	// SecondsLeft is an estimate, and zero until the copy has been seen to advance for a few seconds.
	SecondsLeft float64 `json:"seconds_left"`
}

// OneCopy is a unit with one current copy.
type OneCopy struct {
	Volume string `json:"volume"`
	Index  int    `json:"index"`
	On     string `json:"on"`
	// Stale holds an old copy, or is to be refilled.
	Stale string `json:"stale"`
	// Deputy logs its new writes. With none, those are on one disk.
	Deputy string `json:"deputy,omitempty"`
}
