package attach

import (
	"context"
	"errors"
	"slices"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/gateway"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// An attach puts a question to one gateway after another, and takes the first good answer. Any gateway that hears the
// leader is as good as another, and one that hears none says Busy at once. The first is then told to wait for a leader, while the others have their turns.

// leaderWait replaces gateway.AskNextAfter for a call that must reach the leader, unless the gateway is silent.
const leaderWait = timing.Grace

// ask may try every gateway. The attach goes on with the one that answers.
func (a *Attachment) ask(ctx context.Context, q wire.Attach) (wire.Attached, error) {
	gateways := a.remote.Linked()
	gateways = append(gateways, a.others(gateways)...)
	found, from, err := a.askAny(ctx, gateways, q)
	if err == nil && from != gateways[0] {
		a.remote.Use(from)
	}
	return found, err
}

// others returns the gateways that are not near. A question can end before its lap does, so they start where the last one had got to.
func (a *Attachment) others(near []string) (names []string) {
	all, from := a.cfg.Gateways, 0
	if reached := a.reached.Load(); reached != nil {
		from = slices.IndexFunc(all, func(g cluster.Address) bool { return g.Name == *reached })
	}
	for _, g := range slices.Concat(all[from:], all[:from]) {
		if !slices.Contains(near, g.Name) {
			names = append(names, g.Name)
		}
	}
	return names
}

// question is one that is being put to gateways.
type question struct {
	a       *Attachment
	q       wire.Attach
	open    map[string]context.CancelFunc // by gateway
	answers chan answer
}

type answer struct {
	wire.Attached
	from string
	err  error
}

// askAny takes the first answer or refusal. A gateway that may be behind gives no refusal, but says Busy.
func (a *Attachment) askAny(ctx context.Context, gateways []string, q wire.Attach) (_ wire.Attached, from string, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	asking := question{a: a, q: q, open: map[string]context.CancelFunc{}, answers: make(chan answer)}
	forLeader := q.ForLeader()
	for turn := 0; ; turn++ {
		at, asked := turn%len(gateways), time.Now()
		name := gateways[at]
		if at >= gateway.MaxNear {
			a.reached.Store(&name)
		}
		asking.dropSilent()
		put := asking.put(ctx, name, false)
		for waiting := true; waiting; {
			select {
			case got := <-asking.answers:
				delete(asking.open, got.from)
				switch {
				case got.err == nil:
					return got.Attached, got.from, nil
				case errors.Is(got.err, wire.Busy) && got.from == gateways[0] && forLeader:
					asking.put(ctx, got.from, true)
				case errors.Is(got.err, wire.Busy):
				default:
					return wire.Attached{}, "", got.err
				}
				waiting = got.from != name
			case <-time.After(gateway.AskNextAfter):
				waiting = put && forLeader && time.Since(asked) < leaderWait && !a.remote.Suspect(name)
			case <-ctx.Done():
				return wire.Attached{}, "", ctx.Err()
			}
		}
	}
}

// put asks a gateway, unless that has the question already. Busy comes no sooner than the pace of a lap allows.
func (asking *question) put(ctx context.Context, name string, patient bool) bool {
	if asking.open[name] != nil {
		return false
	}
	a, q, began := asking.a, asking.q, time.Now()
	q.Patient = patient
	ctx, cancel := context.WithCancel(ctx)
	asking.open[name] = cancel
	go func() {
		defer cancel()
		found, err := a.call(ctx, name, q)
		if errors.Is(err, wire.Busy) {
			wait.Sleep(ctx, min(timing.Lap/time.Duration(len(a.cfg.Gateways)), 2*gateway.AskNextAfter)-time.Since(began))
		}
		if ctx.Err() != nil {
			return
		}
		select {
		case asking.answers <- answer{found, name, err}:
		case <-ctx.Done():
		}
	}()
	return true
}

// dropSilent gives up on the gateways that do not answer. Or every workstation would link to them all when an outage ends.
func (asking *question) dropSilent() {
	for gateway, cancel := range asking.open {
		if asking.a.cfg.Link.Peer(gateway, link.Main).Silent() >= timing.Retry {
			cancel()
			delete(asking.open, gateway)
		}
	}
}
