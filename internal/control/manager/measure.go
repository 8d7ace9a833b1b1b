package manager

import (
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/policy"
)

// measure asks servers for the sizes of units whenever the planner wants them, until the term ends.
func (l *leader) measure() {
	for wait.Sleep(l.ctx, policy.Tick) {
		questions, ids := map[string]wire.Usage{}, map[string]cluster.NodeID{}
		l.withPlanner(func(e Evidence) {
			for id, units := range e.Planner.ToMeasure() {
				questions[e.State.Name(id)], ids[e.State.Name(id)] = wire.Usage{Units: units}, id
			}
		})
		for name, bytes := range askEach[wire.Usage, []int64](l.ctx, l.Manager, wire.KindUsage, questions) {
			l.withPlanner(func(e Evidence) { e.Planner.Measured(ids[name], questions[name].Units, bytes) })
		}
	}
}
