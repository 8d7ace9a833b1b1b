package policy

import (
	"time"

	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// placing lets the commands that are on their way to the log together share one allocator. The
// state lacks their units, so with one each they would all choose the same servers.
type placing struct {
	inFlight  int
	allocator *placement.Allocator
	made      time.Duration
}

// PlaceInSteps chooses the servers for a command that Places. Call more until it returns false, and done once the command has an
// outcome. Each call needs the planner's lock. Reports and failovers can have it in between, however large the volume is.
func (b *Planner) PlaceInSteps(now time.Duration, c *placement.Command) (more func() bool, done func()) {
	p := &b.placing
	if p.inFlight == 0 || now-p.made > wire.ReportEvery || !p.allocator.HasEveryServer() {
		p.allocator, p.made = b.state.NewAllocator(b.hints()), now
	}
	p.inFlight++
	steps := p.allocator.PlaceInSteps(c)
	c.Placed = nil
	more = func() bool {
		if len(steps) > 0 {
			c.Placed, steps = append(c.Placed, steps[0]()...), steps[1:]
		}
		return len(steps) > 0
	}
	return more, func() { p.inFlight-- }
}
