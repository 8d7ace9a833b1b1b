package manager

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"causeway/internal/base/wait"
	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/control/snapshots"
)

// TakeSnapshot returns once the snapshot is ready. The entry that says so is last, with its Snapshots filled in.
func (m *Manager) TakeSnapshot(ctx context.Context, id cluster.VolumeID, q snapshots.Request, last placement.Command) error {
	return m.asLeader(func(l *leader) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(l.ctx, cancel)()
		done, err := l.snapshotter.turns.await(ctx, id)
		if err != nil {
			return err
		}
		defer wait.Signal(l.snapshotter.wake) // to delete the attempts that failed
		defer done()
		return l.takeSnapshot(ctx, id, q, last)
	})
}

// taker carries out the steps of one snapshots.Taking.
type taker struct {
	*leader
	volume  cluster.VolumeID
	request snapshots.Request
	id      cluster.SnapshotID
	// answers has each primary's units, as the last round left them. failed has the servers that last failed one.
	answers map[string][]wire.SnapshotUnit
	failed  []string
}

// takeSnapshot runs in the volume's turn.
func (l *leader) takeSnapshot(ctx context.Context, id cluster.VolumeID, q snapshots.Request, last placement.Command) error {
	t := taker{leader: l, volume: id, request: q}
	var taking snapshots.Taking
	var err error
	for began, ok := l.now(), true; err == nil; {
		step := taking.Next(ok, l.now()-began)
		if step.After > 0 {
			wait.Sleep(ctx, step.After)
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		switch step.Action {
		case snapshots.Probe:
			if !ok || t.countsDownServer(id) {
				t.wakeUnits(ctx, id)
			}
			err = t.check()
			ok = err == nil && t.round(ctx, wire.HoldWrites, step, t.primaries())
		case snapshots.Begin:
			var result placement.Result
			result, err = l.changeSnapshots(ctx, placement.Command{}, snapshots.Command{Volume: id, Begin: &q})
			t.id = cluster.SnapshotID(result.Epoch)
		case snapshots.Hold:
			ok = t.round(ctx, wire.HoldWrites, step, t.primaries())
		case snapshots.Cut:
			ok = t.round(ctx, wire.Cut, step, t.answers)
		case snapshots.Commit:
			err = t.commit(ctx, last)
		case snapshots.Done:
			return nil
		case snapshots.GiveUp:
			return t.refusal()
		}
	}
	return err
}

// commit lists the snapshot, once the log has the heads of its cuts as floors. So no disk from before it is ever trusted.
// A server of level 6 answers with the head before its cut, which is a floor too.
func (t *taker) commit(ctx context.Context, entry placement.Command) error {
	t.View(func(s *placement.State) {
		for _, units := range t.answers {
			for _, u := range units {
				floor := wire.Floor{Unit: u.Unit, Epoch: u.Position.Head.Epoch, Seq: u.Position.Head.Seq}
				if raises(s, floor) {
					t.floors.add(floor)
				}
			}
		}
	})
	if err := t.commitFloors(); err != nil {
		return err
	}
	_, err := t.changeSnapshots(ctx, entry, snapshots.Command{Volume: t.volume, Ready: &snapshots.Ready{Request: t.request, ID: t.id}})
	return err
}

// changeSnapshots returns the log's error, or the state's refusal.
func (l *leader) changeSnapshots(ctx context.Context, entry placement.Command, c snapshots.Command) (placement.Result, error) {
	entry.Snapshots = &c
	result, err := l.propose(ctx, &entry)
	return result, errors.Join(err, result.Err)
}

// check also refuses while a server is nearly full. After a snapshot every overwrite needs space, and no trim frees any.
func (t *taker) check() (err error) {
	t.withPlanner(func(e Evidence) {
		s := e.State
		if err = s.CheckSnapshot(t.volume, &t.request); err != nil {
			return
		}
		full := map[string]bool{}
		for _, u := range s.UnitsOf(t.volume) {
			for _, id := range u.CurrentCopies() {
				if e.Planner.OverFull(id) {
					full[s.Name(id)] = true
				}
			}
		}
		if len(full) > 0 {
			err = fmt.Errorf("no snapshot was taken, because overwrites would then need space, and that is short on %s "+
				"(full-percent is %d): delete snapshots, empty the trash, or add servers",
				words.Some(slices.Sorted(maps.Keys(full)), len(full)), s.Settings().FullPercent)
		}
	})
	return err
}

func (t *taker) primaries() map[string][]wire.SnapshotUnit {
	units := map[string][]wire.SnapshotUnit{}
	t.View(func(s *placement.State) {
		for _, u := range s.UnitsOf(t.volume) {
			units[s.Name(u.Primary)] = append(units[s.Name(u.Primary)], wire.SnapshotUnit{Unit: u.ID, Swapped: u.Swapped})
		}
	})
	return units
}

// round makes one call to each server, and reports whether every unit said yes in time.
func (t *taker) round(ctx context.Context, op wire.SnapshotOp, step snapshots.Step, units map[string][]wire.SnapshotUnit) bool {
	questions := map[string]wire.Snapshot{}
	for server, list := range units {
		questions[server] = wire.Snapshot{Op: op, ID: t.id, Hold: step.Hold, Units: list}
	}
	t.answers = askEachWithin[wire.Snapshot, []wire.SnapshotUnit](ctx, t.Manager, step.Within, wire.KindSnapshot, questions)
	agreed := func(asked, answer wire.SnapshotUnit) bool { return answer.Unit == asked.Unit && answer.Code == wire.OK }
	var failed []string
	for server, asked := range units {
		if !slices.EqualFunc(asked, t.answers[server], agreed) {
			failed = append(failed, server)
		}
	}
	if failed == nil {
		return true
	}
	slices.Sort(failed)
	t.failed = failed
	t.cfg.Log.Debug("a snapshot's step failed", "volume", t.volume, "step", step.Action, "servers", failed)
	return false
}

func (t *taker) refusal() error {
	return fmt.Errorf("no snapshot was taken, because not all of the volume's units on %s answered in time: "+
		"see `causeway status`, and try again", words.Some(t.failed, len(t.failed)))
}
