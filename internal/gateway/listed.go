package gateway

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/frontend"
)

// Lister is the log's record of the caches that have no writer of their own.
type Lister interface {
	// ListCache takes a registration with Lists set.
	ListCache(context.Context, wire.Register) (wire.Registered, error)
	Leave(context.Context, wire.Leave) error
}

// ListCache implements Lister.
func (d direct) ListCache(ctx context.Context, q wire.Register) (wire.Registered, error) {
	return d.Member.Register(ctx, q)
}

// ListCache has the log list a cache, and returns no refusal if its client may go on. An attach can meet
// a cluster at level 6, whose log lists none. It then asks again and again, for as long as connected lasts.
func ListCache(ctx, connected context.Context, lister Lister, q wire.Register) (wire.Registered, error) {
	ctx, cancel := context.WithTimeout(ctx, OpenWait)
	defer cancel()
	first, err := lister.ListCache(ctx, q)
	if err == nil && !first.Listed {
		go func() {
			var answer wire.Registered
			for !answer.Listed && wait.Sleep(connected, time.Second) {
				answer, _ = lister.ListCache(connected, q)
			}
		}()
	}
	return first, err
}

// listed is a read-only export that the log knows of before its client can read, and until its clean disconnect.
type listed struct {
	frontend.Export
	*pipeline
	lister          Lister
	cleanDisconnect wire.Leave
	stopAsking      context.CancelFunc
	viewer          bool
}

// listReader returns a new export once the log lists it, if that is needed. It withdraws the export if that fails.
func (p *pipeline) listReader(ctx context.Context, e frontend.Export, v *wire.LookedUp, name ExportName, identity string, lister Lister) (frontend.Export, error) {
	if !e.Info().ReadOnly || name.asReader == 0 {
		return e, nil
	}
	w := cluster.Writer{Identity: identity, Token: cluster.NewNonce()}
	q := wire.Register{Volume: v.ID, Name: v.Name, Shared: v.Shared, Writer: w, Plain: true, Lists: name.asReader,
		Reads: wire.NamedSnapshot{Name: name.Snapshot, ID: v.Snapshot.ID}}
	if name.process != "" {
		q.Boot = NonceFor(string(name.process))
	}
	name.Describe(&q)
	connected, stop := context.WithCancel(p.ctx)
	reader := &listed{e, p, lister, wire.Leave{Volume: v.ID, Name: v.Name, Identity: w.Identity, Token: w.Token, Orderly: true}, stop, q.Lists == wire.ListViewer}
	answer, err := ListCache(ctx, connected, lister, q)
	if err != nil { // it may be listed all the same
		reader.Withdraw()
		return nil, Unsettled(v.Name)
	}
	if answer.Refusal != 0 {
		stop()
		e.Withdraw()
		return nil, fmt.Errorf("%w to %s: %w", frontend.ErrDenied, cmp.Or(answer.MovedFrom, identity), answer.Refusal)
	}
	return reader, nil
}

// Bases implements frontend.Versioned, as every export of this package does.
func (v *listed) Bases() []frontend.Base { return v.Export.(frontend.Versioned).Bases() }

// Close implements frontend.Export. It gives the log a while to hear of a logout, so that the next login is not refused.
func (v *listed) Close(orderly bool) {
	v.Export.Close(orderly)
	v.stopAsking()
	if orderly {
		select {
		case <-v.leave():
		case <-time.After(LeaveWait):
		}
	} else if v.viewer { // so that a release may forget it
		v.cleanDisconnect.Orderly = false
		v.leave()
	}
}

// Withdraw implements frontend.Export.
func (v *listed) Withdraw() {
	v.Export.Withdraw()
	v.stopAsking()
	v.cleanDisconnect.Unopened = true
	v.leave()
}

// leave tells the log, for as long as this process runs.
func (v *listed) leave() (told <-chan struct{}) {
	done := make(chan struct{})
	v.tasks.Go(func() {
		defer close(done)
		_ = v.lister.Leave(v.ctx, v.cleanDisconnect) // it then stays outdated
	})
	return done
}
