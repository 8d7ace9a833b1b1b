package placement

import (
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/owners"
	"causeway/internal/control/snapshots"
)

// Command is one entry of the log. Reactions and Changes may go together, and
// apply in that order. Otherwise at most one of the fields after Placed is set;
// a command with none only carries its Stamp.
type Command struct {
	Stamp Stamp
	// After is what an earlier entry came to on the leader. Entries before format 5 lack it.
	After *Outcome `cbor:",omitempty"`
	Hints *Hints   `cbor:",omitempty"` // only logs before format 6 have it
	// Placed is the leader's choice of servers for each unit that needs some: see Allocator.Place.
	Placed [][]cluster.NodeID `cbor:",omitempty"`

	Init      *Init      `cbor:",omitempty"`
	Join      *Join      `cbor:",omitempty"`
	Reactions []Reaction `cbor:",omitempty"`
	Changes   []Change   `cbor:",omitempty"`
	// Enact, from level 9, has some units' deferred drops take effect.
	Enact []Ref `cbor:",omitempty" json:",omitempty"`
	// Floors raises units' floors. It takes no epoch.
	Floors []wire.Floor `cbor:",omitempty"`
	// Generation asks for a new writer's generation on the volume. It takes no epoch.
	Generation cluster.VolumeID `cbor:",omitempty"`

	// Register, Own and Leave are a gateway's calls for its writers.
	Register *wire.Register `cbor:",omitempty"`
	Owns     []wire.Own     `cbor:",omitempty"`
	Own      *wire.Own      `cbor:",omitempty"` // only logs before format 4 have it
	Leave    *wire.Leave    `cbor:",omitempty"`
	// ClientRules, from level 9, goes with those.
	ClientRules owners.Rules `cbor:",omitempty"`
	// Openings takes no epoch.
	Openings *Openings `cbor:",omitempty"`
	// Seen is an epoch that a server has seen, and that the leader has not.
	// With SeenOn, that unit took a write in it.
	Seen   cluster.Epoch  `cbor:",omitempty"`
	SeenOn cluster.UnitID `cbor:",omitempty"`
	Resume *Resume        `cbor:",omitempty"`
	Heard  *Heard         `cbor:",omitempty"`
	// Key is the key that signs records.
	Key []byte `cbor:",omitempty"`
	// Overtake is a generation that a server holds, and that the leader has not issued.
	Overtake cluster.Generation `cbor:",omitempty"`

	// Operator names who asked for one of the commands below.
	Operator string `cbor:",omitempty"`
	// Request, if not zero, names the operator's request. A repeat changes
	// nothing, and gets the Epoch, Err and Volume that the first did.
	Request cluster.Nonce `cbor:",omitempty"`
	// RequestKey, if not zero, names the idempotency key that Request was made under. Another request under it is refused.
	RequestKey cluster.Nonce `cbor:",omitempty"`
	// Refusal, in a command with nothing else, is what the leader refused Request with before it came to the log.
	Refusal string `cbor:",omitempty"`
	// RefusalCode is the API's code for it, unless that is "refused". Entries before format 7 have none.
	RefusalCode string `cbor:",omitempty"`
	// Completed, in a command with nothing else, names a request whose effect holds and is saved.
	Completed cluster.Nonce `cbor:"Fenced,omitempty"`
	// Confirmed, if set, guards TrashVolume, DeleteVolume and DiskLost.
	Confirmed *Confirmed `cbor:",omitempty"`

	CreateVolume *CreateVolume   `cbor:",omitempty"`
	ResizeVolume *ResizeVolume   `cbor:",omitempty"`
	SetAccess    *SetAccess      `cbor:",omitempty"`
	ChangeGroup  *ChangeGroup    `cbor:",omitempty"`
	SetShared    *SetShared      `cbor:",omitempty"`
	SetLimit     *SetLimit       `cbor:",omitempty"`
	SetCopies    *SetCopies      `cbor:",omitempty"`
	RenameVolume *RenameVolume   `cbor:",omitempty"`
	TrashVolume  *TrashVolume    `cbor:",omitempty"`
	Undelete     *Undelete       `cbor:",omitempty"`
	EmptyTrash   []cluster.Epoch `cbor:",omitempty"` // the epochs of the deletions
	DeleteVolume string          `cbor:",omitempty"` // at once, even if open; only logs before format 3 have it
	Release      *owners.Release `cbor:",omitempty"`
	Readmit      *owners.Readmit `cbor:",omitempty"`
	Drain        *Switch         `cbor:",omitempty"` // a server or gateway
	DrainAll     *DrainAll       `cbor:",omitempty"`
	Maintenance  *Switch         `cbor:",omitempty"` // the cluster; only logs before format 6 name a server
	Maintain     *Maintain       `cbor:",omitempty"`
	Rebalance    *Switch         `cbor:",omitempty"` // no name; goes off by itself when done
	PauseMoves   *Switch         `cbor:",omitempty"` // no name
	ApproveRack  *Switch         `cbor:",omitempty"` // a rack that may evacuate
	Remove       string          `cbor:",omitempty"` // a gateway, or a server that holds nothing
	DiskLost     string          `cbor:",omitempty"` // a server; State.OnlyCopies is the dry run
	Accept       *Accept         `cbor:",omitempty"` // State.Risks is the dry run
	Discard      *Discard        `cbor:",omitempty"`
	StateSizes   *StateSizes     `cbor:",omitempty"`
	GiveUp       *GiveUp         `cbor:",omitempty"` // State.SourceRisks is the dry run
	Rebuild      *Rebuild        `cbor:",omitempty"` // only logs before format 6 have it
	Restored     *Restored       `cbor:",omitempty"` // ends a restore
	// KeepGateway may go with a Drain or a Maintain that is On.
	KeepGateway *KeepGateway `cbor:",omitempty"`
	// Snapshots is an operator's, or the leader's own.
	Snapshots *snapshots.Command `cbor:",omitempty"`
	Flattened *Flattened         `cbor:",omitempty"`
	RollBack  *RollBack          `cbor:",omitempty"`
	// Backups, from level 8, takes no epoch.
	Backups []BackupNews `cbor:",omitempty"`
	// Archive is an operator's, or the leader's own.
	Archive *ArchiveCommand `cbor:",omitempty"`
	// Level raises the cluster's level.
	Level cluster.Level `cbor:",omitempty"`
	// AskedTwins goes with a Level of 9.
	AskedTwins []owners.Twin `cbor:",omitempty"`
	// Set changes settings by name: see cluster.Settings.Set.
	Set      map[string]string `cbor:",omitempty"`
	Revoke   []string          `cbor:",omitempty"` // certificates' serial numbers
	Managers []cluster.Address `cbor:",omitempty"` // the whole new list
	// RevokeNames may go with Revoke. See cluster.RevokedName.
	RevokeNames []string `cbor:",omitempty"`

	// format is that of the entry that the command was read from, or zero if it was made by this release.
	format byte
	// replayedBy is the format of the last earlier release that ran on the log.
	replayedBy byte
}

// Stamp is the proposing leader's reading of its clocks.
type Stamp struct {
	Term uint64
	// Elapsed is the monotonic time since the leader was elected in Term.
	Elapsed time.Duration
	// Seen is an epoch that had been applied when the clocks were read.
	Seen cluster.Epoch
	// Wall, in Unix nanoseconds, is only ever shown to people.
	Wall int64
}

// Hints tell the allocator what only the leader knows. They never bear on safety.
type Hints struct {
	// Fullness is the percentage of each server's disk in use, indexed by NodeID.
	Fullness []byte
	// Shun lists servers that look unwell but have no verdict yet.
	Shun []cluster.NodeID
}

// Init begins the log. Once it has begun, Init does nothing.
type Init struct {
	Cluster  cluster.Nonce
	Managers []cluster.Address
}

// Join is a node's wire.Join, with the identity that its certificate proved.
type Join struct {
	From cluster.Identity
	wire.Join
	// Strays is State.Strays of the Join. Entries before format 5 have none.
	Strays []Stray `cbor:",omitempty"`
	// WeighBefore is the last restore, or Join of its name on another disk: a stray that was last written before it may have writes that
	// its unit lacks. Entries before format 6 lack it.
	WeighBefore cluster.Epoch `cbor:",omitempty"`
	// OtherDisk is set if the disk has data, and has missed its server's last start. They lack that too.
	OtherDisk bool `cbor:",omitempty"`
}

// Change is a server's wire.Change, with the server that its certificate proved.
type Change struct {
	From cluster.NodeID
	wire.Change
	// Evidence is what the leader knew when it let the request through.
	Evidence []string `cbor:",omitempty"`
	// WordSuffices is set in each Degrade from level 9: see reliefWaitsForPrimary.
	WordSuffices bool `cbor:",omitempty" json:",omitempty"`
	// EitherCopy lets an OfferLog be for a primary that is on an old disk. Without it, the stale copy must be there.
	EitherCopy bool `cbor:",omitempty" json:",omitempty"`
}

// Ref names a unit as it was at one epoch. What is asked of a unit that has
// changed since is skipped.
type Ref struct {
	Unit  cluster.UnitID
	Epoch cluster.Epoch
}

// Copy names one server's copy of a unit.
type Copy struct {
	Ref
	Server cluster.NodeID `cbor:",omitempty"`
}

// MoveCause is why a unit moves.
type MoveCause string

// The causes.
const (
	MoveEvacuate  MoveCause = "evacuate"  // a server verdict has stood
	MoveRebuild   MoveCause = "rebuild"   // a down verdict has stood
	MoveSlow      MoveCause = "slow"      // the leaving server has a slow verdict
	MoveStalled   MoveCause = "stalled"   // the leaving copy has stayed behind, or its disk has hung
	MoveLost      MoveCause = "lost"      // the leaving copy's disk is lost
	MoveDrain     MoveCause = "drain"     // an operator drains the leaving server
	MoveApproved  MoveCause = "approved"  // an operator approved the leaving server's rack's evacuation
	MoveRebalance MoveCause = "rebalance" // an operator asked for balance
	MoveEven      MoveCause = "even-out"  // the leaving server is much fuller than the target
	MoveAdd       MoveCause = "add-copy"  // the volume asks for more copies, so none leaves
)

// Automatic reports whether the cause rests on the leader's judgement alone, so that the cooldown applies.
func (c MoveCause) Automatic() bool {
	return c == MoveEvacuate || c == MoveRebuild || c == MoveSlow || c == MoveStalled || c == MoveEven
}

// Move starts a move, in place of any that the unit has.
type Move struct {
	Ref
	Target, Leaving cluster.NodeID
	Cause           MoveCause
}

// Reaction is one decision of the leader's. Whatever part of it is out of date
// or unsafe is skipped, and if nothing is left it takes no epoch.
type Reaction struct {
	// Lift names standing verdicts by their epochs.
	Lift []cluster.Epoch `cbor:",omitempty"`
	// Settle adds a standing verdict. Node.Down, Node.Fenced and Node.Avoid
	// follow from the verdicts that stand.
	Settle *cluster.Verdict `cbor:",omitempty"`
	// Verdict is the kind of verdict behind the reaction, if any.
	Verdict cluster.VerdictKind `cbor:",omitempty"`

	// Swap makes current copies the primaries. With no server, that is the secondary.
	Swap []Copy `cbor:",omitempty"`
	// Remove takes copies from the units that have more than their volumes ask for.
	Remove []Copy `cbor:",omitempty"`
	Start  []Move `cbor:",omitempty"`
	Pause  []Ref  `cbor:",omitempty"`
	Resume []Ref  `cbor:",omitempty"`
	Cancel []Ref  `cbor:",omitempty"`
	// DiskFailed is a server whose process of epoch Joined reported a failed disk.
	// DiskFound, from level 9, is one whose process reported a working disk, after the declaration of epoch Declared (given_up.go).
	DiskFailed cluster.NodeID `cbor:",omitempty"`
	DiskFound  cluster.NodeID `cbor:",omitempty" json:",omitempty"`
	Declared   cluster.Epoch  `cbor:",omitempty" json:",omitempty"`
	Joined     cluster.Epoch  `cbor:",omitempty"`
	// Stalls replaces what the log has of those servers' stalls.
	Stalls []Stall `cbor:",omitempty"`
	// KeptFiles replaces those servers' Node.KeptFiles.
	KeptFiles []Switch `cbor:",omitempty"`
	// Bare names the servers whose Node.GivenUp ends.
	Bare []string `cbor:",omitempty"`
	// From level 9, LogsShown and LogsGone correct the units' lists of closed logs, and LogsCramped replaces those servers' Node.LogsCramped.
	LogsShown, LogsGone []UnitLog `cbor:",omitempty" json:",omitempty"`
	LogsCramped         []Switch  `cbor:",omitempty" json:",omitempty"`
	// Balanced ends a rebalance.
	Balanced bool `cbor:",omitempty"`

	Action       Action
	Reason       string
	Evidence     []string `cbor:",omitempty"`
	Alternatives []string `cbor:",omitempty"`
}

// CreateVolume makes a volume. Its sizes are as ChooseLayout gave them.
type CreateVolume struct {
	Name             string
	Size, UnitSize   int64
	Stripe           cluster.Stripe `cbor:",omitzero"`
	Shared           bool
	Readers, Writers []string
	// Copies, if zero, is as the settings say.
	Copies int `cbor:",omitempty"`
	// Parent makes it a clone.
	Parent cluster.Parent `cbor:",omitzero" json:",omitzero"`
}

// ResizeVolume grows a volume.
type ResizeVolume struct {
	Name string
	Size int64
}

// Confirmed is what the operator agreed to lose. A command that would lose anything else is refused.
type Confirmed struct {
	Volume cluster.VolumeID // for TrashVolume and DeleteVolume
	Units  []Ref            // for DiskLost, from State.OnlyCopies
	// KeepCopies, for DiskLost, quarantines the server's current copies. Entries before format 3 lack it.
	KeepCopies bool `cbor:",omitempty"`
	// Left, for DiskLost from level 8, lists in order the units that go on counting the server's copy: see txn.loseDisk.
	Left []cluster.UnitID `cbor:",omitempty"`
	// OnlyAbsent, for DiskLost from level 9, means that the cluster goes on without the server, and that nobody has said that its disk is gone.
	OnlyAbsent bool `cbor:",omitempty"`
}

// Switch turns something on or off.
type Switch struct {
	Name string
	On   bool
}

// Accept makes the server's copy of each unit the only current one, whatever
// it holds. It is refused whole if any unit has changed since the dry run.
type Accept struct {
	Server string
	Units  []Ref
	// Copies is what the server said that it holds, one for each of Units. Entries
	// of formats 1 and 2 have none: they reserve nothing, and make nothing Incomplete.
	Copies []wire.Holding `cbor:",omitempty"`
	// Closed refuses it while one of the units' volumes is in use, and outdates all their clients so far.
	Closed bool `cbor:",omitempty"`
	// Evict outdates those clients even if they are connected, and frees the volumes. Entries before format 6 lack it.
	Evict bool `cbor:",omitempty"`
}

// Result is what applying a command came to.
type Result struct {
	// Err is a refusal, worded for the operator. A refused command changes nothing.
	Err error
	// RefusalCode is the Command's, for the repeat of a request that the leader refused.
	RefusalCode string
	// Epoch is the state's epoch after the command.
	Epoch     cluster.Epoch
	Decisions []*Decision
	// Completed is set for the repeat of a request that a Command's Completed has named.
	Completed bool
	// ListsUnknown is set for the repeat of a request from before a restore. Volume then lacks its access lists.
	ListsUnknown bool
	// Answerers are the servers that may have answered for a volume that TrashVolume has just destroyed. A repeat has none.
	Answerers map[string]bool
	// Fenced are the volumes on which ChangeGroup has fenced a writer.
	Fenced []cluster.VolumeID
	// Dropped are the entries that SetAccess or ChangeGroup has taken off. Only advice rests on it.
	Dropped []string
	// Joined answers Join; a refusal is in it as well as in Err.
	Joined wire.Joined
	// Changed answers Changes, one for one.
	Changed    []wire.Changed
	Generation cluster.Generation
	Registered wire.Registered
	Ownings    []wire.Owning
	// Volume is the volume that was created or changed.
	Volume cluster.Volume
}

// Encode returns the command as a log entry of the newest level.
func (c *Command) Encode() []byte { return c.EncodeAt(cluster.NewestLevel) }

// EncodeAt returns it as one of a level, which must allow all that it has.
func (c *Command) EncodeAt(l cluster.Level) []byte { return encode(l, c) }

// Decode reads what Encode wrote.
func Decode(b []byte) (*Command, error) {
	c := &Command{}
	if err := decode("log entry", b, c); err != nil {
		return nil, err
	}
	c.format = b[0]
	return c, nil
}
