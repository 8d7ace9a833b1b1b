package placement

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/fact"
)

// A restore takes the settings and drains as a whole from the newest catalog. After a fork or opposite restores no catalog has them
// all, so each is dated as well, and those from after the fork are made again. Where both histories made one, the later holds.

// choose records a choice of the open epoch.
func (t *txn) choose(c cluster.Choice) {
	if !t.before(5) {
		c.At, c.Wall = t.epoch().epoch, t.cmd.Stamp.Wall
		for _, last := range t.p.Choices {
			if last.Setting == c.Setting && last.Node == c.Node {
				c.Wall = max(c.Wall, last.Wall)
			}
		}
		t.p.Choices = cluster.LatestChoices(t.p.Choices, []cluster.Choice{c})
	}
}

// undrainName keeps a new node from inheriting the drain of a removed namesake.
func (t *txn) undrainName(name string) {
	if slices.ContainsFunc(t.p.Choices, func(c cluster.Choice) bool { return c.Node == name && c.Draining }) {
		t.choose(cluster.Choice{Node: name})
	}
}

func (s *State) choicesAfter(e cluster.Epoch) []cluster.Choice {
	return slices.DeleteFunc(slices.Clone(s.p.Choices), func(c cluster.Choice) bool { return c.At <= e })
}

func mergeChoices(catalogs []*wire.Catalog) (all []cluster.Choice) {
	for _, c := range catalogs {
		all = cluster.LatestChoices(all, c.Choices)
	}
	return all
}

// repeatChoices leaves the settings as they are if those of the two histories do not go together.
func (r *restoration) repeatChoices() {
	r.p.Choices = cluster.LatestChoices(r.p.Choices, r.catalog.Choices) // no entry before format 5 has any
	since := r.catalog.Forked
	if r.catalog.Opposed {
		since = 0 // nothing says where the two sides parted, and a choice from before that is the same on both
	} else if since == 0 {
		return
	}
	settings := r.p.Settings
	var drained []*Node
	for _, c := range r.choicesAfter(since) {
		if n := r.named[c.Node]; n != nil {
			if c.Draining && !n.Draining && n.Role == cluster.Server {
				drained = append(drained, n)
			}
			n.Draining = c.Draining
		} else if c.Setting != "" {
			_ = settings.Set(c.Setting, c.Value) // what it refuses stays as it is
		}
	}
	if settings.Validate() == nil {
		r.p.Settings = settings
	}
	r.limitDrains(drained)
}

// limitDrains undoes the drains that were just repeated, if they leave no two racks to place a unit in.
func (r *restoration) limitDrains(drained []*Node) {
	hasPartner := func(n *Node) bool { return !n.Draining && r.hasServerOutside(n.Rack, n) }
	if len(drained) == 0 || slices.ContainsFunc(r.servers(), hasPartner) {
		return
	}
	var names []string
	for _, n := range drained {
		n.Draining, names = false, append(names, n.Name)
		r.choose(cluster.Choice{Node: n.Name})
	}
	r.note(fact.Fact{Kind: fact.DrainsDropped, Names: names})
}
