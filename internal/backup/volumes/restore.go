package volumes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"causeway/internal/backup"
	"causeway/internal/backup/place"
	"causeway/internal/base/words"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/gateway"
)

// Target says what a restored volume is called, and who may use it. With no lists and no Open, that is as in the backup.
type Target struct {
	Name             string
	Readers, Writers []string
	Open             bool
	// SkipDamaged lets the volume have zeros wherever the backup is damaged.
	SkipDamaged bool
}

// Restored is a new volume, with the ranges that are zeros for lack of their data.
type Restored struct {
	admin.Volume
	Holes []backup.Hole `json:"holes,omitempty"`
}

const unfinishedMark = ".restoring-"

func (t Target) unfinishedPrefix() string { return fmt.Sprintf("%.100s%s", t.Name, unfinishedMark) }

// unfinished returns what the volume is called while a cluster's backup is restored into it.
func (t Target) unfinished(cluster, ref string) string {
	return fmt.Sprintf("%s%08x", t.unfinishedPrefix(), uint32(gateway.NonceFor(t.Name+" "+cluster+" "+ref)))
}

// withListsOf gives a target the backup's access lists, unless it has its own.
func (t Target) withListsOf(b backup.Backup) Target {
	if t.Readers == nil && t.Writers == nil && !t.Open {
		t.Readers, t.Writers, t.Open = b.Readers, b.Writers, len(b.Readers)+len(b.Writers) == 0
	}
	return t
}

// CheckTarget refuses at the start a name or a list that would be refused at the end.
func (c *Cluster) CheckTarget(ctx context.Context, b backup.Backup, t Target) error {
	t = t.withListsOf(b)
	if err := c.checkFree(ctx, t.Name); err != nil {
		return err
	}
	return c.admin.CheckLists(ctx, t.Readers, t.Writers)
}

// Restore makes a new volume from a backup.
//
// Until it is whole it has another name, and only this client may open it. That name follows from the backup and the
// target, so the same command finds it again.
func (c *Cluster) Restore(ctx context.Context, from *backup.Archive, b backup.Backup, t Target) (Restored, error) {
	t = t.withListsOf(b)
	if err := cmp.Or(from.Keys.CheckOpen(b), c.CheckTarget(ctx, b, t)); err != nil {
		return Restored{}, err
	}
	if known, err := from.WithFindings(ctx, []backup.Backup{b}); err == nil && known[0].State == backup.Damaged {
		from.Notef("Backup %s is damaged, since %s. `causeway backup list` shows which are whole.", b.Ref(), words.And(known[0].Faults))
	}
	if err := c.adopt(ctx, from, b, t); err != nil {
		return Restored{}, err
	}
	name := t.unfinished(b.Cluster, b.Ref())
	v, err := c.takeOver(ctx, name)
	isNew := hasCode(err, admin.NotFound)
	if isNew {
		v, err = c.create(ctx, name, b, from.Watcher)
	} else if err == nil {
		from.Notef("Going on with the unfinished volume %s.", name)
	}
	if err != nil {
		return Restored{}, err
	}
	holes, err := c.fill(ctx, v, from, b, t)
	if isNew && errors.Is(err, errNoSpace) { // which frees what it took, and has the next attempt placed on the servers that have space then
		_, notDeleted := c.admin.DeleteVolume(ctx, v, admin.DeleteOptions{Now: true})
		if logged(notDeleted) == nil {
			return Restored{}, err
		}
	}
	if err == nil {
		v, err = c.publish(ctx, v, t)
	}
	if err != nil {
		return Restored{}, stoppedRestore(cmp.Or(context.Cause(ctx), err), name)
	}
	if err := c.checkPublished(ctx, v); err != nil {
		return Restored{}, err
	}
	return Restored{c.restoreSettings(ctx, v, b, from.Watcher), holes}, nil
}

func stoppedRestore(cause error, unfinished string) error {
	discard := fmt.Sprintf("`causeway volume delete %s --now --force`", unfinished)
	if _, hasHoles := errors.AsType[*backup.Incomplete](cause); hasHoles {
		return fmt.Errorf("%w: put a sound copy of it back, and run the command again to go on. "+
			"With none, add --skip-damaged, which leaves zeros there and lists them. "+
			"Or else restore a backup that `causeway backup verify` calls whole, and discard this attempt with %s", cause, discard)
	}
	if _, unserved := errors.AsType[*backup.BadObject](cause); unserved && !errors.Is(cause, place.ErrArchived) {
		return fmt.Errorf("%w: run the command again to go on, or give up with %s. "+
			"If that object stays unreadable, run `causeway backup verify`, after which --skip-damaged passes over it", cause, discard)
	}
	return fmt.Errorf("%w: run the command again to go on, or give up with %s", cause, discard)
}

// restoreSettings comes last, since a limit would slow the restore, and a scheduled snapshot would catch it half done.
// The data is whole by then, so a failure is only noted. No lock is restored: it would keep a trial's volume from being deleted.
func (c *Cluster) restoreSettings(ctx context.Context, v admin.Volume, b backup.Backup, w *backup.Watcher) admin.Volume {
	for _, l := range b.Limits {
		limited, err := c.admin.SetLimit(ctx, v.Name, admin.Limit(l))
		if logged(err) != nil {
			w.Notef("The volume lacks its limits (%v): set them with `causeway volume limit %s`.", err, v.Name)
			break
		}
		v = limited
	}
	s := b.Schedule
	if s.Hourly+s.Daily+s.Weekly == 0 {
		return v
	}
	command := fmt.Sprintf("causeway snapshot schedule %s --hourly %d --daily %d --weekly %d", v.Name, s.Hourly, s.Daily, s.Weekly)
	if s.LockSeconds > 0 {
		command += fmt.Sprintf(" --lock %.0fs", s.LockSeconds)
	}
	_, err := c.admin.ScheduleSnapshots(ctx, admin.Retention{Volume: v.Name, Hourly: s.Hourly, Daily: s.Daily, Weekly: s.Weekly})
	switch {
	case logged(err) != nil:
		w.Notef("The volume lacks its schedule of snapshots (%v): run `%s`.", err, command)
	case s.LockSeconds > 0:
		w.Notef("The volume has its schedule of snapshots, but not the lock, which would keep it from being deleted. To lock them, run `%s`.", command)
	default:
		w.Notef("The volume has its schedule of snapshots: %d hourly, %d daily and %d weekly.", s.Hourly, s.Daily, s.Weekly)
	}
	return v
}

var errLoss = errors.New("a loss of writes")

// checkPublished looks for a loss in the moment before the rename. Only one that it finds is a reason to delete the volume.
func (c *Cluster) checkPublished(ctx context.Context, v admin.Volume) error {
	err := c.checkNoLoss(ctx, v)
	switch {
	case errors.Is(err, errLoss):
		return fmt.Errorf("volume %s may lack data (%w): delete it, and run the command again", v.Name, err)
	case err != nil:
		return fmt.Errorf("volume %s is restored, but a last check got no answer (%w): it is whole unless `causeway decisions` shows "+
			"that a loss of its writes was accepted after epoch %d", v.Name, err, c.epoch)
	}
	return nil
}

// checkNoLoss fails if an operator has chosen another copy of one of a volume's units since this command began.
// That shuts out a restore that is still writing, but not one that has had its last answer.
func (c *Cluster) checkNoLoss(ctx context.Context, v admin.Volume) error {
	decisions, err := c.admin.Decisions(ctx, admin.DecisionFilter{Since: c.epoch})
	if err != nil {
		return err
	}
	for _, d := range decisions {
		if d.Action != string(placement.ActionAccept) {
			continue
		}
		accepted, err := c.admin.Explain(ctx, d.Epoch)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(accepted.Changes, func(u admin.Change) bool { return u.ID.Volume() == v.ID }) {
			return fmt.Errorf("%w to %s was accepted in epoch %d", errLoss, v.Name, d.Epoch)
		}
	}
	return nil
}

func (c *Cluster) checkFree(ctx context.Context, name string) error {
	if err := placement.CheckVolumeName(name); err != nil {
		return err
	}
	_, err := c.admin.Volume(ctx, name)
	if hasCode(err, admin.NotFound) {
		return nil
	}
	return cmp.Or(err, fmt.Errorf("volume %s exists, and a restore overwrites nothing: give a free name with --as", name))
}

// adopt renames for this restore the volume that one of an earlier backup has left, and notes any others.
//
// That restore may still be running. It can publish the volume only under the name that it knows, and a volume passes only
// to backups with higher numbers, so it never has that name again. Thus no restore publishes what another has written.
func (c *Cluster) adopt(ctx context.Context, from *backup.Archive, b backup.Backup, t Target) error {
	left, err := c.admin.Volumes(ctx)
	if err != nil {
		return err
	}
	own := t.unfinished(b.Cluster, b.Ref())
	hasOwn := slices.ContainsFunc(left, func(v admin.Volume) bool { return v.Name == own })
	left = slices.DeleteFunc(left, func(v admin.Volume) bool { return v.Name == own || !strings.HasPrefix(v.Name, t.unfinishedPrefix()) })
	if len(left) == 0 {
		return nil
	}
	older, deleted, err := from.Earlier(ctx, b)
	if err != nil {
		return err
	}
	for _, v := range left {
		madeFor := func(e backup.Backup) bool { return t.unfinished(b.Cluster, e.Ref()) == v.Name }
		ofOlder := slices.ContainsFunc(older, func(e backup.Backup) bool { return madeFor(e) && e.SameLayout(b.Shape) })
		ofDeleted := slices.ContainsFunc(deleted, madeFor) && shapeOf(v).SameLayout(b.Shape)
		fits := v.Size <= b.Snapshot.Size && (ofOlder || ofDeleted)
		if hasOwn || !fits {
			from.Notef("Volume %s is of another restore. Unless that is running, delete it with `causeway volume delete %[1]s --now --force`.", v.Name)
			continue
		}
		if _, err := c.takeOver(ctx, v.Name); err != nil {
			return err
		}
		_, err := c.admin.RenameVolume(ctx, admin.Renaming{Name: v.Name, ID: v.ID, To: own, Force: true})
		if logged(err) != nil {
			return err
		}
		hasOwn = true
	}
	return nil
}

// takeOver returns the volume that an interrupted restore left. Any restore that is still writing to it is fenced.
func (c *Cluster) takeOver(ctx context.Context, name string) (admin.Volume, error) {
	v, err := c.admin.Volume(ctx, name)
	hasClients := v.Owner != nil || len(v.Sharers)+len(v.Away)+len(v.Outdated) > 0
	if err == nil && hasClients {
		_, err = c.admin.ReleaseVolume(ctx, v, admin.Releasing{NoBar: true})
	}
	return v, logged(err)
}

// create keeps as much of the backup's shape as the cluster allows.
func (c *Cluster) create(ctx context.Context, name string, b backup.Backup, w *backup.Watcher) (v admin.Volume, err error) {
	spec := admin.NewVolume{Name: name, Size: b.Snapshot.Size, Shared: b.Shared, Writers: []string{c.client},
		Striping: admin.Striping{Stripe: cmp.Or(b.Stripe, admin.NoStripe), StripeWidth: b.StripeWidth}}
	var first error
	for _, spec.UnitSize = range []int64{b.UnitSize, 0} {
		for _, spec.Copies = range []int{b.Copies, 0} {
			v, err = c.admin.CreateVolume(ctx, spec)
			if err == nil && first != nil {
				w.Notef("The volume cannot have its old units and copies here (%v).", first)
			}
			if !hasCode(err, admin.Refused) {
				return v, err
			}
			first = cmp.Or(first, err)
		}
	}
	return v, first
}

func (c *Cluster) fill(ctx context.Context, v admin.Volume, from *backup.Archive, b backup.Backup, t Target) ([]backup.Hole, error) {
	to, err := c.openAlone(ctx, v, b.Snapshot.Size)
	if err != nil {
		return nil, err
	}
	defer to.Close()
	if to.filling, err = c.planFilling(ctx, v, from, b, to); err != nil {
		return nil, err
	}
	writing, stop := context.WithCancel(ctx)
	shortage := make(chan error, 1)
	go func() {
		defer stop()
		shortage <- to.filling.watch(writing)
	}()
	err = from.Restore(writing, b, to)
	stop()
	if short := <-shortage; short != nil && err != nil {
		return nil, short
	}
	err = cmp.Or(err, ctx.Err())
	if incomplete, hasHoles := errors.AsType[*backup.Incomplete](err); hasHoles && t.SkipDamaged {
		return incomplete.Holes, to.Zero(ctx, incomplete.Ranges()) // the volume may have an earlier backup's data there
	}
	return nil, err
}

// openAlone opens an unfinished volume at a size, and closes it to every other client.
func (c *Cluster) openAlone(ctx context.Context, v admin.Volume, size int64) (*device, error) {
	if v.Size > size {
		return nil, fmt.Errorf("%s has been resized", v.Name)
	}
	// An earlier release, or an operator, may have left it open to others.
	_, err := c.admin.SetAccess(ctx, admin.Access{Name: v.Name, Writers: []string{c.client}, Force: true})
	if logged(err) != nil {
		return nil, err
	}
	if v.Size < size { // it was made for an earlier backup
		if _, err := c.admin.ResizeVolume(ctx, v.Name, size); err != nil {
			return nil, err
		}
	}
	return c.open(ctx, v.Name, v.ID, 0)
}

// publish sets the name and the lists in one step, so that no other restore can close the volume in between.
func (c *Cluster) publish(ctx context.Context, v admin.Volume, t Target) (admin.Volume, error) {
	// If the clean disconnect was lost, this client would stay the owner.
	if _, err := c.takeOver(ctx, v.Name); err != nil {
		return v, err
	}
	if err := c.checkNoLoss(ctx, v); err != nil {
		return v, err
	}
	// Forced, so that a dead gateway holds up no restore.
	return c.admin.RenameVolume(ctx, admin.Renaming{Name: v.Name, ID: v.ID, To: t.Name, Force: true,
		Readers: t.Readers, Writers: t.Writers, Open: t.Open})
}
