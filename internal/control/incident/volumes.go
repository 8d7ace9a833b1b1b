package incident

import (
	"slices"

	"causeway/internal/cluster/wire"
)

// ListedVolumes bounds each of an incident's lists of volumes. One that has had to leave some out has MoreVolumes set.
const ListedVolumes = 256

// Renaming is a volume's change of name. Its incidents follow it.
type Renaming struct{ From, To string }

// NameVolume adds a volume to a fault, once. It takes one more than an incident lists, which shows that there are more.
func (f *Fault) NameVolume(name string) {
	if len(f.Volumes) > ListedVolumes || f.named[name] {
		return
	}
	if f.named == nil {
		f.named = map[string]bool{}
	}
	f.named[name], f.Volumes = true, append(f.Volumes, name)
}

// listVolumes adds to one of the incident's lists.
func (in *Incident) listVolumes(list *[]string, more []string) {
	if len(more) == 0 || in.MoreVolumes && len(*list) == ListedVolumes {
		return
	}
	all := distinct(*list, more)
	*list, in.MoreVolumes = all[:min(len(all), ListedVolumes)], in.MoreVolumes || len(all) > ListedVolumes
}

// distinct returns a new list, with each name where it first comes.
func distinct(lists ...[]string) []string {
	seen := map[string]bool{}
	return slices.DeleteFunc(slices.Concat(lists...), func(name string) bool {
		repeated := seen[name]
		seen[name] = true
		return repeated
	})
}

// Volumes returns those whose clients were hurt, then those that were not served, then those that lacked a copy, and then the others that it touched.
func (in *Incident) Volumes() []string {
	var hurt []string
	for _, h := range in.Victims() {
		hurt = append(hurt, h.Volume)
	}
	return distinct(hurt, in.Unserved, in.Exposed, in.Touched)
}

// mayConcern also holds for a volume that the lists may have left out: a history that hid an outage would be worse than one with a stranger.
func (in *Incident) mayConcern(volume string) bool {
	isBusy := func(b Busy) bool { return b.Volume == volume }
	return in.MoreVolumes || slices.Contains(in.Volumes(), volume) || slices.ContainsFunc(in.Busiest, isBusy)
}

func (in *Incident) hasClient(client string) bool {
	return slices.ContainsFunc(in.Hurt, func(h wire.Hurt) bool { return h.Client == client }) ||
		slices.ContainsFunc(in.Busiest, func(b Busy) bool { return b.Client == client })
}

// rename reports whether the incident had the volume.
func (in *Incident) rename(r Renaming) (had bool) {
	follow := func(name *string) {
		if *name == r.From {
			*name, had = r.To, true
		}
	}
	for _, list := range []*[]string{&in.Unserved, &in.Exposed, &in.Touched} {
		if at := slices.Index(*list, r.From); at >= 0 {
			*list = slices.Clone(*list) // see Clone
			follow(&(*list)[at])
		}
	}
	for i := range in.Hurt {
		follow(&in.Hurt[i].Volume)
	}
	for i := range in.Busiest {
		follow(&in.Busiest[i].Volume)
	}
	return had
}
