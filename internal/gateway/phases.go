package gateway

import (
	"causeway/internal/base/spent"
	"causeway/internal/frontend"
)

// The phases of a request. See package spent.
const (
	// inQueue is the wait for a limit, a turn, an earlier write to the same bytes, or a route.
	inQueue spent.Phase = iota
	atManagers
	// inNetwork is the wait for a server, less what that reports as atServer. So it has both ends' waits for a processor.
	inNetwork
	atServer
	// confirming is the wait for the secondaries after a read's data has come.
	confirming
	replying
)

const phasesHelp = "in a `queue`, waiting for the `managers`, in the `network` or unread, at the `server`, " +
	"waiting for a secondary to `confirm`, or sending the `reply`."

func newPhases() *spent.Table {
	return spent.NewTable("queue", "managers", "network", "server", "confirm", "reply")
}

// traceAnswer takes the primary's good reply, after which the piece is in this phase.
func (p *piece) traceAnswer(front *preamble, next spent.Phase) {
	p.trace.Enter(next)
	p.trace.Move(inNetwork, atServer, front.timed.Answered-front.timed.Arrived)
}

// traceReply is called just before a job is answered.
func (j *job) traceReply() {
	if j.trace == nil {
		return
	}
	j.trace.Enter(replying)
	if reply, sends := j.req.Reply.(frontend.Traced); sends {
		reply.EndOnceSent(j.trace)
	} else {
		j.trace.End()
	}
}
