package placement

import (
	"slices"

	"causeway/internal/cluster"
)

// Unreadable has, by archive, the sets that lack too many shards to be read, in order.
type Unreadable map[cluster.VolumeID][]*cluster.ShardSet

// UnreadableWithout finds those among the sets that have a shard on some servers.
func (s *State) UnreadableWithout(servers []cluster.NodeID, gone Gone) Unreadable {
	found := Unreadable{}
	for _, set := range s.SetsWith(servers, KeptShard) {
		if ShardsLeftWithout(set, gone) < set.Code().Data() {
			found[set.ID.Archive()] = append(found[set.ID.Archive()], set)
		}
	}
	return found
}

// ReadyArchives returns the finished archives among those.
func (s *State) ReadyArchives(among Unreadable) []cluster.Archive {
	if len(among) == 0 {
		return nil
	}
	return slices.DeleteFunc(s.Archives(), func(a cluster.Archive) bool { return among[a.ID] == nil || a.State != cluster.ArchiveReady })
}

// ExportOf returns the name under which clients read an archive.
func (s *State) ExportOf(a cluster.Archive) string {
	return cluster.SnapshotExport(s.Volume(a.Volume).Name, a.Name())
}

// InheritsUnreadable reports whether a clone's unit spans a part of its parent archive that cannot be read.
func (s *State) InheritsUnreadable(u *Unit, unreadable Unreadable) bool {
	v := s.volumes[u.ID.Volume()]
	archive, is := v.Parent.Snapshot.Archive()
	sets := unreadable[archive]
	if !is || len(sets) == 0 || !v.inherits(u) {
		return false
	}
	first, last := v.span(u)
	size := sets[0].Code().SetSize()
	at, _ := slices.BinarySearchFunc(sets, int(first/size), func(set *cluster.ShardSet, index int) int { return set.ID.Index() - index })
	return at < len(sets) && sets[at].ID.Index() <= int(last/size)
}

// span returns the offsets of a unit's first and last bytes in its volume.
func (v *volume) span(u *Unit) (first, last int64) {
	layout, i := v.Layout(), u.ID.Index()
	return layout.VolumeOffset(i, 0), layout.VolumeOffset(i, layout.Below(i, v.Size)-1)
}

// ArchivesOn returns the exports of the finished archives that have a shard on any of some servers, and the names of their clones.
func (s *State) ArchivesOn(servers []cluster.NodeID) (names []string) {
	if !slices.ContainsFunc(servers, func(id cluster.NodeID) bool { return s.ShardsOn(id) > 0 }) {
		return nil
	}
	kept := map[cluster.VolumeID]bool{}
	for _, a := range s.Archives() {
		keeps := func(id cluster.NodeID) bool { return s.shards.byVolume[a.Volume][id] > 0 }
		if a.State == cluster.ArchiveReady && slices.ContainsFunc(servers, keeps) {
			kept[a.ID], names = true, append(names, s.ExportOf(a))
		}
	}
	for v := range s.EachVolume() {
		if archive, is := v.Parent.Snapshot.Archive(); is && kept[archive] {
			names = append(names, v.Name)
		}
	}
	return names
}
