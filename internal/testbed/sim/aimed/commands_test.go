package aimed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
)

// admin returns a client that takes only the leader's answers.
func (r *run) admin() *admin.Client {
	client := r.Admin()
	client.AcceptStale = false
	return client
}

// effect is how a command shows in the log, and what it does to the model.
type effect struct {
	inLog func(*placement.State) bool
	apply func()
}

// decide looks up a command that got no answer. It needs a leader that has applied the whole log.
func (r *run) decide() {
	if r.undecided == nil {
		return
	}
	var found bool
	r.View(func(s *placement.State) { found = r.undecided.inLog(s) })
	r.note("the last command took effect: %t", found)
	if found {
		r.undecided.apply()
	}
	r.undecided = nil
}

// answered takes a command's outcome. If that says neither yes nor no, clients and commands rest until the fault is over.
func (r *run) answered(verb, object string, err error, e effect) {
	r.note("%s %s: %v", verb, object, err)
	refusal, _ := errors.AsType[*admin.Error](err)
	switch {
	case err == nil || admin.IsPending(err):
		r.tally.add(verb)
		e.apply()
	case refusal != nil && refusal.Code == admin.Refused:
	default:
		r.undecided = &e
	}
	if err != nil && !r.damaged {
		r.excuse(fmt.Errorf("%s %s failed", verb, object))
	}
}

func refOf(snapshot *export) admin.SnapshotRef {
	volume, name, _ := cluster.SplitExport(snapshot.name)
	return admin.SnapshotRef{Volume: volume, Name: name}
}

func isReady(s *placement.State, ref admin.SnapshotRef) bool {
	_, found := s.SnapshotsOf(s.VolumeNamed(ref.Volume).ID).Named(ref.Name)
	return found
}

func (r *run) isCloned(snapshot *export) bool {
	return slices.ContainsFunc(r.family, func(v *volume) bool { return v.parent == snapshot })
}

func (r *run) takeSnapshot(v *volume) {
	if r.undecided != nil {
		return
	}
	name := r.newName("s")
	_, err := r.admin().CreateSnapshot(r.Context(), admin.NewSnapshot{Volume: v.name, Name: name})
	r.answered("snapshot", v.name+"@"+name, err, effect{
		func(s *placement.State) bool { return isReady(s, admin.SnapshotRef{Volume: v.name, Name: name}) },
		func() { v.snapshotTaken(name) },
	})
}

func (r *run) deleteSnapshot(v *volume) {
	free := slices.DeleteFunc(slices.Clone(v.snapshots), r.isCloned)
	if len(free) == 0 || r.undecided != nil {
		return
	}
	snapshot := pick(r.dice, free)
	_, err := r.admin().DeleteSnapshot(r.Context(), refOf(snapshot))
	r.answered("delete", snapshot.name, err, effect{
		func(s *placement.State) bool { return !isReady(s, refOf(snapshot)) },
		func() { v.snapshotDeleted(snapshot) },
	})
}

func (r *run) rollBack(v *volume) {
	open := v.snapshots
	for len(open) > 0 && slices.ContainsFunc(open[1:], r.isCloned) {
		open = open[1:]
	}
	if len(open) == 0 || r.undecided != nil {
		return
	}
	var before cluster.Epoch
	r.View(func(s *placement.State) { before = s.Epoch() })
	snapshot := pick(r.dice, open)
	_, err := r.admin().RollBackVolume(r.Context(), admin.Rollback{SnapshotRef: refOf(snapshot)})
	r.answered("rollback", snapshot.name, err, effect{
		func(s *placement.State) bool { return s.VolumeNamed(v.name).Rollback.Epoch > before },
		func() { v.rolledBack(snapshot) },
	})
}

func (r *run) clone(v *volume) {
	if len(v.snapshots) == 0 || len(r.family) > cluster.MaxAncestors || r.undecided != nil {
		return
	}
	snapshot, name := pick(r.dice, v.snapshots), r.newName("c")
	_, err := r.admin().CloneVolume(r.Context(), admin.NewClone{Volume: v.name, Snapshot: refOf(snapshot).Name, Name: name})
	r.answered("clone", snapshot.name+" as "+name, err, effect{
		func(s *placement.State) bool { return s.VolumeNamed(name) != nil },
		func() { r.family = append(r.family, cloneOf(snapshot, name)) },
	})
}

// flatten edits the volume meanwhile.
func (r *run) flatten(v *volume) {
	if r.undecided != nil {
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), time.Minute)
	defer cancel()
	outcome := make(chan error, 1)
	go func() {
		_, err := r.admin().FlattenVolume(ctx, v.name, func(admin.Flattening) {})
		outcome <- err
	}()
	r.edit(v)
	r.answered("flatten", v.name, <-outcome, effect{
		func(s *placement.State) bool { return s.VolumeNamed(v.name).Parent == cluster.Parent{} },
		func() { v.parent = nil },
	})
}

// thinOut keeps the family small. The youngest volume has no clones.
func (r *run) thinOut(mostVolumes int) {
	const mostSnapshots = 3
	for len(r.family) > mostVolumes {
		youngest := r.family[len(r.family)-1]
		shown, err := r.admin().Volume(r.Context(), youngest.name)
		r.Must(err)
		_, err = r.admin().DeleteVolume(r.Context(), shown, admin.DeleteOptions{Force: true, Now: true})
		r.Must(err)
		r.note("destroy %s", youngest.name)
		r.family = r.family[:len(r.family)-1]
	}
	for _, v := range r.family {
		if len(v.snapshots) > mostSnapshots {
			r.deleteSnapshot(v)
		}
	}
}
