package manager

import (
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/control/policy"
	"causeway/internal/transport/link"
)

// think gives the brain one step and commits what it calls for.
func (o *office) think() error {
	var c *placement.Command
	var judged time.Duration
	o.judge(func(s *placement.State) {
		if s.Restoring() {
			return
		}
		judged = o.now()
		c = o.brain.Step(judged)
		for id, nodes := range o.brain.Sweeps() {
			o.sweep(s.Name(id), nodes)
		}
	})
	// After a pause the evidence is old. The next step decides afresh.
	if c == nil || o.now()-judged > 10*policy.Tick {
		return nil
	}
	_, err := o.propose(o.ctx, c)
	return err
}

// askForReports has every node report now, for a new leader's first window.
func (o *office) askForReports() {
	o.View(func(s *placement.State) {
		for _, n := range s.Nodes() {
			if !n.Removed {
				o.sweep(n.Name, nil)
			}
		}
	})
}

// sweep asks a node to probe some of its links. A call that has not got
// through in a second is dropped, so none pile up for a silent node.
func (o *office) sweep(name string, nodes []cluster.NodeID) {
	p := o.cfg.Link.Peer(name, link.Main)
	id := p.Call(wire.KindSweep, wire.Marshal(wire.Sweep{Nodes: nodes}), buf.Buf{}, nil)
	time.AfterFunc(time.Second, func() { p.Cancel(id) })
}
