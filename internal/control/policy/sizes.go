package policy

import (
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// Units are thin, so only their servers know their real sizes. Reports leave
// those out, since they are many and seldom needed. The leader asks a server
// for them while a plan has a use for them, and forgets them afterwards.

const (
	// measureEvery is how often a server is asked again while its sizes are in use.
	measureEvery = 5 * time.Second
	// measureBatch bounds the servers that are asked at once.
	measureBatch = 32
)

// measurement is what one server stores of the units that the log gives it, or lets it delete.
type measurement struct {
	bytes map[cluster.UnitID]int64 // nil until it has answered
	total int64                    // leaves out what it may delete
	// due is when to ask next, and used when a plan last wanted the answer.
	due, used time.Duration
}

// ToMeasure returns the sizes that the plans want: send each key a wire.Usage
// of its value, and pass the answer to Measured.
func (b *Planner) ToMeasure() map[cluster.NodeID][]cluster.UnitID {
	questions := map[cluster.NodeID][]cluster.UnitID{}
	for _, n := range b.state.Nodes() {
		switch s := b.measures[n.ID]; {
		case s == nil:
		case b.now-s.used > 2*measureEvery:
			delete(b.measures, n.ID)
		case b.now >= s.due && b.matrix.Fresh(n.ID) && len(questions) < measureBatch:
			s.due = b.now + measureEvery
			for _, u := range slices.Concat(b.state.Held(n.ID), b.state.DroppedOn(n.ID)) {
				questions[n.ID] = append(questions[n.ID], u.ID)
			}
		}
	}
	return questions
}

// Measured takes a server's answer: how many bytes it stores of each of the units.
func (b *Planner) Measured(server cluster.NodeID, units []cluster.UnitID, bytes []int64) {
	s := b.measures[server]
	if s == nil || s.due == 0 || len(bytes) != len(units) { // zero: asked before it was wanted afresh
		return
	}
	s.bytes, s.total = make(map[cluster.UnitID]int64, len(units)), 0
	for i, id := range units {
		size := min(max(bytes[i], 0), cluster.MaxUnitSize)
		s.bytes[id] = size
		if u := b.state.Unit(id); u == nil || !u.MayDelete(server) {
			s.total += size
		}
	}
	b.plannedEpoch = 0 // a plan may be waiting for this
}

// measurement returns what is known of a server's sizes, and has it asked for them.
func (b *Planner) measurement(server cluster.NodeID) *measurement {
	s := b.measures[server]
	if s == nil {
		s = &measurement{}
		b.measures[server] = s
	}
	s.used = b.now
	return s
}

// size returns how many bytes a unit holds. Until a current copy's server has said, that is the most
// that it and its snapshots could hold, so a move that fits even then need not wait for the answer.
func (b *Planner) size(u *placement.Unit) (bytes int64, known bool) {
	for _, id := range u.CurrentCopies() {
		if !u.Current(id) {
			continue
		}
		// A copy that has just become current may have been measured half filled.
		if stored, ok := b.measurement(id).bytes[u.ID]; ok {
			bytes, known = max(bytes, stored), true
		}
	}
	if !known {
		layers := 1 + len(b.state.SnapshotsOf(u.ID.Volume()).List)
		return u.Promised() * int64(layers), false
	}
	return bytes, true
}

// awaitsSizes reports whether it is too early to say that a unit does not fit its move's target.
func (b *Planner) awaitsSizes(u *placement.Unit) bool {
	_, known := b.size(u)
	return !known || b.measurement(u.Target).bytes == nil
}

// freesTarget reports whether a unit on one copy holds less than its move's target has of it, as after a snapshot's deletion.
// Only the move itself gives that space back.
func (b *Planner) freesTarget(u *placement.Unit) bool {
	if !u.Degraded {
		return false
	}
	size, known := b.size(u)
	return known && size < b.measurement(u.Target).bytes[u.ID]
}

// toCopy returns how many more bytes a server needs to hold all of a unit. A replaced copy that it has yet to delete is filled in place.
func (b *Planner) toCopy(u *placement.Unit, target cluster.NodeID) int64 {
	size, _ := b.size(u)
	if u.Holds(target) || u.MayDelete(target) {
		size -= b.measurement(target).bytes[u.ID]
	}
	return max(0, size)
}
