package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/frontend"
)

// endedKept is how many writers that have ended an attach still answers for.
const endedKept = 16

// program is the writer of one local process. On a shared volume, all processes have the same one. It
// implements keeper, whose methods never run at the same time, so its fields need no lock.
type program struct {
	*writer
	a       *Attachment
	process frontend.Process // never changes
	token   token
	// inherited means that the token is another process's, and this one has not written yet.
	inherited bool
}

// writerFor returns a new connection's writer, or nil for a client that may only read.
func (a *Attachment) writerFor(ctx context.Context, v cluster.Volume, client frontend.ClientInfo) (*writer, error) {
	ctx, cancel := context.WithTimeout(ctx, openWait)
	defer cancel()
	if a.turn.Acquire(ctx, 1) != nil {
		return nil, unsettled(v.Name)
	}
	defer a.turn.Release(1)
	process := client.Process
	if v.Shared {
		process = ""
	}
	for {
		chosen, inherited, err := a.tokens.choose(v.ID, process)
		if err != nil {
			return nil, err
		} else if chosen.Outdated {
			return a.readOnly(client, wire.Outdated)
		}
		holder := a.program(chosen.Token)
		if holder == nil || happened(holder.left) {
			chosen.Wrote = chosen.Wrote || v.Shared
			return a.openProgram(ctx, v, client.Session, &program{a: a, process: process, token: chosen, inherited: inherited && !v.Shared})
		}
		if holder.life(ctx, true) == wire.Alive {
			if !v.Shared && (process == "" || holder.process != process) {
				return a.readOnly(client, wire.Owned)
			} else if joined, refusal := holder.join(client.Session); joined {
				return holder.writer, nil
			} else if refusal != 0 {
				return a.readOnly(client, refusal)
			}
		}
		if !happens(ctx, holder.left) {
			return nil, unsettled(v.Name)
		}
	}
}

func (a *Attachment) readOnly(client frontend.ClientInfo, why wire.Refusal) (*writer, error) {
	a.pipeline.log.Warn("gave a client a read-only export", "volume", a.cfg.Volume, "process", client.Process, "reason", why)
	return nil, nil
}

func (a *Attachment) openProgram(ctx context.Context, v cluster.Volume, s frontend.Session, p *program) (*writer, error) {
	p.writer = a.pipeline.newWriter(v, cluster.Writer{Identity: a.cfg.Identity, Token: p.token.Token, Attach: true}, a, s)
	p.keeper, p.forget = p, a.forgetPrograms
	a.mu.Lock()
	a.programs = append(a.programs, p)
	a.mu.Unlock()
	return p.open(ctx, s, p.register)
}

// program returns the latest with a token, or nil.
func (a *Attachment) program(token cluster.Nonce) *program {
	for _, p := range slices.Backward(a.allPrograms()) {
		if p.identity().Token == token {
			return p
		}
	}
	return nil
}

func (a *Attachment) allPrograms() []*program {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Clone(a.programs)
}

func (a *Attachment) forgetPrograms() {
	a.mu.Lock()
	defer a.mu.Unlock()
	spare := len(a.programs) - endedKept
	a.programs = slices.DeleteFunc(a.programs, func(p *program) bool {
		spare--
		return spare >= 0 && happened(p.left)
	})
}

// register fences the token's last generation, since write numbers start again. The log
// refuses if another has owned the volume since then. The new one is stored before it is used.
func (p *program) register(ctx context.Context) (wire.Registered, error) {
	q := wire.Register{Volume: p.volume.ID, Writer: p.identity(), Since: p.token.Generation}
	if q.Since != 0 {
		q.Fence = []cluster.Generation{q.Since}
	}
	found, err := p.a.ask(ctx, wire.Attach{Register: &q})
	if err != nil {
		return wire.Registered{}, err
	}
	if err := refusalIn(found.Registered); errors.Is(err, wire.Outdated) && p.inherited {
		return found.Registered, fmt.Errorf("%w; if nothing has it mounted, remove %s", err, p.a.cfg.Tokens.Path)
	} else if err != nil {
		return found.Registered, err
	}
	p.token.Generation = found.Registered.Generation
	return found.Registered, p.a.tokens.change(p.volume.ID, func(list []token) []token { return withToken(list, p.token) })
}

// owns makes the token this process's. The one that wrote before may never write again.
func (p *program) owns() error {
	mine := token{Process: p.process, Token: p.token.Token, Generation: p.token.Generation, Wrote: true}
	err := p.a.tokens.change(p.volume.ID, func(list []token) []token {
		for i, k := range list {
			if k.Wrote && k.Process != p.process {
				list[i] = token{Process: k.Process, Token: cluster.NewNonce(), Outdated: true}
			}
		}
		return withToken(list, mine)
	})
	if err == nil {
		p.token, p.inherited = mine, false
	}
	return err
}

// ends decides what the close of the last connection means. The token is kept while a file system may still be
// mounted: if the program wrote and did not disconnect in order, or if it is the attach that stops. A program
// that only read, under a token inherited from another, does not free the volume when it disconnects.
func (p *program) ends(orderly bool) (tell, frees bool) {
	frees = orderly && !p.inherited
	interrupted := !orderly && (p.a.stopping.Load() || p.unopened)
	if frees || !p.token.Wrote && !interrupted {
		p.dropToken()
	}
	// A writer that has not written could not return if the log ended it.
	return p.token.Wrote || !interrupted, frees
}

func (p *program) dropToken() {
	err := p.a.tokens.change(p.volume.ID, func(list []token) []token { return withoutToken(list, p.token.Token) })
	if err != nil && !errors.Is(err, wire.NotFound) {
		p.log.Warn("cannot forget a client that has disconnected", "error", err)
	}
}

func happened(event <-chan struct{}) bool {
	select {
	case <-event:
		return true
	default:
		return false
	}
}
