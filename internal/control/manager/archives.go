package manager

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"causeway/internal/archive/plan"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

const (
	// The leader looks through the archives at least so often, and while tasks are ending, no more often than this.
	reviewArchivesEvery, leastArchivePause = time.Second, 50 * time.Millisecond
	// entryChanges bounds the sets that one entry changes.
	entryChanges = 256
)

// archivist does the leader's work on archives. Package archive/plan says what that is, and gateways do it.
// All that it remembers is progress: a new leader begins each set's unfinished task again.
type archivist struct {
	l     *leader
	wake  chan struct{}
	tasks sync.WaitGroup
	// turns lets one task at a time end an archive's encoding. dropping is held by the one that deletes surplus shards.
	turns    turns
	dropping sync.Mutex
	gateways rota

	// mu guards the rest, and what jobs and passes share. It may be taken within withPlanner, and never the other way round.
	mu   sync.Mutex
	jobs map[jobKey]*job
	// passes has the progress that outlasts a job.
	passes map[jobKey]*pass
	// rests has the sets whose last task has just ended, or failed.
	rests map[cluster.SetID]rest
	// verifications has the operators' requests, by archive.
	verifications map[cluster.VolumeID]*verification
	waits         map[cluster.VolumeID]plan.Wait
	// failingSince has when each server was first seen down, shunned or hung.
	failingSince map[cluster.NodeID]time.Duration
}

// rest is the pause after a set's task. After a failure it grows, and has the cause.
type rest struct {
	until, length time.Duration
	trouble       error
}

func newArchivist(l *leader) *archivist {
	return &archivist{l: l, wake: make(chan struct{}, 1), jobs: map[jobKey]*job{}, passes: map[jobKey]*pass{}, rests: map[cluster.SetID]rest{},
		verifications: map[cluster.VolumeID]*verification{}, failingSince: map[cluster.NodeID]time.Duration{}}
}

func (k *archivist) run() {
	defer k.tasks.Wait()
	for wait.Sleep(k.l.ctx, leastArchivePause) {
		began := k.l.now()
		k.review()
		wait.Sleep(k.l.ctx, 10*(k.l.now()-began)) // so that a large fleet's reviews take little of a core
		select {
		case <-k.l.ctx.Done():
		case <-k.wake:
		case <-time.After(reviewArchivesEvery):
		}
	}
}

// Archives is the state of them all at one moment. It stays good.
type Archives struct {
	*plan.Fleet
	List []ArchiveState
}

// ArchiveState is one archive with its sets.
type ArchiveState struct {
	cluster.Archive
	Sets []*cluster.ShardSet
	// InTrash covers its volume's deletion too. Expires means that time alone may destroy it.
	HasSnapshot, InTrash, Expires bool
}

// Archives copies their records, and what the servers have reported.
func (m *Manager) Archives(e Evidence) Archives {
	var failing func(*placement.Node, bool) time.Duration
	if l := m.leader.Load(); l != nil && e.Planner != nil {
		failing = l.archivist.failingFor
	}
	all, sets := Archives{Fleet: fleetOf(e, failing)}, slices.Clone(e.State.ShardSets())
	for _, a := range e.State.Archives() {
		from, _ := slices.BinarySearchFunc(sets, a.ID, func(set *cluster.ShardSet, id cluster.VolumeID) int { return int(set.ID.Archive()) - int(id) })
		all.List = append(all.List, ArchiveState{a, sets[from:][:a.Sets()], e.State.HasSnapshot(a), e.State.ArchiveInTrash(a), e.State.ArchiveExpires(a)})
	}
	return all
}

// Reserve sets room aside for the shards that are yet to be built. It walks every set, so it is not for use within Inspect.
func (all Archives) Reserve() {
	for _, a := range all.List {
		if a.State != cluster.ArchiveFailed {
			all.Fleet.Reserve(a.Sets)
		}
	}
}

// fleetOf takes nil for failing unless this manager leads.
func fleetOf(e Evidence, failing func(n *placement.Node, fails bool) time.Duration) *plan.Fleet {
	s, switches := e.State, e.State.Switches()
	stamp, braked := placement.Stamp{}, func(*placement.Node) bool { return false }
	if failing != nil {
		stamp, braked = e.Planner.Stamp(e.Now), e.Planner.Braked()
	}
	f := &plan.Fleet{Settings: s.Settings(), Clock: s.Clock(stamp), Cooled: s.Cooled(stamp), Level: s.Level(),
		MovesPaused: switches.MovesPaused, Rebalancing: switches.Rebalancing, Salvages: s.Level() >= cluster.SalvageLevel}
	moving := map[cluster.NodeID]int{}
	for _, u := range s.Moves() {
		if !u.Paused {
			moving[u.Primary]++
			moving[u.Target]++
		}
	}
	for _, n := range s.Nodes() {
		if n.Role != cluster.Server || n.Removed {
			f.Gateways += one(worksOnSets(n))
			continue
		}
		approved := slices.Contains(switches.ApprovedRacks, n.Rack)
		server := plan.Server{Node: n.Node, Takes: n.Takes(), DiskLost: n.DiskLost, Maintenance: n.Maintenance || switches.Maintenance,
			Approved: approved, Shunned: (n.Slow || n.Blamed) && !n.Held || approved && n.Held, Units: s.Load(n.ID).Copies, UnitMoves: moving[n.ID]}
		if report, _ := e.Matrix.Latest(n.ID); report != nil && report.Joined == n.Joined && e.Matrix.Fresh(n.ID) {
			server.Status = new(report.Status)
		}
		// A server that is down by the log, and yet reports, is about to have its verdict lifted.
		fails := n.Down && server.Status == nil || server.Shunned || server.Status != nil && server.Status.DiskHung
		if failing != nil {
			server.Failing = failing(n, fails)
		}
		if fails {
			server.Failing, server.Braked = max(server.Failing, s.Away(n, placement.Stamp{})), braked(n)
		}
		f.Add(server)
	}
	return f
}

func one(counts bool) int {
	if counts {
		return 1
	}
	return 0
}

func worksOnSets(n *placement.Node) bool {
	return n.Role == cluster.Gateway && !n.Removed && !n.Down && n.Fenced == 0
}

func (k *archivist) failingFor(n *placement.Node, fails bool) time.Duration {
	k.mu.Lock()
	defer k.mu.Unlock()
	since, known := k.failingSince[n.ID]
	switch {
	case !fails:
		delete(k.failingSince, n.ID)
	case known:
		return k.l.now() - since
	default:
		k.failingSince[n.ID] = k.l.now()
	}
	return 0
}

// review makes a plan outside the state's lock, since that walks every set.
func (k *archivist) review() {
	var all Archives
	var unstamped time.Duration
	k.l.withPlanner(func(e Evidence) {
		if s := e.State; len(s.ShardSets()) > 0 && !s.Restoring() {
			all = k.l.Archives(e)
			unstamped = all.Clock - s.Clock(placement.Stamp{})
		}
	})
	var p plan.Plan
	if all.Fleet != nil {
		all.Reserve()
		p = all.Plan(k.inputs(all))
		k.dropSurplusSoon(all)
	}
	k.l.withPlanner(func(e Evidence) { e.Planner.NoteUnevenShards(p.Uneven) })
	k.assign(all, p)
	for changes := range slices.Chunk(p.Changes, entryChanges) {
		if k.propose(k.l.ctx, placement.ArchiveCommand{Sets: changes}) == nil {
			time.AfterFunc(2*leastArchivePause, k.reviewSoon)
		}
	}
	for _, a := range all.List {
		k.advance(a, all, unstamped)
	}
}

func (k *archivist) reviewSoon() { wait.Signal(k.wake) }

func (k *archivist) propose(ctx context.Context, c placement.ArchiveCommand) error {
	result, err := k.l.propose(ctx, &placement.Command{Archive: &c})
	return cmp.Or(err, result.Err)
}

func (k *archivist) inputs(all Archives) (sets []plan.Input) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, a := range all.List {
		if a.State == cluster.ArchiveFailed {
			continue
		}
		asked := k.verificationOf(a.ID)
		for _, set := range a.Sets {
			sets = append(sets, plan.Input{Set: set, HasSnapshot: a.HasSnapshot, InTrash: a.InTrash,
				Verify: asked.wants(set), Resting: k.l.now() < k.rests[set.ID].until})
		}
	}
	return sets
}

// advance changes an archive's own state, when that is due.
func (k *archivist) advance(a ArchiveState, all Archives, unstamped time.Duration) {
	ref := &placement.ArchiveRef{Volume: a.Volume, Archive: a.ID}
	unfinished := func(set *cluster.ShardSet) bool {
		return !set.Checked || all.Health(set)[plan.Whole] < len(set.Servers)
	}
	var step func(context.Context) error
	switch encoding := a.State == cluster.ArchiveEncoding; {
	case a.Expires && (all.Clock >= a.Until || unstamped >= stampEvery): // if it is not due, the entry saves the time that has run
		step = func(ctx context.Context) error { return k.propose(ctx, placement.ArchiveCommand{Expired: ref}) }
	case encoding && !a.HasSnapshot:
		step = func(ctx context.Context) error { return k.fail(ctx, a.ArchiveOrigin, "its snapshot was lost first") }
	case encoding && !slices.ContainsFunc(a.Sets, unfinished):
		step = func(ctx context.Context) error { return k.makeReady(ctx, a) }
	default:
		return
	}
	if done, _ := k.turns.try(a.ID); done != nil {
		k.tasks.Go(func() {
			defer done()
			if err := step(k.l.ctx); err != nil {
				k.l.cfg.Log.Debug("an archive's next step will be tried again", "archive", a.ID, "error", err)
			}
		})
	}
}

func (k *archivist) fail(ctx context.Context, a cluster.ArchiveOrigin, reason string) error {
	failed := &placement.FailedArchive{ArchiveRef: placement.ArchiveRef{Volume: a.Volume, Archive: a.ID}, Reason: reason}
	return k.propose(ctx, placement.ArchiveCommand{Failed: failed})
}

// ArchiveWork is what only the leader knows of an archive.
type ArchiveWork struct {
	Wait plan.Wait
	// Trouble is why a set's last task failed, if so.
	Trouble error
	// Encoded and Compared count the bytes of data, in the sets that are under way.
	Encoded, Compared int64
	// Rebuilding counts the shards that are being built or mended now.
	Rebuilding int
}

// ArchiveWork returns that of each archive. It is empty unless this manager leads.
func (m *Manager) ArchiveWork() map[cluster.VolumeID]ArchiveWork {
	all, l := map[cluster.VolumeID]ArchiveWork{}, m.leader.Load()
	if l == nil {
		return all
	}
	k := l.archivist
	k.mu.Lock()
	defer k.mu.Unlock()
	note := func(id cluster.VolumeID, change func(*ArchiveWork)) {
		w := all[id]
		change(&w)
		all[id] = w
	}
	for id, waits := range k.waits {
		note(id, func(w *ArchiveWork) { w.Wait = waits })
	}
	for id, r := range k.rests {
		note(id.Archive(), func(w *ArchiveWork) { w.Trouble = cmp.Or(w.Trouble, r.trouble) })
	}
	for key, p := range k.passes {
		note(key.set.Archive(), func(w *ArchiveWork) {
			w.Encoded += p.sums.Data * int64(one(key.work == wire.Encode))
			w.Compared += p.sums.Data * int64(one(key.work == wire.Compare))
		})
	}
	for key, j := range k.jobs {
		note(key.set.Archive(), func(w *ArchiveWork) { w.Rebuilding += len(j.Targets) * one(key.work == wire.Rebuild) })
	}
	return all
}
