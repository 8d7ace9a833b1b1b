package store

import (
	"slices"

	"causeway/internal/cluster"
)

// Units share the disk evenly, by bytes, through fair queueing. In order of arrival, a quiet volume
// would wait for a busy one's whole backlog. Under overload, a primary could also hear nothing from
// a working secondary for so long that it went on without it.

// rank is fair queueing's virtual time. It advances by the bytes served to each waiting unit.
type rank uint64

// fairness gives each task the rank at which it would end if the units shared the disk evenly.
type fairness struct {
	now    rank // the latest that has been taken, or that a barrier has
	latest rank // that has been given
	// last holds each unit's latest rank. One that is not after now may be left out.
	last map[cluster.UnitID]rank
}

// next never gives a task an earlier rank than the last of its unit, nor a barrier than any before it.
func (f *fairness) next(t *task) rank {
	if t.Kind == Barrier {
		f.now = f.latest // so that nothing later passes it either
		return f.now
	}
	if f.last == nil {
		f.last = map[cluster.UnitID]rank{}
	}
	due := max(f.now, f.last[t.Unit]) + rank(1+t.Blocks.Count())*blockSize
	f.last[t.Unit], f.latest = due, max(f.latest, due)
	return due
}

// inRank inserts t after every task that is due no later.
func inRank(tasks []*task, t *task) []*task {
	at, _ := slices.BinarySearchFunc(tasks, t.due, func(o *task, due rank) int {
		if o.due <= due {
			return -1
		}
		return 1
	})
	return slices.Insert(tasks, at, t)
}
