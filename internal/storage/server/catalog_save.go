package server

import (
	"context"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// answerSave returns once the disk has all that the log has told this server, and what the leader adds.
func (c *catalog) answerSave(ctx context.Context, _ cluster.Identity, q wire.Save) (struct{}, wire.Code) {
	saved := make(chan error, 1)
	c.mu.Lock()
	c.done = cluster.LatestDone(c.done, []cluster.Done{q.Done})
	if v := q.Volume; v != nil && !c.destroyed.Has(v.ID) {
		c.entrusted[v.ID] = true
		if v.At > c.volumes[v.ID].At {
			c.volumes[v.ID] = *v
		}
	}
	c.waiting = append(c.waiting, saved)
	wait.Signal(c.dirty)
	wait.Signal(c.asked)
	c.mu.Unlock()
	select {
	case err := <-saved:
		if err == nil {
			return struct{}{}, wire.OK
		}
	case <-ctx.Done():
	}
	return struct{}{}, wire.Busy
}

// takeWaiting returns those whom a save that begins after it will serve.
func (c *catalog) takeWaiting() []chan<- error {
	c.mu.Lock()
	defer c.mu.Unlock()
	select {
	case <-c.asked:
	default:
	}
	waiting := c.waiting
	c.waiting = nil
	return waiting
}
