package placement

import (
	"slices"

	"causeway/internal/cluster"
)

// permitEarlierDrops is for a log that comes straight from format 4 or earlier. Those releases deleted a
// replaced copy a few seconds after its move, and recorded no permission. A copy that the
// upgrade caught within those seconds would be set aside as a stray, and stop its server's drain.
//
// So each move that the decisions still show gets the permission that it would get today, unless something
// since would have taken that back. As ever, the copy goes only once the primary has vetted the unit (dropped.go).
func (t *txn) permitEarlierDrops() {
	if t.p.Restoring {
		return
	}
	leaving := map[cluster.UnitID]cluster.NodeID{}
	replaced := map[cluster.UnitID][]cluster.NodeID{}
	var units []cluster.UnitID
	for _, d := range t.p.Decisions {
		for _, then := range d.Units {
			u := t.Unit(then.Unit)
			switch {
			case u == nil:
			case then.Lost || d.Epoch <= max(u.Accepted, t.p.Restored, t.GapEnd()):
				delete(replaced, u.ID)
			case then.Finished != "" && leaving[u.ID] != 0:
				replaced[u.ID], units = append(replaced[u.ID], leaving[u.ID]), append(units, u.ID)
			}
			leaving[then.Unit] = then.Leaving
		}
	}
	for _, id := range distinct(units) {
		u := t.Unit(id)
		dropped := slices.DeleteFunc(distinct(replaced[id]), u.Holds)
		if len(dropped) > 0 && !u.inDoubt() && !u.Incomplete {
			t.edit(u, func() { u.Dropped = dropped[:min(len(dropped), keptDropped)] })
		}
	}
	t.close()
}
