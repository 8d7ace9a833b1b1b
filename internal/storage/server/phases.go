package server

import (
	"slices"

	"causeway/internal/base/spent"
	"causeway/internal/storage/replica"
)

// A request's phases are those of replica.Wait, and then its guard's. See package spent.
const atManagers = spent.Phase(replica.ForCopies) + 1

const phasesHelp = "in a `queue`, on this `disk`, then waiting for other `copies` or a deputy, or for the `managers`."

func newPhases() *spent.Table { return spent.NewTable("queue", "disk", "copies", "managers") }

// maxTraced bounds the work at each of a unit's events. Any further request counts as queued throughout.
const maxTraced = 32

// traced has the sampled requests that a unit's replica has yet to answer.
type traced []*request

func (t *traced) add(q *request) {
	q.trace.Enter(spent.Phase(replica.ForTurn))
	if q.trace != nil && len(*t) < maxTraced {
		*t = append(*t, q)
	}
}

func (t *traced) remove(q *request) {
	if q.trace != nil {
		*t = slices.DeleteFunc(*t, func(other *request) bool { return other == q })
	}
}

// update is called after each event.
func (t traced) update(r *replica.Replica) {
	for _, q := range t {
		if wait, waits := r.Waits(&q.Request); waits {
			q.trace.Enter(spent.Phase(wait))
		}
	}
}

// traceGuard is called as a request goes to its guard.
func (q *request) traceGuard() {
	if !q.Unguarded {
		q.trace.Enter(atManagers)
	}
}
