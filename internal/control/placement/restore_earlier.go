package placement

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/fact"
)

// An earlier release's restores kept no restore histories, and two of one backup could skip to the same epoch.
// So its rival histories are told apart by what they could not have in common.

func (p *past) afterEarlyRestore() bool {
	return p.restored != 0 && len(p.restoreHistories) == 0 || p.afterUnrecordedRestore()
}

// afterUnrecordedRestore reports whether a catalog of version 1 has an epoch that only a restore can have brought.
// It records neither that restore nor any start, so nothing shows that there was only one.
func (p *past) afterUnrecordedRestore() bool {
	return p.early() && p.catalog.Processes == nil && p.catalog.Epoch >= restoreSkip
}

// startUnknownTo reports whether a disk's catalog has a start of its server that a catalog which is no older lacks.
// One history forgets no start. Two restores each restart their own servers, and never hear of the other's.
func (p *past) startUnknownTo(o *past) bool {
	if !p.afterEarlyRestore() || !o.afterEarlyRestore() || o.catalog.Epoch < p.catalog.Epoch {
		return false
	}
	theirs := o.lastStartOf(p.disk)
	return theirs >= 0 && theirs < p.lastStartOf(p.disk)
}

// lastStartOf returns the place, among the starts that a disk remembers, of the last that this past knows of, or -1.
func (p *past) lastStartOf(disk *Inventory) int {
	at := slices.IndexFunc(p.catalog.Processes, func(known wire.Process) bool { return known.Server == disk.From.Name })
	if at < 0 {
		return -1
	}
	return slices.Index(disk.Join.Earlier, p.catalog.Processes[at].Boot)
}

// mayBeOfEarlyRivals reports whether two current copies may be of such restores. Between known rivals, equal heads show nothing.
func (r *restoration) mayBeOfEarlyRivals(copies []found) bool {
	copies = slices.DeleteFunc(slices.Clone(copies), func(c found) bool { return !c.afterEarlyRestore || !c.current() })
	return len(copies) > 1 && r.earlyRivals || slices.ContainsFunc(copies, func(c found) bool { return c.Head != copies[0].Head })
}

// dropTraceless leaves out the backup's volumes that the log no longer had after an earlier restore: every server has a
// catalog from since then, and none knows of them. An early release kept no list of what it destroyed, but that restore may only
// have missed their disks. So they do not count as destroyed, and a restore that sees those disks brings them back.
func (r *restoration) dropTraceless(found map[cluster.VolumeID]*reach) {
	l := r.line
	uninformed := func(in Inventory) bool {
		return !in.Blank() && (in.Catalog == nil || in.Catalog.Epoch < l.lastRestore())
	}
	if l.backupKnows(l.lastRestore()) || len(r.gone) > 0 || r.anyOld || slices.ContainsFunc(l.servers, uninformed) {
		return
	}
	described := map[cluster.VolumeID]bool{}
	for _, d := range r.catalog.Volumes {
		described[d.ID], described[d.Parent.Volume] = true, true
	}
	for _, v := range r.backup.p.Volumes {
		if !described[v.ID] && found[v.ID] == nil {
			r.note(fact.Fact{Kind: fact.Traceless, Name: v.Name})
			delete(r.volumes, v.ID)
		}
	}
}
