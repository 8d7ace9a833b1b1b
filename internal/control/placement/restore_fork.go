package placement

import (
	"cmp"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Managers that were put back go on until a server exposes them. The log then has two histories, and an epoch of one says
// nothing of what the other did. So nothing from after the fork outranks anything else. The servers of both are awaited,
// and all descriptions of a volume are merged, by the rules for a disk that returns (restore_returned.go).

// forked returns the last epoch before the log's histories parted, or zero.
func (s *State) forked(c *wire.Catalog) cluster.Epoch {
	if c == nil {
		return s.p.Forked
	}
	return cmp.Or(c.Forked, s.p.Forked)
}

// findFork looks for the first gap that one history has left and another has not. The backup may be from before both.
func (s *State) findFork(catalogs []*wire.Catalog, restored cluster.Epoch) cluster.Epoch {
	histories := append(slices.Clip(catalogs), &wire.Catalog{Epoch: s.p.Epoch, Gaps: s.p.Gaps})
	gaps := map[cluster.Gap]bool{}
	for _, c := range histories {
		for _, g := range c.Gaps {
			gaps[g] = true
		}
	}
	fork := s.p.Forked
	for g := range gaps {
		if g.After >= restored && (fork == 0 || g.After < fork) && slices.ContainsFunc(histories, func(c *wire.Catalog) bool { return wentPast(c, g) }) {
			fork = g.After
		}
	}
	return fork
}

// wentPast reports whether a history went on from the start of a gap without leaving it.
// A catalog of an earlier release lists no gaps, and a full list may have dropped this one.
func wentPast(c *wire.Catalog, g cluster.Gap) bool {
	if len(c.Gaps) == 0 || len(c.Gaps) == keptGaps && g.After < c.Gaps[0].After {
		return g.Has(c.Epoch)
	}
	at, _ := slices.BinarySearchFunc(c.Gaps, g.After, func(o cluster.Gap, e cluster.Epoch) int { return cmp.Compare(o.After, e) })
	return c.Epoch > g.After && (at == len(c.Gaps) || c.Gaps[at] != g)
}

// heedFork corrects the fork of a log that was exposed. It had only one epoch to go by, and may have taken a later gap for the fork.
func (t *txn) heedFork(c *wire.Catalog) {
	if !t.before(5) && t.p.Forked != 0 {
		t.p.Forked = t.forked(c)
	}
}

// replaced returns a test of whether a volume was described again after some epoch, in a history that has that epoch.
// The earlier description is then no rival of the later one.
func replaced(catalogs []*wire.Catalog) func(cluster.VolumeID, cluster.Epoch) bool {
	type word struct {
		at   cluster.Epoch
		gaps []cluster.Gap
	}
	words := map[cluster.VolumeID][]word{}
	for _, c := range catalogs {
		for _, v := range c.Volumes {
			if c.Members != nil && v.At <= c.Epoch && !inGap(c.Gaps, v.At) { // a catalog without Members lists no gaps
				words[v.ID] = append(words[v.ID], word{v.At, c.Gaps})
			}
		}
	}
	return func(id cluster.VolumeID, at cluster.Epoch) bool {
		return slices.ContainsFunc(words[id], func(w word) bool { return w.at > at && !inGap(w.gaps, at) })
	}
}

// addBranches adds to a merged catalog what every history has had since a fork.
func (s *State) addBranches(merged *wire.Catalog, catalogs []*wire.Catalog) {
	merged.Gaps, merged.Branches, merged.Replaced, merged.Forked = nil, nil, nil, s.findFork(catalogs, s.lastRestore(merged))
	if merged.Forked == 0 {
		return
	}
	news := func(e cluster.Epoch) bool { return e > merged.Forked && !s.Knows(e) }
	old := replaced(catalogs)
	merged.Branches = slices.DeleteFunc(descriptions(catalogs, news), func(d wire.Described) bool { return old(d.ID, d.At) })
	for _, v := range s.p.Volumes {
		if s.p.Epoch > merged.Forked && old(v.ID, s.p.Epoch) {
			merged.Replaced = append(merged.Replaced, v.ID)
		}
	}
	merged.Servers, merged.Processes = slices.Clone(merged.Servers), slices.Clone(merged.Processes)
	for _, c := range catalogs {
		if !news(c.Epoch) {
			continue
		}
		merged.Servers = distinct(append(merged.Servers, c.Servers...))
		for i, p := range merged.Processes {
			merged.Processes[i].Down = p.Down || slices.ContainsFunc(c.Processes, func(o wire.Process) bool { return o.Server == p.Server && o.Down })
		}
	}
}

// branches lists the descriptions from after a fork, those of the backup first. It is called before any volume is changed.
func (r *restoration) branches() (all []wire.Described) {
	if r.catalog.Forked == 0 { // as in every entry before format 5
		return nil
	}
	for _, v := range r.backup.p.Volumes {
		if !slices.Contains(r.catalog.Replaced, v.ID) {
			all = append(all, wire.Described{Description: r.description(v), At: r.backup.p.Epoch})
		}
	}
	return append(all, r.catalog.Branches...)
}

// rejoin adds what a description has from after the fork. Either history may have given a new volume's ID to another.
func (r *restoration) rejoin(d wire.Described) {
	v := r.volumes[d.ID]
	if v == nil || !plausible(d.Volume) || r.reborn(v.Records[0]) {
		return
	}
	r.merge(v, d, cluster.Unseen{After: r.catalog.Forked, Before: r.p.Restored})
	r.accounted[v.ID], r.describedAt[v.ID] = max(r.accounted[v.ID], d.Accounted), min(r.describedAt[v.ID], r.catalog.Forked)
}

// merelyRepeated reports whether an epoch is of the log that was put back, and left its unit as it was at the fork.
// Such a record is no answer to what the lost history decided, though its epoch is higher.
func (r *restoration) merelyRepeated(e, accepted cluster.Epoch, head cluster.Head, doubts *wire.Doubts) bool {
	fork := r.backup.p.Forked
	return !r.before(5) && fork != 0 && e > fork && r.backup.Knows(e) && accepted <= fork && head.Epoch <= fork &&
		(doubts == nil || !doubts.Lost && len(doubts.Declared)+len(doubts.Awaited) == 0)
}

// backdate corrects the standing of a copy that only the log that was put back has called current.
func (r *restoration) backdate(c *found) {
	if s := c.Standing; s != nil && s.Current && r.merelyRepeated(s.Epoch, s.Accepted, c.Head, c.Doubts) {
		c.Standing = new(*s)
		c.Standing.Epoch = r.backup.p.Forked
	}
}
