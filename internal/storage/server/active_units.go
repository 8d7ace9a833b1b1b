package server

import (
	"maps"
	"slices"
	"sync"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/storage/resync"
)

// activeUnits lets the server report on its units without visiting the idle ones, of which it can have 400,000.
// It also finds those that some news concerns, and those that the catalog has yet to save.
//
// Only an event changes a replica. Every event puts its unit among the active ones, and a unit leaves
// them only when it is found to have nothing to report and no work in hand. Both happen under the unit's lock.
type activeUnits struct {
	mu     sync.Mutex // taken after a unit's
	active map[*unit]bool
	// shared counts the units that each partner has a copy of.
	shared map[cluster.NodeID]int
	// byServer has the units that depend on each server. Neither has one that has stopped.
	byServer groups[cluster.NodeID, *unit]
	byVolume groups[cluster.VolumeID, *unit]
	// unsaved is explained in catalog_edit.go.
	unsaved map[cluster.UnitID]bool

	generation cluster.Generation // the highest so far; only report uses it
	stalls     resync.Stalls      // only the server's status uses it
}

// entry is what the list of active units has of one unit. The unit's lock guards it.
type entry struct {
	active                 bool
	record                 *replica.Record // nil once the copy has stopped
	partners, dependencies []cluster.NodeID
	// outdated is set by a change of the copy's origin or pending replicas.
	outdated bool
}

// note follows each event. The caller holds the unit's lock.
func (c *activeUnits) note(u *unit) {
	e, record := &u.entry, u.replica.Record()
	if u.replica.Stopped() {
		record = nil
	}
	changed := e.record != record || e.outdated
	if e.active && !changed {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.init()
	e.active, c.active[u] = true, true
	if changed {
		c.enter(u, record)
	}
}

func (c *activeUnits) init() {
	if c.active == nil {
		c.active, c.shared, c.unsaved = map[*unit]bool{}, map[cluster.NodeID]int{}, map[cluster.UnitID]bool{}
		c.byServer, c.byVolume = groups[cluster.NodeID, *unit]{}, groups[cluster.VolumeID, *unit]{}
	}
}

// admit lists a unit that has had no event yet, so that its volume's deletion cannot miss it.
func (c *activeUnits) admit(u *unit) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.init()
	u.entry.outdated, c.unsaved[u.id] = true, true
	c.byVolume.set(u.id.Volume(), u, true)
}

// enter brings a unit's entry up to date.
func (c *activeUnits) enter(u *unit, record *replica.Record) {
	was, e := u.entry, entry{active: true, record: record}
	if record != nil {
		e.partners, e.dependencies = u.replica.Partners(), u.replica.Dependencies()
	}
	u.entry, c.unsaved[u.id] = e, true
	c.count(was.partners, -1)
	c.count(e.partners, 1)
	c.byVolume.set(u.id.Volume(), u, record != nil)
	for _, id := range was.dependencies {
		if !slices.Contains(e.dependencies, id) {
			c.byServer.set(id, u, false)
		}
	}
	for _, id := range e.dependencies {
		if !slices.Contains(was.dependencies, id) {
			c.byServer.set(id, u, true)
			u.watch() // news of that server may have come during this event
		}
	}
}

// dependingOn lists the units that need a step when the word about a server changes.
func (c *activeUnits) dependingOn(server cluster.NodeID) []*unit {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Collect(maps.Keys(c.byServer[server]))
}

func (c *activeUnits) unitsOf(volume cluster.VolumeID) []*unit {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Collect(maps.Keys(c.byVolume[volume]))
}

// noteUnsaved is for a copy that has no replica.
func (c *activeUnits) noteUnsaved(id cluster.UnitID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.init()
	c.unsaved[id] = true
}

func (c *activeUnits) takeUnsaved() []cluster.UnitID {
	c.mu.Lock()
	ids := c.unsaved
	c.unsaved = map[cluster.UnitID]bool{}
	c.mu.Unlock()
	return slices.Collect(maps.Keys(ids))
}

func (c *activeUnits) count(partners []cluster.NodeID, change int) {
	for _, id := range partners {
		c.shared[id] += change
		if c.shared[id] == 0 {
			delete(c.shared, id)
		}
	}
}

// partners lists the servers that share a unit with this one.
func (c *activeUnits) partners() []cluster.NodeID {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Sorted(maps.Keys(c.shared))
}

// activeUnits includes every unit that has a backlog, or a write that the log may not know of.
func (c *activeUnits) activeUnits() []*unit {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Collect(maps.Keys(c.active))
}

// report adds every unit's part to the server's status. Calls do not overlap.
func (c *activeUnits) report(status *wire.Status) {
	status.Generation = c.generation
	for _, u := range c.activeUnits() {
		c.reportOn(u, status)
	}
	c.generation = status.Generation
}

func (c *activeUnits) reportOn(u *unit, status *wire.Status) {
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
