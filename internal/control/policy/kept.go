package policy

import (
	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// tellKeptFiles returns what the log lacks of the servers' reports on their kept-* files, and on the copies that were given up.
func (b *Planner) tellKeptFiles() []placement.Reaction {
	var news []placement.Switch
	var bare []string
	for _, n := range b.nodes(cluster.Server) {
		said, fresh := b.report(n)
		if fresh && said.Bare && n.GivenUp {
			bare = append(bare, n.Name)
		}
		if fresh && said.Kept != n.KeptFiles {
			news = append(news, placement.Switch{Name: n.Name, On: said.Kept})
		}
	}
	if len(news)+len(bare) == 0 {
		return nil
	}
	return []placement.Reaction{{KeptFiles: news, Bare: bare}}
}
