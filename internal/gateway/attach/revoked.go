package attach

import (
	"context"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/gateway"
	"causeway/internal/transport/timing"
)

// A gateway whose credential is revoked is cut off from the cluster, and never hears of that. Its
// workstations still reach it, and would go on handing it their data. So each also asks its spare gateway.
// That may be revoked too, so while those that answer hear no leader, it asks the others in turn.
// What each gateway has told is saved, so that a later start knows it though only a revoked gateway answers.

// Heard has the revocations that each gateway last told of. config.Heard says why that is safe.
type Heard interface {
	Recall(in cluster.Nonce, gateway string) cluster.Revocations
	Keep(in cluster.Nonce, gateway string, list cluster.Revocations) error
}

// askSpares takes the revocations that the spare gateways know of, until ctx ends.
func (a *Attachment) askSpares(ctx context.Context) {
	for turn := 0; wait.Sleep(ctx, timing.Retry); {
		near := a.remote.Linked()
		spares, others := near[1:], a.others(near)
		led, unled := a.led.Swap(false), a.unled.Swap(false)
		if unled && !led && len(others) > 0 {
			spares = append(spares, others[turn%len(others)])
			turn++
		}
		for _, spare := range spares {
			a.remote.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, timing.Retry)
				defer cancel()
				_, _ = a.call(ctx, spare, wire.Attach{OnlyRevoked: true})
			})
		}
	}
}

// vetGateways is part of the start, so that no data goes to a gateway on its own word. It asks one after another for their revocations,
// until two that hear a leader have answered, or for timing.Retry. Only then do any take effect, or a revoked gateway
// could silence those that would tell on it. It reports whether there are any.
func (a *Attachment) vetGateways(ctx context.Context) (anyRevoked bool) {
	ctx, cancel := context.WithTimeout(ctx, timing.Retry)
	defer cancel()
	near := a.remote.Linked()
	unasked := append(near, a.others(near)...)
	const witnesses = 2
	led := make(chan bool, len(unasked))
	for heard, asking := 0, 0; len(a.cfg.Gateways) > 1 && heard < witnesses && asking+len(unasked) > 0 && ctx.Err() == nil; {
		askNext := heard+asking < witnesses && len(unasked) > 0
		if !askNext {
			select {
			case hears := <-led:
				asking--
				if hears {
					heard++
				}
			case <-time.After(gateway.AskNextAfter):
				askNext = len(unasked) > 0
			}
		}
		if askNext {
			name := unasked[0]
			unasked, asking = unasked[1:], asking+1
			go func() {
				found, err := a.call(ctx, name, wire.Attach{OnlyRevoked: true})
				led <- err == nil && found.HearsLeader
			}()
		}
	}
	saved := a.savedRevocations()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.vetted, a.revoked.all = true, a.revoked.all.With(saved)
	a.cfg.Link.Revoke(a.revoked.all)
	return a.revoked.all.Extent() > 0
}

func (a *Attachment) savedRevocations() (all cluster.Revocations) {
	for _, g := range a.cfg.Gateways {
		if a.cfg.Heard != nil {
			all = all.With(a.cfg.Heard.Recall(a.Cluster(), g.Name))
		}
	}
	return all
}

// learnRevoked ends the links to revoked gateways, and refuses new ones.
func (a *Attachment) learnRevoked(from string, found *wire.Attached) {
	if found.Revoked == nil || found.Cluster != a.Cluster() {
		return
	}
	a.mu.Lock()
	a.revoked.add(from, *found.Revoked)
	if a.vetted {
		a.cfg.Link.Revoke(a.revoked.all)
	}
	a.mu.Unlock()
	if a.cfg.Heard == nil {
		return
	}
	if err := a.cfg.Heard.Keep(found.Cluster, from, *found.Revoked); err != nil {
		a.cfg.Log.Warn("cannot save the list of revoked credentials, so the next start could believe a revoked gateway", "error", err)
	}
}

// revocations are those that any gateway has told of. No list replaces another, so no gateway can take itself off.
type revocations struct {
	all     cluster.Revocations
	extents map[string]uint64 // of each gateway's last list
	agreed  uint64            // the greatest extent that two gateways have given
}

func (r *revocations) add(from string, list cluster.Revocations) {
	if r.extents == nil {
		r.extents = map[string]uint64{}
	}
	extent := list.Extent()
	for other, theirs := range r.extents {
		if other != from {
			r.agreed = max(r.agreed, min(extent, theirs))
		}
	}
	r.all, r.extents[from] = r.all.With(list), extent
}

// knownOf returns the extent up to which a gateway need not send its list. No other gateway can raise that alone.
func (r *revocations) knownOf(gateway string) uint64 { return max(r.agreed, r.extents[gateway]) }
