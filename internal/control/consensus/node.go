// Package consensus is the managers' replicated log: etcd's Raft library, with
// a durable log, a transport over links, and a guard against managers that
// restart on an old, empty or damaged disk (see recovery.go).
//
// One goroutine, the loop, owns the Raft state. Disk writes and the state
// machine each have their own, so that neither delays a heartbeat.
package consensus

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

var (
	// ErrNotLeader means that this manager does not lead in the term asked for.
	// A proposal that got this error may still have been committed.
	ErrNotLeader = errors.New("this manager is not the leader")
	// ErrStopped means that the node was closed, or that its disk failed.
	ErrStopped = errors.New("this manager has stopped")
)

// Machine is the state that the log drives. Its methods are called one at a time.
type Machine interface {
	// Foresee is shown each command that the disk holds at the start, before any is applied.
	Foresee(command []byte)
	// Apply carries out the committed command at an index. The proposer gets the result. An error stops the node.
	Apply(index uint64, command []byte) (any, error)
	// Format changes at a release's first command. A snapshot is then taken, so that older ones are not applied again.
	Format() byte
	// Freeze returns a function that encodes the state as it is now. That may run beside later calls.
	Freeze() (snapshot func() []byte)
	// Restore replaces the state with that of a snapshot, which was taken at the index.
	Restore(index uint64, snapshot []byte) error
}

// Config describes one manager.
type Config struct {
	Link *link.Node
	Self cluster.Address
	// Managers founds a new log if all of them are empty. Otherwise it is only
	// where to start asking: the log holds the membership.
	Managers []cluster.Address
	FS       disk.FS
	Machine  Machine
	Log      *slog.Logger
	// Lead runs in its own goroutine for each term in which this manager leads,
	// once it has applied an entry of that term, and so all earlier ones. Its
	// context ends with the leadership.
	Lead func(ctx context.Context, term Term)
	// Inert, unless nil, picks the commands that CatchUp need not wait for. It must be quick.
	Inert func(command []byte) bool
	// Subject, unless nil, says what a command is about, for Settled, or returns "". It must be quick.
	Subject func(command []byte) string
	// SnapshotBytes is how much log is kept before it is compacted. Zero means 4 MiB.
	SnapshotBytes int
}

// Term numbers the leaderships.
type Term uint64

// Status is one manager's view of the log.
type Status struct {
	Term   Term
	Leader string // empty if none is known
	// Leading is set while Config.Lead's context is live.
	Leading bool
	// Applied is the index of the last entry that the Machine has.
	Applied uint64
	Members []Member
	// Former names the latest managers to have been removed. It is not sent to others.
	Former []string `cbor:"-" json:"-"`
	// Waiting says why this manager does not vote yet. It is empty once it does.
	Waiting string
	// OtherLog means that it waits because the leader has another cluster's log. No release ends that.
	OtherLog bool `cbor:",omitempty"`
	// LogLost means that its disk had no log, or a damaged one, and that it has yet to be sent another.
	LogLost bool `cbor:",omitempty"`
	// Stalled says why this manager's disk stores nothing, if so.
	Stalled string
	// Undecided is set on a leader that has committed none of its entries for seconds.
	Undecided bool
}

// Node is one manager's part in the log.
type Node struct {
	cfg       Config
	boot      cluster.Nonce
	ctx       context.Context
	stop      context.CancelCauseFunc
	tasks     sync.WaitGroup
	closing   sync.Once
	events    chan func() // run by the loop
	proposals chan *proposal
	// confirmations need no disk, so they do not wait for it as proposals do. `status` must answer while it hangs.
	confirmations chan *proposal
	status        atomic.Pointer[Status]
	quorumReads   quorumReads
	pending       pendingEntries

	store    *store   // owned by storing
	applier  *applier // owned by applying
	storing  *worker
	applying *worker

	// The loop owns the rest.
	raft   *raft.RawNode
	logID  cluster.Nonce // zero until this manager has a log or has heard of one
	roster roster
	peers  map[uint64]*peer
	// last is the end of the log, durable or not; durable is the end on disk.
	last, durable position
	applied       position
	restored      uint64 // index of the newest snapshot that Raft has taken
	recovery      recovery
	timers        timers
	leadership    *leadership // nil unless Raft leads
}

// Start opens the log and begins to take part.
func Start(cfg Config) (*Node, error) {
	store, err := openStore(cfg.FS, cfg.Log)
	if err != nil {
		return nil, err
	}
	n := &Node{
		cfg:       cfg,
		boot:      cluster.NewNonce(),
		events:    make(chan func(), 4096),
		proposals: make(chan *proposal, 4096), confirmations: make(chan *proposal, 4096),
		store:    store,
		applier:  &applier{machine: cfg.Machine, snapshotBytes: cfg.SnapshotBytes},
		storing:  newWorker(),
		applying: newWorker(),
		peers:    map[uint64]*peer{},
		last:     store.last(),
		durable:  store.last(),
		recovery: recovery{damaged: store.damaged, heard: map[string]*standing{}},
	}
	if err := n.load(); err != nil {
		store.close()
		return nil, err
	}
	n.ctx, n.stop = context.WithCancelCause(context.Background())
	store.retrier = &retrier{ctx: n.ctx, log: cfg.Log}
	n.quorumReads.needed.Store(n.last.Index)
	n.publish()
	n.tasks.Go(func() { n.storing.run(n.ctx) })
	n.tasks.Go(func() { n.applying.run(n.ctx) })
	cfg.Link.Handle(wire.KindRaft, n.receive)
	link.Answer(cfg.Link, wire.KindConsensus, n.answerHello)
	n.tasks.Go(n.run)
	return n, nil
}

// load restores the snapshot and starts Raft on top of it.
func (n *Node) load() error {
	n.learn(n.cfg.Managers...)
	snapshot, err := n.store.mem.Snapshot()
	if err != nil {
		return err
	}
	if !raft.IsEmptySnap(snapshot) {
		if err := n.applier.restore(snapshot); err != nil {
			return err
		}
		n.logID, n.applied = n.applier.logID, n.applier.at
		n.setRoster(n.applier.roster)
	}
	entries, err := n.store.after(snapshot)
	if err != nil {
		return err
	}
	n.applier.foresee(entries)
	n.notePending(entries)
	n.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        idOf(n.cfg.Self.Name),
		ElectionTick:              electionTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   n.store.mem,
		Applied:                   n.applied.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             1 << 20,
		MaxCommittedSizePerReady:  4 << 20,
		MaxUncommittedEntriesSize: 64 << 20,
		MaxInflightMsgs:           64,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger(n.cfg.Log),
	})
	return err
}

// Status returns the current status. Callers must not change it.
func (n *Node) Status() *Status { return n.status.Load() }

// Process names this process, as Following does.
func (n *Node) Process() cluster.Nonce { return n.boot }

// Following returns the voters' processes that have stored an entry of this
// leader's term, its own among them, and how many voters there are.
func (n *Node) Following(ctx context.Context) (processes []cluster.Nonce, voters int, err error) {
	type count struct {
		processes []cluster.Nonce
		voters    int
	}
	c, err := inLoop(ctx, n, func() (c count) {
		n.raft.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
			if pr.IsLearner {
				return
			}
			if c.voters++; id == idOf(n.cfg.Self.Name) {
				c.processes = append(c.processes, n.boot)
			} else if p := n.peers[id]; p != nil && pr.Match > 0 {
				c.processes = append(c.processes, p.boot)
			}
		})
		return c
	})
	return c.processes, c.voters, err
}

// Done is closed when the node has been closed or has failed.
func (n *Node) Done() <-chan struct{} { return n.ctx.Done() }

// Err returns nil while the node runs, then ErrStopped or the failure.
func (n *Node) Err() error { return context.Cause(n.ctx) }

// Close stops the node and waits for its goroutines, Config.Lead included.
func (n *Node) Close() {
	n.stop(ErrStopped)
	n.tasks.Wait()
	n.closing.Do(n.store.close)
}

// post has the loop run f. It must not be called from the loop.
func (n *Node) post(f func()) {
	select {
	case n.events <- f:
	case <-n.ctx.Done():
	}
}

// inLoop has the loop run f, and waits for its result.
func inLoop[T any](ctx context.Context, n *Node, f func() T) (result T, err error) {
	done := make(chan T, 1)
	n.post(func() { done <- f() })
	select {
	case result = <-done:
	case <-ctx.Done():
		err = ctx.Err()
	case <-n.ctx.Done():
		err = ErrStopped
	}
	return result, err
}
