package admin

import (
	"context"
	"slices"
	"strings"

	"causeway/internal/archive/plan"
	"causeway/internal/cluster"
	"causeway/internal/cluster/iqn"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
)

// archiveView has all that describing the archives needs. Their sets are walked afterwards, with no lock held.
type archiveView struct {
	manager.Archives
	work    map[cluster.VolumeID]manager.ArchiveWork
	volumes map[cluster.VolumeID]string
	clones  map[cluster.VolumeID][]string // by archive
	servers map[cluster.NodeID]string
	damaged map[cluster.VolumeID]bool // by volume
}

// viewArchives takes one volume's, or with zero all. With no archives, its Fleet is nil.
func (s *Service) viewArchives(e manager.Evidence, volume cluster.VolumeID) (v archiveView) {
	if len(e.State.ShardSets()) == 0 || volume != 0 && len(e.State.Volume(volume).Archives) == 0 {
		return v
	}
	v = archiveView{s.manager.Archives(e), s.manager.ArchiveWork(), map[cluster.VolumeID]string{}, map[cluster.VolumeID][]string{},
		map[cluster.NodeID]string{}, map[cluster.VolumeID]bool{}}
	v.List = slices.DeleteFunc(v.List, func(a manager.ArchiveState) bool { return volume != 0 && a.Volume != volume })
	for _, a := range v.List {
		v.volumes[a.Volume] = e.State.Volume(a.Volume).Name
		v.damaged[a.Volume] = slices.ContainsFunc(e.State.UnitsOf(a.Volume), func(u *placement.Unit) bool { return u.Incomplete || u.Lost })
	}
	noteClone := func(clone *cluster.Volume) {
		if id, is := clone.Parent.Snapshot.Archive(); is {
			v.clones[id] = append(v.clones[id], clone.Name)
		}
	}
	for clone := range e.State.EachVolume() {
		noteClone(clone)
	}
	for _, clone := range e.State.Trash() {
		noteClone(&clone.Volume)
	}
	for _, n := range e.State.Nodes() {
		v.servers[n.ID] = n.Name
	}
	return v
}

func (s *Service) listArchives(volume string) (_ []Archive, err error) {
	var view archiveView
	s.manager.Inspect(func(e manager.Evidence) {
		var v cluster.Volume
		if volume != "" {
			v, err = findVolume(e.State, volume)
		}
		if err == nil {
			view = s.viewArchives(e, v.ID)
		}
	})
	return view.describeAll(), err
}

func (s *Service) listSets(_ context.Context, _ Call, ref ArchiveRef) (_ []ArchiveSet, err error) {
	var view archiveView
	var a cluster.Archive
	var sets []*cluster.ShardSet
	s.manager.Inspect(func(e manager.Evidence) {
		if a, err = findArchive(e.State, ref, false); err == nil {
			view, sets = s.viewArchives(e, a.Volume), slices.Clone(e.State.SetsOf(a.ID))
		}
	})
	return each(sets, func(set *cluster.ShardSet) ArchiveSet {
		offset := int64(set.ID.Index()) * a.Code.SetSize()
		d := ArchiveSet{Offset: offset, Length: min(a.Code.SetSize(), a.Size-offset), Spare: view.Health(set).Spare()}
		for shard, id := range set.Servers {
			move, _ := set.MoveOf(shard)
			d.Shards = append(d.Shards, Shard{view.servers[id], view.Condition(set, shard).String(), view.servers[move.Server]})
		}
		return d
	}), err
}

func (v archiveView) describeAll() []Archive {
	all := each(v.List, v.describe)
	slices.SortStableFunc(all, func(a, b Archive) int { return strings.Compare(a.Volume, b.Volume) })
	return all
}

var archiveWaits = map[plan.Wait]string{
	plan.ServersAway:  "some of its servers are away, and are given time to come back",
	plan.Braked:       "a whole rack or too many servers are failing at once: repair the shared cause, or run `causeway moves approve-rack RACK`",
	plan.Cooldown:     "some of its sets have moved within the cooldown",
	plan.Paused:       "moves are paused: run `causeway moves resume`",
	plan.NoPlace:      "no other machine has room for a shard, with at most three in a rack: free some space, add a server, or replace a lost disk",
	plan.TooFewShards: "too few of its shards are in reach to build the others: bring their servers back",
}

func (v archiveView) describe(a manager.ArchiveState) Archive {
	work := v.work[a.ID]
	d := Archive{Volume: v.volumes[a.Volume], Name: a.Name(), Code: a.Code.String(), Snapshot: a.SnapshotName, Size: a.Size, Taken: timeOfDay(a.Wall),
		Verified: timeOfDay(a.Verified), Clones: slices.Sorted(slices.Values(v.clones[a.ID])), ArchiveHealth: v.health(a.Sets),
		Encoded: work.Encoded, Compared: work.Compared, Waits: archiveWaits[work.Wait]}
	if work.Trouble != nil && work.Wait <= plan.ServersAway {
		d.Waits = work.Trouble.Error()
	}
	for _, set := range a.Sets {
		d.Data, d.Stored = d.Data+set.Data, d.Stored+set.Stored
		d.Encoded += set.Data * int64(one(set.Encoded()))
		d.Compared += set.Data * int64(one(set.Checked))
	}
	d.Encoded, d.Compared = min(d.Encoded, d.Data), min(d.Compared, d.Data)
	d.VolumeDamaged = v.damaged[a.Volume]
	switch {
	case a.InTrash:
		if d.State = ArchiveDeleted; a.Expires {
			d.KeptSeconds = new(max(a.Until-v.Clock, 0).Seconds())
		}
	case a.State == cluster.ArchiveEncoding:
		d.State = ArchiveEncoding
	case a.State == cluster.ArchiveFailed:
		d.State = ArchiveFailed
	default:
		d.State, d.Export = ArchiveReady, cluster.SnapshotExport(d.Volume, d.Name)
		if target := (iqn.Target{Volume: d.Export}).String(); len(target) <= iqn.MaxLength {
			d.IQN = target
		}
	}
	return d
}

func (v archiveView) health(sets []*cluster.ShardSet) ArchiveHealth {
	all, troubled := ArchiveHealth{Spare: cluster.Parity, Sets: len(sets)}, map[string]bool{}
	for _, set := range sets {
		h := v.Health(set)
		all.Spare, all.UnreadableSets = min(all.Spare, h.Spare()), all.UnreadableSets+one(!h.Serves() || !set.Checked)
		all.Shards, all.Moving = all.Shards+len(set.Servers), all.Moving+len(set.Moves)
		all.Away, all.Lost, all.Damaged = all.Away+h[plan.Away], all.Lost+h[plan.Lacking]+h[plan.Gone], all.Damaged+h[plan.Damaged]
		for shard := 0; shard < len(set.Servers) && h[plan.Whole] < len(set.Servers); shard++ {
			if name := v.servers[set.Servers[shard]]; name != "" && v.Condition(set, shard) != plan.Whole && !troubled[name] {
				troubled[name], all.Servers = true, append(all.Servers, name)
			}
		}
	}
	slices.SortFunc(all.Servers, compareNames)
	return all
}

// listVolumes and showVolume add the archives, whose sets are walked with no lock held.
func (s *Service) listVolumes(ctx context.Context, c Call, _ none) ([]Volume, error) {
	volumes, err := inspecting(s, listVolumes)(ctx, c, none{})
	archives, _ := s.listArchives("")
	for i := range volumes {
		volumes[i].noteArchive(archives)
		volumes[i].noteParentArchive(archives)
	}
	return volumes, err
}

func (s *Service) showVolume(ctx context.Context, c Call, n named) (Volume, error) {
	v, err := inspecting(s, showVolume)(ctx, c, n)
	if err == nil {
		archives, _ := s.listArchives(n.Name) // it may have just been deleted
		parent, _, _ := cluster.SplitExport(v.Parent)
		v.noteArchive(archives)
		if parent != "" {
			archives, _ = s.listArchives(parent)
			v.noteParentArchive(archives)
		}
	}
	return v, err
}

func (v *Volume) noteParentArchive(archives []Archive) {
	if i := slices.IndexFunc(archives, func(a Archive) bool { return v.Parent != "" && a.Export == v.Parent }); i >= 0 {
		v.ParentArchive = &archives[i]
	}
}

// noteArchive adds a volume's archive, unless that is in the trash.
func (v *Volume) noteArchive(archives []Archive) {
	i, _ := slices.BinarySearchFunc(archives, v.Name, func(a Archive, name string) int { return strings.Compare(a.Volume, name) })
	for ; i < len(archives) && archives[i].Volume == v.Name && v.Archive == nil; i++ {
		if archives[i].State != ArchiveDeleted {
			v.Archive = &archives[i]
		}
	}
}
