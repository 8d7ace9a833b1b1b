package placement

import (
	"errors"
	"fmt"
	"slices"

	"causeway/internal/archive/plan"
	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/control/fact"
	"causeway/internal/control/snapshots"
)

// This file keeps the records of archives, from level 8, and shard_sets.go those of their sets.
//
// An archive is listed in its volume's record, so gateways, catalogs and backups have it as they have that. No unit
// depends on one. So what needs it is only its readers and its clones, and it outlives its snapshot once it is ready.

// The actions on archives.
const (
	ActionArchive         Action = "archive"
	ActionDeleteArchive   Action = "delete-archive"
	ActionUndeleteArchive Action = "undelete-archive"
	ActionShardMove       Action = "shard-move"
)

// ArchiveCommand is one entry of the log. One field is set.
type ArchiveCommand struct {
	// An operator asks for these.
	Create   *NewArchive    `cbor:",omitempty"`
	Delete   *DeleteArchive `cbor:",omitempty"`
	Undelete *ArchiveRef    `cbor:",omitempty"`
	// The rest are the leader's own.
	Sets []plan.Change `cbor:",omitempty"`
	// Ready says that every server has just shown its shards. Verified says that they have all been read again.
	Ready, Verified *ArchiveRef `cbor:",omitempty"`
	// Failed gives up one that is being encoded, and Expired destroys one whose time in the trash is up.
	Failed  *FailedArchive `cbor:",omitempty"`
	Expired *ArchiveRef    `cbor:",omitempty"`
}

// ArchiveRef names an archive.
type ArchiveRef struct{ Volume, Archive cluster.VolumeID }

// NewArchive has the leader's choice of servers.
type NewArchive struct {
	Volume   cluster.VolumeID
	Snapshot cluster.SnapshotID
	Code     cluster.Code
	Key      cluster.Nonce
	// Sets have only their Servers, Data and Stored.
	Sets []*cluster.ShardSet
}

// DeleteArchive puts an archive in the trash. One that is not ready is destroyed, since nobody has ever read it.
type DeleteArchive struct {
	ArchiveRef
	// Now destroys it in any case.
	Now bool `cbor:",omitempty"`
}

// FailedArchive says why, in the leader's words.
type FailedArchive struct {
	ArchiveRef
	Reason string
}

// ErrNoArchives refuses an archive below level 8.
var ErrNoArchives = errors.New("archives need level 8: see `causeway upgrade status`, and run `causeway upgrade finish`")

var errArchiveGone = errors.New("that archive has just been deleted, so nothing was done: see `causeway archive list`")

func (t *txn) changeArchives(c *ArchiveCommand) error {
	switch {
	case t.before(8):
		return ErrNoArchives
	case c.Create != nil:
		return t.createArchive(c.Create)
	case c.Delete != nil:
		return t.withArchive(c.Delete.ArchiveRef, func(v *volume, a cluster.Archive) error { return t.deleteArchive(v, a, c.Delete.Now) })
	case c.Undelete != nil:
		return t.withArchive(*c.Undelete, t.undeleteArchive)
	case c.Ready != nil:
		return t.withArchive(*c.Ready, t.readyArchive)
	case c.Verified != nil:
		return t.withArchive(*c.Verified, t.noteVerified)
	case c.Failed != nil:
		return t.withArchive(c.Failed.ArchiveRef, func(v *volume, a cluster.Archive) error { return t.failArchive(v, a, c.Failed.Reason) })
	case c.Expired != nil:
		return t.withArchive(*c.Expired, t.expireArchive)
	}
	for i := range c.Sets {
		t.changeSet(&c.Sets[i])
	}
	return nil
}

func (t *txn) withArchive(ref ArchiveRef, do func(*volume, cluster.Archive) error) error {
	if v := t.volumes[ref.Volume]; v != nil {
		if a, found := v.Archive(ref.Archive); found {
			return do(v, a)
		}
	}
	return errArchiveGone
}

// CheckArchive returns why a volume cannot have a new archive, if so.
func (s *State) CheckArchive(id cluster.VolumeID) error {
	v := s.volumes[id]
	if v == nil || v.Trash != nil {
		return ErrVolumeGone
	}
	live, archived := v.LiveArchive()
	switch {
	case s.Level() < 8:
		return ErrNoArchives
	case archived:
		return fmt.Errorf("volume %s already has the archive %s: see `causeway archive list %[1]s`, and delete that one first", v.Name, live.Name())
	case len(v.Archives) >= cluster.MaxArchives:
		return fmt.Errorf("volume %s has %d archives in the trash, which is the limit: destroy one with `causeway archive delete %[1]s@%[3]s --now`",
			v.Name, len(v.Archives), v.Archives[0].Name())
	case v.Parent != cluster.Parent{}:
		return fmt.Errorf("volume %s is a clone: run `causeway volume flatten %[1]s` first", v.Name)
	case slices.ContainsFunc(v.Records, func(u *Unit) bool { return u.Incomplete }):
		return fmt.Errorf("volume %s has lost data, and an archive must have all of it: copy what is left to a new volume, and archive that", v.Name)
	}
	return v.needsSizes()
}

// CheckSets refuses to take the cluster past its limit.
func (s *State) CheckSets(more int) error {
	if len(s.p.ShardSets)+more > cluster.MaxSets {
		return fmt.Errorf("%s of shards would take the cluster past its limit of %d: delete an archive with --now",
			words.Count(more, "more set"), cluster.MaxSets)
	}
	return nil
}

func (t *txn) createArchive(c *NewArchive) error {
	if err := errors.Join(t.CheckArchive(c.Volume), t.CheckSets(len(c.Sets))); err != nil {
		return err
	}
	v := t.volumes[c.Volume]
	snapshot, found := v.Snapshots.Ready(c.Snapshot)
	if !found {
		return snapshots.ErrGone
	}
	misplaced := func(set *cluster.ShardSet) bool {
		return set == nil || set.Code() != c.Code || !t.isSpread(set.Servers)
	}
	if !slices.Contains(cluster.Codes, c.Code) || len(c.Sets) != c.Code.Sets(snapshot.Size) || slices.ContainsFunc(c.Sets, misplaced) {
		return errors.New("the servers or the volume changed while the archive was planned, so nothing was done: run the command again")
	}
	a := cluster.Archive{State: cluster.ArchiveEncoding, ArchiveOrigin: cluster.ArchiveOrigin{ID: t.p.LastVolume + 1, Key: c.Key, Volume: v.ID,
		Code: c.Code, Snapshot: snapshot.ID, SnapshotName: snapshot.Name, Size: snapshot.Size, Wall: snapshot.Wall}}
	for v.hasSnapshotNamed(a.Name()) {
		a.ID++
	}
	t.p.LastVolume = a.ID
	for i, set := range c.Sets {
		t.putSet(&cluster.ShardSet{ID: cluster.SetOf(a.ID, i), Servers: set.Servers, Data: set.Data, Stored: set.Stored}, v.ID)
	}
	v.Archives = append(slices.Clip(v.Archives), a)
	t.noteClones(v.ID)
	t.decideArchive(v, a, ActionArchive, fact.Fact{Kind: fact.ArchiveBegun, Value: a.Code.String(), Others: []string{a.SnapshotName}})
	return nil
}

func (v *volume) hasSnapshotNamed(name string) bool {
	_, found := v.Snapshots.Named(name)
	return found
}

func (t *txn) decideArchive(v *volume, a cluster.Archive, action Action, f fact.Fact) {
	f.Other = a.Name()
	t.decideVolume(v, action, f)
}

// setArchive replaces one of a volume's.
func (v *volume) setArchive(a cluster.Archive) {
	v.Archives = slices.Clone(v.Archives)
	v.Archives[slices.IndexFunc(v.Archives, func(o cluster.Archive) bool { return o.ID == a.ID })] = a
}

func (t *txn) readyArchive(v *volume, a cluster.Archive) error {
	unchecked := func(set *cluster.ShardSet) bool { return !set.Checked }
	if a.State != cluster.ArchiveEncoding || slices.ContainsFunc(t.SetsOf(a.ID), unchecked) {
		return nil
	}
	a.State, a.Verified = cluster.ArchiveReady, t.cmd.Stamp.Wall
	v.setArchive(a)
	t.noteClones(v.ID)
	t.decideArchive(v, a, ActionArchive, fact.Fact{Kind: fact.ArchiveReady})
	return nil
}

func (t *txn) noteVerified(v *volume, a cluster.Archive) error {
	a.Verified = t.cmd.Stamp.Wall
	v.setArchive(a)
	t.decideArchive(v, a, ActionArchive, fact.Fact{Kind: fact.ArchiveVerified})
	return nil
}

func (t *txn) failArchive(v *volume, a cluster.Archive, reason string) error {
	if a.State == cluster.ArchiveEncoding {
		a.State = cluster.ArchiveFailed
		v.setArchive(a)
		t.noteClones(v.ID)
		t.decideArchive(v, a, ActionArchive, fact.Fact{Kind: fact.ArchiveFailed, Value: reason})
	}
	return nil
}

func (t *txn) deleteArchive(v *volume, a cluster.Archive, now bool) error {
	if err := t.guardArchive(v, a); err != nil {
		return err
	}
	switch {
	case now || a.State != cluster.ArchiveReady:
		t.destroyArchive(v, a)
	case a.Trashed == 0:
		a.Trashed, a.Until = t.epoch().epoch, t.p.Clock.Now+t.p.Settings.TrashFor
		v.setArchive(a)
		t.decideArchive(v, a, ActionDeleteArchive, fact.Fact{Kind: fact.ArchiveTrashed, Duration: t.p.Settings.TrashFor})
	default:
		t.result.Volume = v.Volume
	}
	return nil
}

func (t *txn) undeleteArchive(v *volume, a cluster.Archive) error {
	t.result.Volume = v.Volume
	if a.Trashed == 0 {
		return nil
	}
	if live, archived := v.LiveArchive(); archived {
		return fmt.Errorf("volume %s now has the archive %s: delete that one first", v.Name, live.Name())
	}
	a.Trashed, a.Until = 0, 0
	v.setArchive(a)
	t.decideArchive(v, a, ActionUndeleteArchive, fact.Fact{Kind: fact.ArchiveUndeleted})
	return nil
}

// ArchiveExpires reports whether time alone may destroy an archive. As with a volume, it may not if a restore has found it in the trash.
func (s *State) ArchiveExpires(a cluster.Archive) bool { return a.Trashed > s.p.Restored }

func (t *txn) expireArchive(v *volume, a cluster.Archive) error {
	if t.ArchiveExpires(a) && t.p.Clock.Now >= a.Until && len(t.ArchiveClones(a)) == 0 {
		t.destroyArchive(v, a)
	}
	return nil
}

func (t *txn) destroyArchive(v *volume, a cluster.Archive) {
	t.forgetArchive(a)
	v.Archives = slices.DeleteFunc(slices.Clone(v.Archives), func(o cluster.Archive) bool { return o.ID == a.ID })
	t.noteClones(v.ID)
	t.decideArchive(v, a, ActionDeleteArchive, fact.Fact{Kind: fact.ArchiveDestroyed})
}

// forgetArchive has the servers delete an archive's shards, as they do a destroyed volume's units.
func (t *txn) forgetArchive(a cluster.Archive) {
	open := t.epoch()
	open.volumes = append(open.volumes, a.ID)
	open.noteServers(t.shards.holdersOf(a.Volume))
	t.dropSets(a)
	t.noteDestroyed(&volume{Volume: cluster.Volume{ID: a.ID}})
}

// ArchiveClones names the volumes that read from an archive, in the trash too.
func (s *State) ArchiveClones(a cluster.Archive) []string {
	return s.Clones(a.Volume)[a.AsSnapshot().ID]
}

// guardArchive refuses to delete an archive that has clones, or whose snapshot is locked. It may be that snapshot's last copy.
func (s *State) guardArchive(v *volume, a cluster.Archive) error {
	if clones := s.ArchiveClones(a); len(clones) > 0 {
		return fmt.Errorf("archive %s@%s has %s (%s), so nothing was done: run `causeway volume flatten` on each, or delete it and empty it from the trash",
			v.Name, a.Name(), words.Count(len(clones), "clone"), words.Some(clones, len(clones)))
	}
	if a.State != cluster.ArchiveReady || a.Trashed != 0 {
		return nil
	}
	return v.Snapshots.Guard(v.Name, s.p.Clock.Now, func(id cluster.SnapshotID) bool { return id == a.Snapshot })
}

// guardArchives refuses a command if it would harm a snapshot that is being archived.
func (s *State) guardArchives(v *volume, harms func(cluster.SnapshotID) bool) error {
	for _, a := range v.Archives {
		if a.State == cluster.ArchiveEncoding && harms(a.Snapshot) {
			return fmt.Errorf("snapshot %s@%s is being archived, so nothing was done: wait until `causeway archive list %[1]s` shows it ready, "+
				"or give that up with `causeway archive delete %[1]s`", v.Name, a.SnapshotName)
		}
	}
	return nil
}

// guardArchiveClones refuses to delete a volume whose archive has clones.
func (s *State) guardArchiveClones(v *volume) error {
	for _, a := range v.Archives {
		if len(s.ArchiveClones(a)) > 0 {
			return s.guardArchive(v, a)
		}
	}
	return nil
}

// checkSnapshotName keeps a snapshot from taking an archive's export.
func (v *volume) checkSnapshotName(name string) error {
	if _, taken := v.ArchiveNamed(name); taken {
		return fmt.Errorf("%s@%s is an archive: choose another name", v.Name, name)
	}
	return nil
}

// pins returns Clones, with a further name for each snapshot that is being archived.
func (s *State) pins(v *volume) map[cluster.SnapshotID][]string {
	pins := s.Clones(v.ID)
	for _, a := range v.Archives {
		if a.State == cluster.ArchiveEncoding {
			pins[a.Snapshot] = append(pins[a.Snapshot], a.Name())
		}
	}
	return pins
}

// Export returns the ready snapshot or the readable archive that has a name.
func (s *State) Export(id cluster.VolumeID, name string) (_ cluster.Snapshot, found bool) {
	if v := s.volumes[id]; v != nil {
		return v.export(name)
	}
	return cluster.Snapshot{}, false
}

func (v *volume) export(name string) (_ cluster.Snapshot, found bool) {
	if a, found := v.ArchiveNamed(name); found && a.Readable() && !v.hasSnapshotNamed(name) {
		return a.AsSnapshot(), true
	}
	return v.Snapshots.Named(name)
}

// ParentSnapshot returns the ready snapshot or the readable archive that a clone reads from.
func (s *State) ParentSnapshot(p cluster.Parent) (_ cluster.Snapshot, found bool) {
	id, isArchive := p.Snapshot.Archive()
	if !isArchive || s.volumes[p.Volume] == nil {
		return s.SnapshotsOf(p.Volume).Ready(p.Snapshot)
	}
	if a, found := s.volumes[p.Volume].Archive(id); found && a.Readable() {
		return a.AsSnapshot(), true
	}
	return cluster.Snapshot{}, false
}

// readsArchive reports whether the volume is a clone of an archive. It then needs none of its parent's units.
func (v *volume) readsArchive() bool {
	_, is := v.Parent.Snapshot.Archive()
	return is
}

// Archives returns all of them, in the trash too, in the order of their volumes' IDs.
func (s *State) Archives() (all []cluster.Archive) {
	if len(s.p.ShardSets) == 0 {
		return nil
	}
	for _, v := range s.p.Volumes {
		all = append(all, v.Archives...)
	}
	return all
}

// HasSnapshot reports whether gateways can read the snapshot that an archive is of.
func (s *State) HasSnapshot(a cluster.Archive) bool {
	_, found := s.SnapshotsOf(a.Volume).Ready(a.Snapshot)
	return found && !s.inTrash(a.Volume)
}

// ArchiveInTrash reports whether an archive or its volume is.
func (s *State) ArchiveInTrash(a cluster.Archive) bool { return a.Trashed != 0 || s.inTrash(a.Volume) }
