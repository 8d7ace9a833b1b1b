package manager

import (
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/control/policy"
)

// measure asks servers for the sizes of units whenever the brain wants them, until the term ends.
func (o *office) measure() {
	for wait.Sleep(o.ctx, policy.Tick) {
		questions, ids := map[string]wire.Usage{}, map[string]cluster.NodeID{}
		o.judge(func(s *placement.State) {
			for id, units := range o.brain.ToMeasure() {
				questions[s.Name(id)], ids[s.Name(id)] = wire.Usage{Units: units}, id
			}
		})
		for name, bytes := range askEach[wire.Usage, []int64](o.ctx, o.Manager, wire.KindUsage, questions) {
			o.judge(func(*placement.State) { o.brain.Measured(ids[name], questions[name].Units, bytes) })
		}
	}
}
