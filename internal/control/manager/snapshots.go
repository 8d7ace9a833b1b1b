package manager

import (
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/control/snapshots"
)

const (
	// reviewSnapshotsEvery is how often the leader looks through the volumes for work.
	reviewSnapshotsEvery = time.Second
	// scheduledAtOnce spreads the snapshots that are due on the hour.
	scheduledAtOnce = 16
	// retryScheduleAfter is the pause after a scheduled snapshot has failed.
	retryScheduleAfter = time.Minute
	// A deletion that makes no progress is asked about ever more seldom.
	firstPrunePause, lastPrunePause = 50 * time.Millisecond, 2 * time.Second
	// stampEvery bounds what a change of leader adds to a lock.
	stampEvery = 10 * time.Minute
)

// snapshotter does the work on snapshots that no operator waits for: schedules, upkeep and deletions.
type snapshotter struct {
	l    *leader
	wake chan struct{}
	// A volume takes one snapshot at a time, in its turn. Upkeep needs that too, since it gives up a pending one.
	turns, pruning turns
	scheduled      *semaphore.Weighted
	tasks          sync.WaitGroup

	// failures has an error for each volume whose schedule is failing, and waits the last of snapshots.Set.Weigh.
	failures, waits sync.Map
}

func newSnapshotter(l *leader) *snapshotter {
	return &snapshotter{l: l, wake: make(chan struct{}, 1), scheduled: semaphore.NewWeighted(scheduledAtOnce)}
}

// scheduleFailure is why a scheduled snapshot was not taken, and when.
type scheduleFailure struct {
	err error
	at  time.Duration
}

// SnapshotTrouble is what only the leader knows of a volume's snapshots.
type SnapshotTrouble struct {
	// Overdue is why the snapshot that the schedule asks for has not been taken.
	Overdue error
	// Waits is as in snapshots.Set.Weigh.
	Waits map[wire.Code]int
}

// SnapshotTrouble takes no lock, so it may be called within View. It is zero unless this manager leads.
func (m *Manager) SnapshotTrouble(id cluster.VolumeID) (t SnapshotTrouble) {
	l := m.leader.Load()
	if l == nil {
		return t
	}
	if failure, found := l.snapshotter.failures.Load(id); found {
		t.Overdue = failure.(scheduleFailure).err
	}
	if waits, found := l.snapshotter.waits.Load(id); found {
		t.Waits = waits.(map[wire.Code]int)
	}
	return t
}

func (k *snapshotter) run() {
	defer k.tasks.Wait()
	for {
		select {
		case <-k.l.ctx.Done():
			return
		case <-k.wake:
		case <-time.After(reviewSnapshotsEvery):
		}
		if wantsStamp := k.review(); wantsStamp {
			_, _ = k.l.propose(k.l.ctx, &placement.Command{}) // the next review tries again
		}
	}
}

// review starts the work that is due.
func (k *snapshotter) review() (wantsStamp bool) {
	k.l.withPlanner(func(e Evidence) {
		s, now := e.State, e.Planner.Clock(e.Now)
		if s.Restoring() {
			return
		}
		unstamped := now-s.Clock(placement.Stamp{}) >= stampEvery
		for id, set := range s.SnapshotSets() {
			wantsStamp = wantsStamp || unstamped && set.Timed()
			if set.WantsPruning() {
				k.start(&k.pruning, id, k.prune)
			}
			switch {
			case set.WantsUpkeep(now):
				k.start(&k.turns, id, k.upkeep)
			case s.DueSnapshot(id, time.Now()) == nil:
				k.failures.Delete(id)
			case !k.failedLately(id):
				k.start(&k.turns, id, k.takeScheduled)
			}
		}
	})
	return wantsStamp
}

func (k *snapshotter) failedLately(id cluster.VolumeID) bool {
	failure, found := k.failures.Load(id)
	return found && k.l.now()-failure.(scheduleFailure).at < retryScheduleAfter
}

// start does nothing while the volume's turn is taken.
func (k *snapshotter) start(t *turns, id cluster.VolumeID, work func(cluster.VolumeID)) {
	if done, _ := t.try(id); done != nil {
		k.tasks.Go(func() {
			defer done()
			work(id)
		})
	}
}

func (k *snapshotter) upkeep(id cluster.VolumeID) {
	_, _ = k.l.changeSnapshots(k.l.ctx, placement.Command{}, snapshots.Command{Volume: id}) // the next review tries again
}

func (k *snapshotter) takeScheduled(id cluster.VolumeID) {
	if k.scheduled.Acquire(k.l.ctx, 1) != nil {
		return
	}
	// One that has to try again gives up its place, or a dead rack would hold back the volumes that it does not touch.
	release := sync.OnceFunc(func() { k.scheduled.Release(1) })
	defer release()
	defer time.AfterFunc(reviewSnapshotsEvery/4, release).Stop()

	var due *snapshots.Request
	k.l.View(func(s *placement.State) { due = s.DueSnapshot(id, time.Now()) })
	if due == nil {
		return
	}
	err := k.l.takeSnapshot(k.l.ctx, id, *due, placement.Command{})
	if err != nil && k.l.ctx.Err() == nil {
		k.l.cfg.Log.Warn("a scheduled snapshot failed, and will be tried again", "volume", id, "reason", err)
		k.failures.Store(id, scheduleFailure{err, k.l.now()})
	}
}

// prune asks a volume's units until they agree with the log.
func (k *snapshotter) prune(id cluster.VolumeID) {
	defer k.waits.Delete(id)
	for pause := time.Duration(0); wait.Sleep(k.l.ctx, pause); {
		set, units, questions := k.pruneQuestions(id)
		if !set.WantsPruning() {
			return
		}
		answers := askEachWithin[wire.Prune, wire.Pruned](k.l.ctx, k.l.Manager, holdingsWait, wire.KindPrune, questions)
		news, waits := set.Weigh(slices.Collect(maps.Values(answers)), units)
		k.waits.Store(id, waits)
		pause = min(max(pause+pause/8, firstPrunePause), lastPrunePause)
		if news == nil {
			continue
		}
		if _, err := k.l.changeSnapshots(k.l.ctx, placement.Command{}, snapshots.Command{Volume: id, Pruned: news}); err != nil {
			return
		}
		pause = firstPrunePause
	}
}

func (k *snapshotter) pruneQuestions(id cluster.VolumeID) (set snapshots.Set, units int, questions map[string]wire.Prune) {
	questions = map[string]wire.Prune{}
	var cramped []cluster.NodeID
	k.l.withPlanner(func(e Evidence) { cramped = e.Planner.Cramped() })
	k.l.View(func(s *placement.State) {
		set, units = s.SnapshotsOf(id), len(s.UnitsOf(id))
		if !s.MayPrune(id) {
			return
		}
		noFormerCopies := s.NoFormerCopies(id)
		for _, u := range s.UnitsOf(id) {
			q, found := questions[s.Name(u.Primary)]
			if !found {
				q = set.Prune(s.Epoch())
				q.Units, q.NoFormerCopies, q.Cramped = map[cluster.UnitID]cluster.Epoch{}, noFormerCopies, cramped
				q.WantsBegan = set.Doubted != 0
				questions[s.Name(u.Primary)] = q
			}
			q.Units[u.ID] = u.Epoch
		}
	})
	return set, units, questions
}
