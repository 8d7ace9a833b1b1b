package placement

import (
	"slices"

	"causeway/internal/cluster/wire"
)

// An earlier release's restores kept no surveys, and two of one backup could skip to the same epoch.
// So its rival histories are told apart by what they could not have in common.

func (p *past) afterEarlyRestore() bool { return p.restored != 0 && len(p.surveys) == 0 }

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
