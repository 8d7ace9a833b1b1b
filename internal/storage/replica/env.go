package replica

import (
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/cluster/writers"
	"causeway/internal/storage/store"
)

// Config places a replica on a server.
type Config struct {
	Self cluster.NodeID
	// Joined is the epoch at which this process joined the cluster.
	Joined cluster.Epoch
	Host   Host
	Store  Store
}

// Host is what the server knows, for all its units. No method waits, or calls the replica.
type Host interface {
	// These give the log's latest word. Node and Named return nil for a node that it has not told of.
	Settings() *cluster.Settings
	Node(cluster.NodeID) *cluster.Node
	Named(name string) *cluster.Node
	Fence(cluster.VolumeID) *cluster.Fence
	Level() cluster.Level
	// End is how far a unit's volume reaches into it, or zero if that is not known.
	End(cluster.UnitID) int64
	// LacksPendingReplicas reports whether the disk comes from a release that stored none.
	LacksPendingReplicas() bool

	// Peer returns nil when Node does.
	Peer(cluster.NodeID) Peer
	// HearsLeader reports whether the log's leader answered a moment ago. Asking has the server find out.
	HearsLeader() bool
	// QuorumTook is how long answers to an AskQuorum have lately taken.
	QuorumTook() time.Duration
	// QuestionsPay reports whether it is worth a message each way to have both disks sync a small change at once. See given.go.
	QuestionsPay() bool
	// HoldBack adds to the bytes that this server's copies keep for want of space, and reports whether they are too many.
	HoldBack(bytes int) (tooMany bool)
	// HoldTail is the same for the bytes in their tails.
	HoldTail(bytes int) (tooMany bool)
	// TailsAreLarge comes well before that. No changes are then kept for a copy that has been dropped.
	TailsAreLarge() bool
	// WrittenLately reports whether the copy has taken a client's write in the last second or two.
	WrittenLately() bool
	// ToldOfSilence reports whether a gateway has just said that the primary of any of this server's units is silent.
	ToldOfSilence() bool
	// NoteReplay tells of the bytes that such a copy is sent from a tail.
	NoteReplay(bytes int)
	// DiskStalled reports whether this server's disk has work and has stopped finishing it.
	DiskStalled() bool
	// ProbeHangs reports whether it has no other work, and has not finished its probe for seconds.
	ProbeHangs() bool
	// Slow reports whether this server has found itself far slower than its partners.
	Slow() bool
	// Patience is how long another copy may finish nothing: StallAfter, or more where long waits have lately
	// been usual. One that is heard from gets more, since its own server would say if it were slow.
	Patience(heard bool) time.Duration
	// NotePause tells of such a wait that has ended, and NoteLate of a change that is late.
	NotePause(time.Duration)
	NoteLate()
	// LagPatience is how long a copy that its unit can spare may lack what the others have.
	LagPatience() time.Duration

	// NewSession returns a number above all that it has returned in this process.
	NewSession() uint64
	// NewVersion returns a version that no other write has had, on any server.
	NewVersion() store.Version
}

// Peer is what the link to another server, and that server's disk, are known to be doing.
type Peer interface {
	// Silent is how long the server has had work from this one and sent nothing.
	// BulkSilent is the same for the connection that fills learners.
	Silent() time.Duration
	BulkSilent() time.Duration
	// BulkUnanswered is BulkSilent with nothing taken off for queues.
	BulkUnanswered() time.Duration
	// Backlog is the bytes of all units' changes that its learners have yet to answer.
	Backlog() int
	// Arrivals changes while the data that fills its learners reaches it. That soon ends if its disk stops.
	Arrivals() uint64
	// Suspect reports whether it has owed an answer for long enough to ask that it be dropped, and for longer than
	// recent delays explain. Every unit that is shared with it is stepped when that begins, and when it answers.
	Suspect() bool
	// Overdue comes sooner, and is enough to drop one of three copies. The units that clients wait for
	// are stepped while it lasts, and the others too when the server then answers.
	Overdue() bool
	// MayBeLost comes no later than Overdue, and is enough to ask for that drop. The leader waits for the rest.
	MayBeLost() bool
	// Refuses reports whether its port has just refused a connection.
	Refuses() bool
	// Wavers reports whether it has lately been far later than this more than once, and full ports may be the cause.
	Wavers() bool
	// Gone comes later: it has been silent for about as long as a verdict takes.
	Gone() bool
	// Answers reports whether it has done so in the last second, and is not silent now.
	Answers() bool
	// Convicted reports whether the verdict that it is down has only just come, and nothing here speaks against it.
	Convicted() bool
	// Back reports whether it has answered since it was last suspect.
	Back() bool
	// BehindQueue reports whether its answers may merely be in the network's queue.
	BehindQueue() bool
	// BulkLosesHeavily reports whether loss, and not a queue, holds up the connection that fills learners.
	BulkLosesHeavily() bool
	// Progress returns two counts that change while its disk works: acks as it stores
	// this server's changes, and work as it says that it has stored anyone's.
	Progress() (acks uint64, work uint32)
	// SaysSlow reports whether it has just found itself slow. The log's verdict takes over from that.
	SaysSlow() bool
	// Space is what it last said of its space.
	Space() Space
	// Tolerate says that a copy is about to count though its answers take so long. Races then allow for that.
	Tolerate(lag time.Duration)
	// Deputy returns a server that answers, and could be named if this one's copies were dropped. It is zero if there is none.
	Deputy() cluster.NodeID
}

// Space says how full another server's disk is.
type Space struct {
	// Full means that it has no space for more data, and Spent none for overwrites either.
	Full, Spent bool
	// TrimsFit means that a disk that is Full still has space for trims that take some.
	TrimsFit bool
	// Recent means that its last reply, full or not, came a moment ago.
	Recent bool
	// Reserve is as in store.Usage. Only the replies to changes say that, and AckedRecently means that one came a moment ago.
	Reserve       int64
	AckedRecently bool
	// FreeTails means that its last reply to a change had wire.AckFreeTails.
	FreeTails bool
}

// Store is the server's store, whose methods these are. None waits for the disk.
type Store interface {
	// Submit queues an op, or refuses it and changes nothing. It is a call and not an
	// Output because the answer decides whether a write gets a place in the order.
	// The caller reports each queued op to Replica.Durable, in the same order.
	Submit(store.Op) wire.Code
	// Reserve gives that answer for an op that is submitted later, unless its Reservation is released.
	Reserve(store.Op) (store.Reservation, wire.Code)
	Release(store.Reservation)

	Usage() store.Usage
	Backed(id cluster.UnitID, chunk int64) store.Mask
	Growth(store.Op) int64
	Overtaken(cluster.UnitID) time.Duration
	SyncTime() time.Duration
	State(cluster.UnitID) (cluster.Head, writers.Table)
	Terms(cluster.UnitID) cluster.Terms
	LastVersions(cluster.UnitID) []store.Version
	PendingReplicas(cluster.UnitID) cluster.PendingReplicas
	Layers(cluster.UnitID) cluster.LayerTable
	LayerBytes(cluster.UnitID) map[cluster.LayerNumber]int64
	Written(id cluster.UnitID, since, until cluster.SnapshotID, chunk int64) (store.Mask, int64, error)
	Reached(cluster.UnitID) cluster.Head
	Shortfall(cluster.UnitID) store.Shortfall
	Unwritten(id cluster.UnitID, chunk int64, since store.Version) store.Mask
	LogsChanges(cluster.UnitID) bool
	Missing(id cluster.UnitID, chunk int64) store.Missing
	Changes(id cluster.UnitID, chunk int64) []store.Change
	Zeroed(id cluster.UnitID, chunk int64) store.Mask
	Chunk(id cluster.UnitID, index int64) (store.Version, store.Mask, error)
}

// env is what all the parts of a Replica share.
type env struct {
	Config
	rec *Record // the newest that has arrived
	// passedFence is the newest fence that a primary has passed on. See fence.go.
	passedFence cluster.Fence
	// dropped is set once the copy has no further part in the unit.
	dropped bool
	// now is the time of the last event that came with one.
	now time.Time
	out outbox
	// ticking is set from a WantTick until that tick.
	ticking bool
}

func (e *env) isPrimary() bool { return e.rec.Primary == e.Self }

// slow reports whether a server that the log has told of is known to be far slower than its partners.
func (e *env) slow(node *cluster.Node) bool { return node.Slow || e.Host.Peer(node.ID).SaysSlow() }

// wantTick has the rules looked at again soon.
func (e *env) wantTick() {
	if !e.ticking {
		e.ticking = true
		e.out.push(WantTick{})
	}
}

// due reports whether t has come. If not, the rules are looked at again soon.
func (e *env) due(t time.Time) bool {
	if e.now.Before(t) {
		e.wantTick()
		return false
	}
	return true
}
