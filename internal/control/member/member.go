// Package member is a server's or gateway's side of the control plane. It
// joins the cluster, follows the log, reports what the node sees, and carries
// the node's requests to the leader.
package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

// Config is what a Member needs.
type Config struct {
	Link *link.Node
	Self cluster.Identity
	// Shared is the same for all the servers of a process. It may be nil for a node that has one to itself.
	Shared *Shared
	// Managers are the ones to ask first. The log's own list replaces them.
	Managers []cluster.Address
	Join     wire.Join
	Log      *slog.Logger
	// Apply gets each delta, one at a time and in order, after View and the
	// link's directory show it. The first is Full, and later ones may be. A
	// delta may repeat records that the node already has.
	Apply func(*Member, *cluster.Delta)
	// Status fills in each report.
	Status func() wire.Status
	// Logged gets the Status.Floors that a manager has found in the log. It may be nil if there are none.
	Logged func([]wire.Floor)
	// Weigh gets the receipts of a round that was too late for some request. It must not block, and may be nil.
	Weigh func(cluster.UnitID, wire.Receipt)
	// Partners lists the servers whose links a server reports too. It may be nil.
	Partners func() []cluster.NodeID
	// Retire is called, perhaps more than once, when the log no longer counts a gateway's process. It may be nil.
	Retire func()
	// Inventory lists what a server's disk holds, for managers that were restored from a backup.
	Inventory func() wire.Inventory
}

// Member is a node that has joined.
type Member struct {
	cfg    Config
	ctx    context.Context
	joined wire.Joined
	tasks  sync.WaitGroup

	view atomic.Pointer[View]
	// applied is the epoch of the last delta for which Apply has returned.
	applied atomic.Uint64
	// seen is the newest epoch of any delta or record.
	seen   atomic.Uint64
	proof  atomic.Pointer[proof]
	leader atomic.Pointer[string] // a guess
	// newLeader fires when another manager has acted as the leader.
	newLeader wait.Broadcast
	// strangerCalled fires when a caller is missing from the view.
	strangerCalled wait.Broadcast

	secondOpinions Share
	rounds         *Rounds
	// slowQuorums is AskQuorum's.
	slowQuorums slowRounds
	admission   admission
	// ledAt is when the leader last answered.
	ledAt atomic.Pointer[time.Time]
	lease lease
	// granted is the leader's last wire.Reported.CopyRate.
	granted atomic.Int64
	// unsound is as of the last report. See UnsoundShare.
	unsound atomic.Pointer[float64]
	// cutFrom and smallOnly are explained in small.go.
	cutFrom   atomic.Pointer[[]string]
	smallOnly atomic.Bool
	deltas    chan offer
	wake      chan struct{} // asks for a report
	claims    claims

	mu       sync.Mutex
	managers map[string]*manager
}

func newMember(ctx context.Context, cfg Config) (*Member, error) {
	if len(cfg.Managers) == 0 {
		return nil, fmt.Errorf("%s has no managers to join: list them in its settings", cfg.Self.Name)
	}
	cfg.Join.Release, cfg.Shared = cfg.Link.Release(), cmp.Or(cfg.Shared, new(Shared))
	if known := cfg.Shared.newest(); known != nil {
		cfg.Managers = known.Managers
	}
	m := &Member{
		cfg: cfg, ctx: ctx,
		deltas: make(chan offer), wake: make(chan struct{}, 1), managers: map[string]*manager{},
	}
	m.view.Store(&View{Settings: cluster.DefaultSettings(), Managers: cfg.Managers})
	m.rounds = newRounds(m)
	m.leader.Store(new(string))
	m.ledAt.Store(new(time.Time))
	m.cutFrom.Store(new([]string))
	cfg.Shared.whileUnjoined(func() { cfg.Link.Learn(cfg.Managers...) })
	return m, nil
}

// AwaitLevel returns once the leader has said that the node's release can run at the cluster's level. It joins nothing.
// A server asks before it converts its disk, so that it can still be downgraded if the answer is no, or never comes.
func AwaitLevel(ctx context.Context, cfg Config) error {
	m, err := newMember(ctx, cfg)
	if err != nil {
		return err
	}
	stopBorrowing := m.borrowDirectory()
	defer stopBorrowing()
	joined, err := askLeader[wire.Joined](ctx, m, wire.KindJoin, wire.Join{Release: cfg.Link.Release(), Trial: true}, patientRetry)
	if joined.Refusal != "" {
		return fmt.Errorf("the managers refuse %s: %s", cfg.Self.Name, joined.Refusal)
	}
	return err
}

// Join retries until the managers admit the node, and returns after the first
// Apply. The member ends with ctx.
func Join(ctx context.Context, cfg Config) (*Member, error) {
	m, err := newMember(ctx, cfg)
	if err != nil {
		return nil, err
	}
	stopBorrowing := m.borrowDirectory()
	defer stopBorrowing()

	joined, err := m.askToJoin(ctx)
	for errors.Is(err, wire.Stale) && cfg.Inventory != nil {
		cfg.Log.Warn("the managers' log is older than this disk; waiting for `causeway managers finish-restore`")
		err = m.sendInventory(ctx)
		if err == nil {
			joined, err = m.askToJoin(ctx)
		}
	}
	if joined.Refusal != "" {
		return nil, fmt.Errorf("the managers refuse %s: %s", cfg.Self.Name, joined.Refusal)
	}
	if err != nil {
		return nil, fmt.Errorf("join the cluster: %w", err)
	}
	if cfg.Join.Cluster != 0 && cfg.Join.Cluster != joined.Cluster {
		return nil, fmt.Errorf("the disk of %s belongs to another cluster: check its managers and its folder", cfg.Self.Name)
	}
	m.joined = joined

	first, err := m.firstDelta(ctx)
	if err != nil {
		return nil, fmt.Errorf("fetch the placement: %w", err)
	}
	borrowed := stopBorrowing()
	m.admission.noteTaken()
	m.apply(first)
	m.forgetUnlisted(borrowed)
	cfg.Link.AnswerRunning()
	link.Answer(cfg.Link, wire.KindProbe, m.probeSuspect)
	link.Answer(cfg.Link, wire.KindPauses, answerPauses)
	link.Answer(cfg.Link, wire.KindRecall, m.recall)
	link.Answer(cfg.Link, wire.KindMeter, m.meter)
	link.Answer(cfg.Link, wire.KindSweep, m.sweep)
	link.Answer(cfg.Link, wire.KindPadded, answerPadded)
	link.Answer(cfg.Link, wire.KindManagers, m.tellManagers)
	m.tasks.Go(m.follow)
	m.tasks.Go(m.seekSuccessors)
	m.tasks.Go(m.report)
	m.tasks.Go(m.knock)
	m.tasks.Go(m.lookForSmallOnly)
	return m, nil
}

// Wait returns once the member has ended and will call nothing in its Config again.
func (m *Member) Wait() { m.tasks.Wait() }

// Joined returns the managers' answer to Join.
func (m *Member) Joined() wire.Joined { return m.joined }

// View returns the newest view.
func (m *Member) View() *View { return m.view.Load() }

// ShowLogs shows the leader some logs that this server kept as a deputy, and returns what their units need of them.
func (m *Member) ShowLogs(ctx context.Context, logs []wire.ClosedLog) ([]wire.LogFate, error) {
	return askLeader[[]wire.LogFate](ctx, m, wire.KindShowLogs, logs, patientRetry)
}

// TellAwaited tells the leader that writers wait for a learner on a server.
func (m *Member) TellAwaited(ctx context.Context, server cluster.NodeID) error {
	_, err := askLeader[struct{}](ctx, m, wire.KindAwaited, server, patientRetry)
	return err
}

// Change asks the leader to change some units. It retries until ctx ends.
func (m *Member) Change(ctx context.Context, c wire.Change) (wire.Changed, error) {
	c.Joined = m.joined.Epoch
	changed, err := askLeader[wire.Changed](ctx, m, wire.KindChange, c, urgentRetry)
	return m.fromLeader(changed), err
}

// CopyRate returns the bytes a second that this server may copy.
func (m *Member) CopyRate() int64 {
	self := cluster.Address{Identity: m.cfg.Self, Rack: m.cfg.Join.Rack, MachineName: m.cfg.Join.MachineName}
	return max(m.granted.Load(), m.View().copyRate(self.Machine()))
}

// Report asks for a report soon, because Status or Partners has changed.
func (m *Member) Report() {
	wait.Signal(m.wake)
}

func (m *Member) peer(name string) *link.Peer { return m.cfg.Link.Peer(name, link.Main) }

func (m *Member) askToJoin(ctx context.Context) (wire.Joined, error) {
	for join := m.cfg.Join; ; {
		joined, err := askLeader[wire.Joined](ctx, m, wire.KindJoin, join, patientRetry)
		if join.Replaces = joined.Replace; err != nil || joined.Replace == 0 {
			return joined, err
		}
	}
}
