package placement

import (
	"cmp"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/control/fact"
)

// restoreGroups takes the groups from the newest catalog, and writes them out again. Every server keeps them all,
// so a change holds even for a volume whose own servers missed it.
func (r *restoration) restoreGroups() {
	seen := r.line.backupEpoch()
	if followed := r.line.followed; !followed.isBackup() {
		r.p.Groups, seen = followed.catalog.Groups, followed.catalog.Epoch
	}
	newestFirst := func(a, b *past) int { return cmp.Compare(b.catalog.Epoch, a.catalog.Epoch) }
	for _, p := range slices.SortedFunc(slices.Values(r.line.pasts), newestFirst) {
		r.catchUpGroups(p.catalog.Groups.All, p.catalog.Epoch)
	}
	r.p.Groups.Unseen = append(slices.Clip(r.p.Groups.Unseen), cluster.Unseen{After: seen, Before: r.p.Restored})
	for _, v := range r.p.Volumes {
		if v.Given == nil {
			continue
		}
		if err := groupTable(r.p.Groups.All).give(&v.Volume, *v.Given, r.p.Format); err != nil {
			r.closeVolume(v)
		}
	}
}

// catchUpGroups adds the changes, in a catalog of some epoch, that an earlier restore did not see.
// A group that has also changed since keeps only the members that both have.
func (r *restoration) catchUpGroups(theirs groupTable, epoch cluster.Epoch) {
	gap := slices.IndexFunc(r.p.Groups.Unseen, func(u cluster.Unseen) bool { return u.Has(epoch) })
	if gap < 0 {
		return
	}
	missed := r.p.Groups.Unseen[gap]
	ours := slices.DeleteFunc(groupTable(slices.Clone(r.p.Groups.All)), func(g cluster.AccessGroup) bool {
		_, kept := theirs.find(g.Name)
		return !kept && g.Changed <= missed.After
	})
	for _, g := range theirs {
		if !missed.Has(g.Changed) {
			continue
		}
		if at, found := ours.find(g.Name); found && ours[at].Changed > missed.After {
			disputed := distinct(append(without(g.Members, ours[at].Members), without(ours[at].Members, g.Members)...))
			g.Members, g.Changed = without(g.Members, disputed), ours[at].Changed
			r.closeReadersOf(g.Name, disputed, theirs)
		}
		ours = ours.with(g)
	}
	r.p.Groups = cluster.AccessGroups{All: ours, Unseen: slices.Clone(r.p.Groups.Unseen)}
	r.p.Groups.Unseen[gap].After = epoch
}

// closeReadersOf tells of the members that a group has lost. It closes the volumes where one might now write, as a reader does
// that is no longer picked out of a network or a group of writers. Those may be as either history has them.
func (r *restoration) closeReadersOf(group string, lost []string, theirs groupTable) {
	if len(lost) == 0 {
		return
	}
	r.note(fact.Fact{Kind: fact.GroupsDiffer, Name: group, Names: lost})
	gone := spellings(lost)
	mayCover := func(writer string) bool {
		_, isNetwork := asNetwork(writer)
		return isNetwork || gone[writer]
	}
	for _, v := range r.p.Volumes {
		if v.Given == nil || !slices.Contains(v.Given.Readers, cluster.GroupPrefix+group) {
			continue
		}
		groups := slices.DeleteFunc(slices.Clone(v.Given.Writers), func(entry string) bool { return !isGroup(entry) })
		members := slices.Concat(groupTable(r.p.Groups.All).members(groups...), theirs.members(groups...))
		if len(writerNetworks(&v.Volume)) > 0 || slices.ContainsFunc(members, mayCover) {
			r.closeVolume(v)
		}
	}
}

// closeVolume shuts everybody out until an operator sets the lists.
func (r *restoration) closeVolume(v *volume) {
	v.Readers, v.Writers, v.Given, v.Dates.Listed = []string{cluster.Nobody}, nil, nil, r.p.Restored
	r.note(fact.Fact{Kind: fact.ListsDiffer, Name: v.Name})
}
