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

// Place chooses the servers for a command that Places. Call done, under the planner's lock, once the command has an outcome.
func (b *Planner) Place(now time.Duration, c *placement.Command) (done func()) {
	p := &b.placing
	if p.inFlight == 0 || now-p.made > wire.ReportEvery || !p.allocator.HasEveryServer() {
		p.allocator, p.made = b.state.NewAllocator(b.hints()), now
	}
	p.inFlight++
	c.Placed = p.allocator.Place(c)
	return func() { p.inFlight-- }
}
