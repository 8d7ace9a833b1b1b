package attach

import (
	"context"
	"math/rand/v2"

	"causeway/internal/base/wait"
	"causeway/internal/cluster/wire"
	"causeway/internal/gateway"
	"causeway/internal/transport/timing"
)

// leaveLossyGateways moves the pieces that wait at a lossy gateway to a sound one, until ctx ends.
func (a *Attachment) leaveLossyGateways(ctx context.Context) {
	for pause := timing.Beat; wait.Sleep(ctx, pause); {
		inVain := false
		for _, holder := range a.remote.Holders() {
			if a.askAboutLinks(ctx, holder).Lossy && !a.rescueFrom(ctx, holder) {
				inVain = true
			}
		}
		if inVain { // the whole network may be overloaded, and each look costs handshakes
			pause = min(pause*3/2, timing.MaxKeep)
		} else {
			pause = timing.Beat
		}
	}
}

// rescueFrom asks a few gateways at random, and reports whether one was sound.
func (a *Attachment) rescueFrom(ctx context.Context, lossy string) bool {
	order := rand.Perm(len(a.cfg.Gateways))
	for _, i := range order[:min(len(order), gateway.MaxNear)] {
		if name := a.cfg.Gateways[i].Name; name != lossy && a.askAboutLinks(ctx, name).Sound {
			a.remote.Rescue(lossy, name)
			return true
		}
	}
	return false
}

// askAboutLinks returns a gateway's answer, which is neither Lossy nor Sound if there is none in time.
func (a *Attachment) askAboutLinks(ctx context.Context, name string) wire.Attached {
	ctx, cancel := context.WithTimeout(ctx, timing.Beat)
	defer cancel()
	found, err := a.call(ctx, name, wire.Attach{})
	if err != nil {
		return wire.Attached{}
	}
	return found
}
