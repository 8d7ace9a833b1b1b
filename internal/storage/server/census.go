package server

import (
	"maps"
	"slices"
	"sync"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
)

// census lets the server report on its units without visiting the idle ones, of which it can have 400,000.
//
// Only an event changes a replica. Every event puts its unit among the active ones, and a unit leaves
// them only when it is found to have nothing to report and no work in hand. Both happen under the unit's lock.
type census struct {
	mu     sync.Mutex // taken after a unit's
	active map[*unit]bool
	// shared counts the units that each partner has a copy of.
	shared map[cluster.NodeID]int

	generation cluster.Generation // the highest so far; only report uses it
}

// entry is what the census has of one unit. The unit's lock guards it.
type entry struct {
	active   bool
	record   *replica.Record // nil once the copy has stopped
	partners []cluster.NodeID
}

// note follows each event. The caller holds the unit's lock.
func (c *census) note(u *unit) {
	e, record := &u.entry, u.replica.Record()
	if u.replica.Stopped() {
		record = nil
	}
	if e.active && e.record == record {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.active == nil {
		c.active, c.shared = map[*unit]bool{}, map[cluster.NodeID]int{}
	}
	e.active, c.active[u] = true, true
	if e.record == record {
		return
	}
	c.count(e.partners, -1)
	e.record, e.partners = record, nil
	if record != nil {
		e.partners = u.replica.Partners()
	}
	c.count(e.partners, 1)
}

func (c *census) count(partners []cluster.NodeID, change int) {
	for _, id := range partners {
		c.shared[id] += change
		if c.shared[id] == 0 {
			delete(c.shared, id)
		}
	}
}

// partners lists the servers that share a unit with this one.
func (c *census) partners() []cluster.NodeID {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Sorted(maps.Keys(c.shared))
}

// activeUnits includes every unit that has a backlog, or a write that the log may not know of.
func (c *census) activeUnits() []*unit {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Collect(maps.Keys(c.active))
}

// report adds every unit's part to the server's status. Calls do not overlap.
func (c *census) report(status *wire.Status) {
	status.Generation = c.generation
	for _, u := range c.activeUnits() {
		c.reportOn(u, status)
	}
	c.generation = status.Generation
}

func (c *census) reportOn(u *unit, status *wire.Status) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if r := u.replica; !r.Stopped() && (r.Report(status) || r.Backlog() > 0) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	u.entry.active = false
	delete(c.active, u)
}
