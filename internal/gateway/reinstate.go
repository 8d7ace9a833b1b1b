package gateway

import (
	"context"
	"errors"
	"slices"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// An iSCSI initiator takes its login for the end of the sessions that it has given up. On a shared volume it may then let
// another host have the blocks, without writing itself. That host's writes carry no new fence, as a later owner's would.
//
// So the login fences its siblings that show no life, and is answered only once every unit has the fence.
// An initiator with no tag has no siblings that could be found, since it may return from another address. It only reads.

var errManySessions = errors.New("too many sessions of this name have the shared volume open: give each initiator a name of its own")

// toSettle returns the writers that a registration must ask for a sign of life.
func toSettle(q wire.Register, last wire.Registered) []cluster.Writer {
	writers := slices.Clone(last.Earlier)
	if q.EndsSiblings() {
		for _, s := range last.Beside {
			writers = append(writers, s.Writer)
		}
	}
	return writers
}

// reinstate returns once no unit serves a sibling that has been fenced. It returns the log's last answer, even with an error.
func (g *Gateway) reinstate(ctx context.Context, q wire.Register, last wire.Registered) (wire.Registered, error) {
	if len(last.Beside) >= wire.MaxBeside { // there may be more, which nobody has asked
		return last, errManySessions
	}
	for len(last.Unfenced) > 0 {
		if !wait.Sleep(ctx, askAgainAfter) {
			return last, ctx.Err()
		}
		granted, err := g.member.Register(ctx, q)
		if err != nil {
			return last, err
		}
		last = granted
	}
	return last, nil
}
