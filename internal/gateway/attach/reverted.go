package attach

import (
	"context"
	"fmt"

	"causeway/internal/frontend"
	"causeway/internal/transport/link"
)

var errReverted = fmt.Errorf("%w: %w, and so have its clients' caches: stop the programs that use the volume, unmount it, and only then restart `causeway attach`",
	frontend.ErrDenied, link.ErrReverted)

// stopIfReverted fails every request for good, once a gateway has shown that this machine's memory is old.
//
// The process does not exit. A service manager would start another, and a client that reconnects would write through
// that from its old cache. The processes that the writer file names are outdated there, in case somebody does so by hand.
func (a *Attachment) stopIfReverted(ctx context.Context) {
	select {
	case <-ctx.Done():
		return
	case <-a.cfg.Link.Reverted():
	}
	a.cfg.Log.Error("every request will fail", "volume", a.cfg.Volume, "reason", errReverted)
	err := a.changeTokens(a.remote.Named(), func(list []token) []token {
		for i := range list {
			list[i].Outdated = list[i].Outdated || list[i].Process != ""
		}
		return list
	})
	if err != nil {
		a.cfg.Log.Warn("cannot record that the clients' caches are old", "volume", a.cfg.Volume, "error", err)
	}
	a.stop()
}
