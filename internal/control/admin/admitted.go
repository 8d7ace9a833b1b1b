package admin

import (
	"context"
	"sync"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
)

// A call may wait long between its admission and its effect. So each is listed before its credential is checked, and a
// revocation ends those that are listed once it has committed: either the call sees the revocation, or the revocation the call.

// admitted are the calls that are running.
type admitted struct{ calls sync.Map }

type admittedCall struct {
	credential cluster.Credential
	stop       context.CancelCauseFunc
	ended      chan struct{}
}

var errRevokedMeanwhile = errorf(Denied, "this credential was revoked while the call ran: `causeway decisions` shows whether it had acted")

// begin lists a call until end is called.
func (a *admitted) begin(ctx context.Context, c cluster.Credential) (_ context.Context, end func()) {
	ctx, stop := context.WithCancelCause(ctx)
	call := &admittedCall{c, stop, make(chan struct{})}
	a.calls.Store(call, nil)
	return ctx, func() {
		a.calls.Delete(call)
		stop(nil)
		close(call.ended)
	}
}

// endRevoked stops the calls of revoked credentials, and returns once they have ended.
func (a *admitted) endRevoked(ctx context.Context, revokes func(cluster.Credential) bool) error {
	var stopped []*admittedCall
	for key := range a.calls.Range {
		if call := key.(*admittedCall); revokes(call.credential) {
			call.stop(errRevokedMeanwhile)
			stopped = append(stopped, call)
		}
	}
	for _, call := range stopped {
		wait.Happens(ctx, call.ended)
	}
	return ctx.Err()
}
