package placement

import (
	"cmp"
	"maps"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/fact"
)

// A restore learns of an archive from its volume's description, which every server with a shard keeps, or else from
// the shards' labels. It learns a set's digests from the backup or from any label, and where each shard is from the disks.
// It deletes nothing: a shard that it does not place is kept, as surplus.

// heldShard is one in an inventory.
type heldShard struct {
	server cluster.NodeID
	wire.ShardHolding
}

// passArchives keeps the IDs of the archives on some disks from being given out again.
func (r *restoration) passArchives(disks []Inventory) {
	for _, in := range disks {
		for _, h := range in.Shards {
			r.p.LastVolume = max(r.p.LastVolume, h.Ref.Unit.Volume())
		}
		for i := 0; in.Catalog != nil && i < len(in.Catalog.Volumes); i++ {
			for _, a := range in.Catalog.Volumes[i].Archives {
				r.p.LastVolume = max(r.p.LastVolume, a.ID)
			}
		}
	}
}

// catchUpArchives adds those that an earlier restore did not see. restoreArchives drops any that has been destroyed.
func (v *volume) catchUpArchives(missed []cluster.Archive) {
	for _, a := range missed {
		if _, known := v.Archive(a.ID); !known {
			v.Archives = append(slices.Clip(v.Archives), a)
		}
	}
}

// restoreArchives runs once the volumes and their snapshots are known.
func (r *restoration) restoreArchives(servers []Inventory) {
	held := map[cluster.UnitID][]heldShard{}
	labelled := map[cluster.VolumeID]cluster.ArchiveOrigin{}
	for _, in := range servers {
		for _, h := range in.Shards {
			held[h.Ref.Unit] = append(held[h.Ref.Unit], heldShard{r.named[in.From.Name].ID, h})
			if h.Label != nil && h.Label.Archive.ID == h.Ref.Unit.Volume() {
				labelled[h.Label.Archive.ID] = h.Label.Archive
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(labelled)) {
		r.adoptArchive(labelled[id])
	}
	backup := &State{p: persistent{ShardSets: r.p.ShardSets}}
	r.p.ShardSets = nil
	var unreadable []string
	for _, v := range r.p.Volumes {
		destroyed := func(a cluster.Archive) bool { return r.Destroyed(a.ID) }
		v.Archives = slices.DeleteFunc(slices.Clone(v.Archives), destroyed)
		for _, a := range v.Archives {
			if lacksShards := r.restoreArchive(v, a, backup, held); lacksShards {
				unreadable = append(unreadable, cluster.SnapshotExport(v.Name, a.Name()))
			}
		}
		if len(v.Snapshots.List) > 0 {
			v.Snapshots = v.Snapshots.WithClones(r.pins(v))
		}
	}
	slices.SortFunc(r.p.ShardSets, func(a, b *cluster.ShardSet) int { return cmp.Compare(a.ID, b.ID) })
	if len(unreadable) > 0 && !r.before(9) {
		r.note(fact.Fact{Kind: fact.ArchivesUnreadable, Count: len(unreadable), Names: unreadable[:min(len(unreadable), namedVolumes)]})
	}
}

// adoptArchive takes one that no description lists, and that is not known to be destroyed.
func (r *restoration) adoptArchive(origin cluster.ArchiveOrigin) {
	v := r.volumes[origin.Volume]
	plausible := slices.Contains(cluster.Codes, origin.Code) && origin.Size > 0 && origin.Sets() <= cluster.MaxSets
	if v == nil || !plausible || r.Destroyed(origin.ID) || r.volumes[origin.ID] != nil {
		return
	}
	if _, known := v.Archive(origin.ID); !known {
		v.Archives = append(slices.Clip(v.Archives), cluster.Archive{ArchiveOrigin: origin, State: cluster.ArchiveEncoding})
		r.note(fact.Fact{Kind: fact.ArchiveFound, Name: v.Name, Other: origin.Name()})
	}
}

// restoreArchive reports whether the archive is finished, and has a set that cannot be read from the shards that were found.
func (r *restoration) restoreArchive(v *volume, a cluster.Archive, backup *State, held map[cluster.UnitID][]heldShard) (lacksShards bool) {
	checked := true
	for i := range a.Sets() {
		set, found := r.restoreSet(a, cluster.SetOf(a.ID, i), backup, held)
		lacksShards = lacksShards || found < a.Code.Data()
		r.p.ShardSets, checked = append(r.p.ShardSets, set), checked && set.Checked
	}
	// The lost log may have made it ready, and then let its snapshot go. Or it may have brought it back from the trash for a clone.
	_, hasSnapshot := v.Snapshots.Ready(a.Snapshot)
	cloned := len(r.ArchiveClones(a)) > 0
	if a.State == cluster.ArchiveEncoding && (checked || cloned || !hasSnapshot) {
		a.State = cluster.ArchiveReady
	}
	if cloned {
		a.Trashed, a.Until = 0, 0
	}
	v.setArchive(a)
	return lacksShards && a.State == cluster.ArchiveReady
}

// restoreSet also counts the shards that it found. The record cannot say that: it keeps a server whose disk is now empty.
func (r *restoration) restoreSet(a cluster.Archive, id cluster.SetID, backup *State, held map[cluster.UnitID][]heldShard) (set *cluster.ShardSet, found int) {
	set = &cluster.ShardSet{ID: id, Servers: make([]cluster.NodeID, a.Code.Shards())}
	if was := backup.ShardSet(id); was != nil && was.Code() == a.Code && r.backupHas(a) {
		*set = *was
		set.Servers, set.Moves, set.Moved = slices.Clone(was.Servers), nil, 0
	}
	set.Epoch, set.Dated = r.p.Epoch, r.p.Epoch
	ours := func(h heldShard) bool { return h.Label != nil && h.Label.Archive == a.ArchiveOrigin }
	for shard := range set.Servers {
		for _, h := range held[id.Shard(shard)] {
			if ours(h) && len(h.Label.Digests) == len(set.Servers) {
				set.Digests, set.Data, set.Stored, set.Checked = h.Label.Digests, h.Label.Data, h.Label.Stored, true
			}
		}
	}
	for shard, was := range set.Servers {
		var complete []cluster.NodeID
		for _, h := range held[id.Shard(shard)] {
			if set.Encoded() && h.Ref.Digest == set.Digests[shard] && (h.Label == nil || ours(h)) {
				complete = append(complete, h.server)
			}
		}
		found += min(len(complete), 1)
		switch {
		case len(complete) > 0 && !slices.Contains(complete, was):
			set.Servers[shard] = complete[0]
		case !r.isServer(was):
			set.Servers[shard] = 0
		}
	}
	return set, found
}

// backupHas reports whether the backup's sets under an archive's ID are that archive's, and not another history's.
func (r *restoration) backupHas(a cluster.Archive) bool { return r.archivesInBackup[a.ID] == a.Key }

// recallArchives runs before any volume is changed.
func (r *restoration) recallArchives() {
	r.archivesInBackup = map[cluster.VolumeID]cluster.Nonce{}
	for _, a := range r.Archives() {
		r.archivesInBackup[a.ID] = a.Key
	}
}
