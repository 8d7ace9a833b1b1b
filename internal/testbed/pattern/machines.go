package pattern

import (
	"fmt"
	"slices"

	"causeway/internal/cluster"
)

// WithDisks returns the pattern with a machine of so many servers in place of each server.
// Every fault hits whole machines, and each of their servers deserves the verdict that the one did.
func (p Pattern) WithDisks(disks int) Pattern {
	if disks <= 1 {
		return p
	}
	p.Servers, p.Disks = p.Servers*disks, disks
	on := map[string][]cluster.NodeID{}
	for _, n := range p.Nodes() {
		on[n.MachineName] = append(on[n.MachineName], n.ID)
	}
	machines := p.Servers / disks
	expand := func(ids []cluster.NodeID) (all []cluster.NodeID) {
		for _, id := range ids {
			if int(id) <= machines {
				all = append(all, on[fmt.Sprint("h", int(id))]...)
			} else {
				all = append(all, p.Gateway(int(id)-machines-1))
			}
		}
		slices.Sort(all)
		return all
	}
	p.Cuts = slices.Clone(p.Cuts)
	for i, c := range p.Cuts {
		p.Cuts[i].Servers, p.Cuts[i].Gateways = expand(c.Servers), expand(c.Gateways)
	}
	for _, outages := range []*[]Outage{&p.Dead, &p.Mute, &p.Slow} {
		*outages = slices.Clone(*outages)
		for i, o := range *outages {
			(*outages)[i].Nodes = expand(o.Nodes)
		}
	}
	p.Choked.Nodes = expand(p.Choked.Nodes)
	var labels []Label
	for _, l := range p.Labels {
		l.Servers, l.Gateways = expand(l.Servers), expand(l.Gateways)
		if l.Kind == cluster.VerdictGateway || l.Kind == cluster.VerdictAmbiguous || len(l.Servers) == 0 {
			labels = append(labels, l)
			continue
		}
		for _, id := range l.Servers {
			one := l
			one.Servers = []cluster.NodeID{id}
			labels = append(labels, one)
		}
	}
	p.Labels = labels
	return p
}
