package placement

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"causeway/internal/cluster"
	"causeway/internal/cluster/writers"
	"causeway/internal/control/fact"
)

// doubtClients works out, for the volumes and for the backup's names that have none now, who wrote last.
func (r *restoration) doubtClients() {
	if r.before(5) {
		return
	}
	all := map[string]*unlisted{}
	for _, u := range r.p.Unlisted {
		all[u.Name] = &unlisted{Name: u.Name}
	}
	for _, v := range slices.Concat(r.backup.p.Volumes, r.p.Volumes) {
		all[v.Name] = &unlisted{Name: v.Name}
	}
	for _, v := range r.p.Volumes {
		u := r.lastWriter(v)
		if v.Trash == nil || r.volumeNames[v.Name] == nil && !all[v.Name].Written {
			all[v.Name] = u
		}
	}
	r.p.Unlisted = slices.SortedFunc(maps.Values(all), func(a, b *unlisted) int { return strings.Compare(a.Name, b.Name) })
	if slices.ContainsFunc(r.p.Volumes, func(v *volume) bool { _, restricted := r.Vouched(v.ID); return restricted }) {
		r.note(fact.Fact{Kind: fact.ClientsUnknown})
	}
}

// lastWriter checks a volume's recorded writer against its copies. A generation there that the records
// do not account for may be that of a later writer, of which no catalog had yet heard.
func (r *restoration) lastWriter(v *volume) *unlisted {
	o, u := &v.Ownership, &unlisted{Name: v.Name}
	var highest cluster.Generation
	for _, unit := range v.Records {
		for _, c := range r.copies[unit.ID] {
			highest, u.Written = max(highest, c.Generation), u.Written || c.Head != cluster.Head{}
		}
	}
	switch {
	case highest <= max(o.accounted(), r.accounted[v.ID]):
		v.LastWriter = cmp.Or(o.ownerName(), v.LastWriter)
	case o.Owner != nil && writers.Overtakable(highest):
		owner := *o.Owner
		owner.Generation = highest // so an attach goes on only if that generation is its own
		o.Owner, v.LastWriter = &owner, ""
	default:
		v.LastWriter = ""
	}
	u.Last = v.LastWriter
	return u
}
