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

// next never gives an earlier rank than the unit's last.
func (f *fairness) next(unit cluster.UnitID, bytes int) rank {
	if f.last == nil {
		f.last = map[cluster.UnitID]rank{}
	}
	due := max(f.now, f.last[unit]) + rank(blockSize+bytes)
	f.last[unit], f.latest = due, max(f.latest, due)
	return due
}

// nextTask never gives a barrier an earlier rank than any task before it.
func (f *fairness) nextTask(t *task) rank {
	if t.Kind == Barrier {
		f.now = f.latest // so that nothing later passes it either
		return f.now
	}
	return f.next(t.Unit, t.Blocks.Count()*blockSize)
}

func (t *task) rank() rank { return t.due }

// inRank inserts t after everything that is due no later.
func inRank[T interface{ rank() rank }](queue []T, t T) []T {
	at, _ := slices.BinarySearchFunc(queue, t.rank(), func(o T, due rank) int {
		if o.rank() <= due {
			return -1
		}
		return 1
	})
	return slices.Insert(queue, at, t)
}
