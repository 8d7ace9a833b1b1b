package policy

import (
	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// tellKeptFiles returns what the log lacks of the servers' reports on their kept-* files.
func (b *Planner) tellKeptFiles() []placement.Reaction {
	var news []placement.Switch
	for _, n := range b.nodes(cluster.Server) {
		if said, fresh := b.report(n); fresh && said.Kept != n.KeptFiles {
			news = append(news, placement.Switch{Name: n.Name, On: said.Kept})
		}
	}
	if len(news) == 0 {
		return nil
	}
	return []placement.Reaction{{KeptFiles: news}}
}
