package attach

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/timing"
)

// The log fences a writer, or spares it, by the certificate and address that it has for it. Those of an attach change while
// its writers go on. So each heartbeat's answer says how the gateway sees the attach, and the log is told until it has the same.

// recordEvery bounds how often the log is told of a change of gateway, which only `volume show` needs.
const recordEvery = 25 * timing.Beat

// record is what the heartbeat remembers of telling the log.
type record struct {
	gateway string
	at      time.Time
	busy    atomic.Bool
}

// keepRecorded takes a heartbeat's answer, and starts to tell the log of any change.
func (a *Attachment) keepRecorded(ctx context.Context, last *record, gateway string, seen cluster.Caller) {
	moved := gateway != last.gateway && time.Since(last.at) >= recordEvery
	programs := slices.DeleteFunc(a.writingPrograms(), func(p *program) bool { return !moved && *p.recorded.Load() == seen })
	if last.busy.Load() || !moved && len(programs) == 0 {
		return
	}
	if moved {
		last.gateway, last.at = gateway, time.Now()
	}
	last.busy.Store(true)
	a.remote.Go(func() {
		defer last.busy.Store(false)
		a.record(ctx, programs)
		wait.Sleep(ctx, timing.Retry) // another gateway may have passed it on, and see another address
	})
}

// Renewed tells the log that the attach's writers have a new certificate, without waiting
// for a heartbeat. The old one can then be revoked without fencing them.
func (a *Attachment) Renewed() { a.record(a.running, a.writingPrograms()) }

// record gives the log some writers' gateway, certificate and address.
func (a *Attachment) record(ctx context.Context, programs []*program) {
	ctx, cancel := context.WithTimeout(ctx, recordEvery)
	defer cancel()
	for _, p := range programs {
		if p.isWriting() {
			w := p.Identity()
			found, _, err := a.askAny(ctx, a.remote.Linked(), wire.Attach{Own: &wire.Own{Volume: p.Request().Volume, Writer: w, Tags: p.allTags()}})
			p.noteRecorded(found, err)
			if refusal := found.Owning.Refusal; p.isSharedSocket() && (refusal == wire.Outdated || refusal == wire.Barred) {
				p.NoteFenced(w.Generation)
			}
		}
	}
}

// doubtSharedWriters has the heartbeat record a shared volume's socket again, which shows whether it has been fenced.
//
// On a shared volume a write that meets a fence cannot always be repeated, so it is better to hear of the fence first. That only
// spares an error: no write is sent again, and the log still decides whether the writer gets another generation.
func (a *Attachment) doubtSharedWriters() {
	programs := slices.DeleteFunc(a.writingPrograms(), func(p *program) bool { return !p.isSharedSocket() })
	for _, p := range programs {
		p.recorded.Store(new(cluster.Caller))
	}
}

func (p *program) isSharedSocket() bool { return p.Request().Shared && !p.Request().Plain }

// writingPrograms have all registered, and so have a recorded caller.
func (a *Attachment) writingPrograms() []*program {
	return slices.DeleteFunc(a.allPrograms(), func(p *program) bool { return !p.isWriting() })
}

func (p *program) isWriting() bool {
	is := p.Standing()
	return is.Writing && is.Connected
}

// noteRecorded takes the answer to a Register or an Own.
func (p *program) noteRecorded(found wire.Attached, err error) {
	if err == nil {
		p.recorded.Store(new(found.Caller))
	}
}
