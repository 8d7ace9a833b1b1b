package placement

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// A log can have more than one history. Managers that were reverted go on from an old epoch until a server exposes
// them (gap.go), and two restores may each give up the servers of the other. Epochs do not order two histories.
//
// A restore follows one history and merges none. It needs a past, on a disk or in the backup, that has every restore and
// every operator's command that any other has. If there is none, the disks are rivals: it refuses, until the operator
// has given up the servers of all sides but one. Their disks are left as they are, for a restore of their own.
//
// A branch with no command is no rival. Servers join a log that was reverted within moments, and nobody should have to
// give them up for that. What such a branch says of volumes counts as of the fork, and its copies are weighed by fork.rivals.

// past is how far one disk's catalog, or the backup, has come.
type past struct {
	// disk is nil for the backup.
	disk    *Inventory
	catalog *wire.Catalog
	// restored is the epoch of its last restore, and surveys has those that led up to it.
	restored         cluster.Epoch
	restoreHistories []cluster.RestoreHistory
	// commanded is the epoch of the last command that it knows to have succeeded.
	commanded cluster.Epoch
	// parted is the last epoch that it shares with the history that is followed, if it went on apart from that.
	parted cluster.Epoch
}

func (p *past) isBackup() bool { return p.disk == nil }

// early reports whether its catalog is of a release that kept no gaps, restore histories or commands there.
func (p *past) early() bool { return !p.isBackup() && p.catalog.Members == nil }

func pastOf(disk *Inventory, c *wire.Catalog) *past {
	p := &past{disk: disk, catalog: c}
	if c.Destroyed != nil {
		p.restored, p.restoreHistories = c.Destroyed.Restored, c.Destroyed.RestoreHistories
	}
	for _, d := range c.Done {
		if !d.Refused {
			p.commanded = max(p.commanded, d.Epoch)
		}
	}
	if p.early() {
		p.commanded = c.Epoch
	}
	return p
}

// follows reports whether a history has all the restores and commands of another, but for an end that one of its
// restores did not see (restore_returned.go). It also returns the epoch after which the other went on apart, if it did.
func (p *past) follows(o *past) (parted cluster.Epoch, all bool) {
	older := o.catalog.Epoch <= p.catalog.Epoch
	after := slices.IndexFunc(p.restoreHistories, func(v cluster.RestoreHistory) bool { return v.First == o.restored })
	switch {
	case o.restored == p.restored:
		parted = parting(p.catalog, o.catalog)
		if parted == 0 {
			return 0, older
		}
	case after >= 0:
		parted = parting(&wire.Catalog{Epoch: p.restoreHistories[after].Last, Gaps: p.restoreHistories[after].Gaps}, o.catalog)
	default:
		unrecorded := o.early() || len(p.restoreHistories) == 0 || o.restored < p.restoreHistories[0].First
		return 0, older && unrecorded // see restore_earlier.go
	}
	return parted, parted == 0 || o.commanded <= parted
}

// parting returns the start of the first gap that one history has left and the other has not, or zero.
func parting(a, b *wire.Catalog) (first cluster.Epoch) {
	for _, g := range slices.Concat(a.Gaps, b.Gaps) {
		if (first == 0 || g.After < first) && (wentPast(a, g) || wentPast(b, g)) {
			first = g.After
		}
	}
	return first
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

// line is the history that a restore follows, and the disks that go with it.
type line struct {
	followed *past
	// pasts has those of the disks, and of the backup unless it is a rival.
	pasts         []*past
	servers       []Inventory
	backup        *past
	backupIsRival bool
	fork          fork
}

// chooseLine leaves out the servers that are named as gone only if it must, and then the backup only if it must.
func (s *State) chooseLine(servers []Inventory, gone []string) (l *line, err error) {
	rest := slices.DeleteFunc(slices.Clone(servers), func(in Inventory) bool { return slices.Contains(gone, in.From.Name) && !in.Blank() })
	for _, backupIsRival := range []bool{false, true} {
		for _, disks := range [][]Inventory{servers, rest} {
			l = &line{servers: disks, backup: pastOf(nil, s.catalog()), backupIsRival: backupIsRival}
			err = s.follow(l)
			if err == nil {
				return l, nil
			}
		}
	}
	return nil, err
}

// follow completes a line, or says why its disks do not go together.
func (s *State) follow(l *line) error {
	if !l.backupIsRival {
		l.pasts = append(l.pasts, l.backup)
	}
	for _, in := range s.ownDisks(l.servers) {
		if in.Catalog != nil {
			l.pasts = append(l.pasts, pastOf(&in, in.Catalog))
		}
	}
	// Of two branches with no command, the end that an exposed log lost has had the clients.
	exposed := func(p *past) bool { return s.p.Forked != 0 && s.Knows(p.catalog.Epoch) }
	slices.SortStableFunc(l.pasts, func(a, b *past) int { return cmp.Compare(b.catalog.Epoch, a.catalog.Epoch) })
	for _, p := range l.pasts {
		if (l.followed == nil || exposed(l.followed) && !exposed(p)) && !slices.ContainsFunc(l.pasts, p.lacks) {
			l.followed = p
		}
	}
	if l.followed == nil {
		return errRivals(l.pasts)
	}
	for _, p := range l.pasts {
		p.parted, _ = l.followed.follows(p)
	}
	l.findFork(s.p.Forked)
	return l.checkIDs()
}

func (p *past) lacks(o *past) bool {
	_, all := p.follows(o)
	return !all
}

// errRivals takes the disks' pasts, newest first.
func errRivals(pasts []*past) error {
	var sides []*past
	for _, p := range pasts {
		if !p.isBackup() && !slices.ContainsFunc(sides, func(side *past) bool { return !side.lacks(p) }) {
			sides = append(sides, p)
		}
	}
	var choices []string
	for _, side := range sides {
		var own, others []string
		for _, p := range pasts {
			switch {
			case p.isBackup():
			case side.lacks(p):
				others = append(others, p.disk.From.Name)
			case slices.ContainsFunc(sides, func(o *past) bool { return o.lacks(p) }):
				own = append(own, p.disk.From.Name)
			}
		}
		choices = append(choices, fmt.Sprintf("to keep that of %s, use `--gone %s`", words.And(distinct(own)), strings.Join(distinct(others), ",")))
	}
	return fmt.Errorf("the disks are of histories that went on without each other, and a restore follows only one: %s; "+
		"the disks that are given up stay as they are, for a restore of their own", strings.Join(distinct(choices), "; "))
}

// latest returns the past that is followed, and those of the branches beside it. Each may know of servers and starts that the others do not.
func (l *line) latest() []*past {
	return slices.DeleteFunc(slices.Clone(l.pasts), func(p *past) bool {
		return p != l.followed && (p.parted == 0 || p.restored != l.followed.restored)
	})
}

// backupKnows reports whether the backup has all that the line had in an epoch.
func (l *line) backupKnows(e cluster.Epoch) bool { return e <= l.backupEpoch() }

func (l *line) backupEpoch() cluster.Epoch {
	if l.backupIsRival {
		return 0
	}
	return cmp.Or(l.backup.parted, l.backup.catalog.Epoch)
}

// lastRestore returns the epoch of the line's last restore. The first catalogs do not have it.
func (l *line) lastRestore() cluster.Epoch {
	if l.backupIsRival {
		return l.followed.restored
	}
	return max(l.followed.restored, l.backup.restored)
}

// restoreHistory returns the record of a restore that follows the line.
func (l *line) restoreHistory(gone []string) cluster.RestoreHistory {
	c := l.followed.catalog
	return cluster.RestoreHistory{First: l.lastRestore(), Last: c.Epoch, Gaps: c.Gaps, Gone: gone, Partial: c.Processes == nil || l.fork.at != 0}
}

// fork is where the log has parted since its last restore. It is zero if it has not.
type fork struct {
	at cluster.Epoch
	// gaps are those of the branch that was reverted, which has no epoch beyond end. What it lacks is of the end that was lost.
	gaps []cluster.Gap
	end  cluster.Epoch
}

// findFork takes the fork that an exposed log has recorded. That had only one epoch to go by, and may be too late.
func (l *line) findFork(recorded cluster.Epoch) {
	var highest cluster.Epoch
	f := fork{end: math.MaxUint64}
	for _, p := range l.latest() {
		f.at = min(cmp.Or(f.at, p.parted), cmp.Or(p.parted, f.at))
		if p.catalog.Epoch > highest {
			highest, f.gaps = p.catalog.Epoch, p.catalog.Gaps
		}
	}
	if recorded != 0 && l.backup.restored == l.followed.restored {
		f = fork{at: min(cmp.Or(f.at, recorded), recorded), gaps: l.backup.catalog.Gaps, end: l.backup.catalog.Epoch}
	}
	if f.at != 0 {
		l.fork = f
	}
}

// lost reports whether an epoch is of the end that the log lost, and since whether it is of what the log did in its place.
func (f fork) lost(e cluster.Epoch) bool { return f.at != 0 && (e > f.end || inGap(f.gaps, e)) }

func (f fork) since(e cluster.Epoch) bool { return f.at != 0 && e > f.at && !f.lost(e) }

// rivals returns a unit's best copy from each branch, if it has both. Neither then has all of the
// other's writes, whichever head is higher. The copies are given newest first.
func (f fork) rivals(copies []found) []found {
	lost := slices.IndexFunc(copies, func(c found) bool { return f.lost(c.Head.Epoch) })
	since := slices.IndexFunc(copies, func(c found) bool { return f.since(c.Head.Epoch) })
	if lost < 0 || since < 0 {
		return nil
	}
	return []found{copies[lost], copies[since]}
}

// recordEpoch returns the epoch that a unit's record counts for. If the log that was reverted left the unit as it
// was at the fork, its record is no answer to what the lost end decided, though its epoch is higher.
func (f fork) recordEpoch(e, accepted cluster.Epoch, head cluster.Head, doubts *wire.Doubts) cluster.Epoch {
	doubted := doubts != nil && (doubts.Lost || len(doubts.Declared)+len(doubts.Awaited) > 0)
	if f.since(e) && accepted <= f.at && head.Epoch <= f.at && !doubted {
		return f.at
	}
	return e
}
