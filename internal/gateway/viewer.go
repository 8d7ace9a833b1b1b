package gateway

import (
	"context"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/frontend"
)

// Lister is the log's record of the caches that have no writer of their own.
type Lister interface {
	// ListCache takes a registration with Lists set. It returns zero if the client may go on.
	ListCache(context.Context, wire.Register) (wire.Refusal, error)
	Leave(context.Context, wire.Leave) error
}

// ListCache implements Lister. Until the upgrade has been finished, nothing is listed.
func (d direct) ListCache(ctx context.Context, q wire.Register) (wire.Refusal, error) {
	if d.View().Level < wire.ListingLevel {
		return 0, nil
	}
	answer, err := d.Member.Register(ctx, q)
	return answer.Refusal, err
}

// viewing is a write-protected disk on the ordinary iSCSI target. If its initiator reconnects, it may find the disk writable
// and write from what it read while another was writing. So the log lists it before it can read, and until it logs out.
type viewing struct {
	frontend.Export
	*pipeline
	lister  Lister
	goodbye wire.Leave
}

// listIfViewer returns a new export once the log lists it, if that is needed. It withdraws the export if that fails.
func (p *pipeline) listIfViewer(ctx context.Context, e frontend.Export, v *cluster.Volume, name ExportName, identity string, lister Lister) (frontend.Export, error) {
	if !e.Info().ReadOnly || !name.mayTurnWritable {
		return e, nil
	}
	w := cluster.Writer{Identity: identity, Token: cluster.NewNonce()}
	q := wire.Register{Volume: v.ID, Name: v.Name, Shared: v.Shared, Writer: w, Plain: true, Lists: wire.ListViewer}
	name.Describe(&q)
	viewer := &viewing{e, p, lister, wire.Leave{Volume: v.ID, Name: v.Name, Identity: w.Identity, Token: w.Token, Orderly: true}}
	ctx, cancel := context.WithTimeout(ctx, OpenWait)
	defer cancel()
	refusal, err := lister.ListCache(ctx, q)
	if err == nil && refusal == 0 {
		return viewer, nil
	}
	viewer.Withdraw()
	if err != nil {
		return nil, Unsettled(v.Name)
	}
	return nil, refusal
}

// Close implements frontend.Export. It gives the log a while to hear of a logout, so that the next login is not refused.
func (v *viewing) Close(orderly bool) {
	v.Export.Close(orderly)
	if orderly {
		select {
		case <-v.leave():
		case <-time.After(LeaveWait):
		}
	}
}

// Withdraw implements frontend.Export.
func (v *viewing) Withdraw() {
	v.Export.Withdraw()
	v.leave()
}

// leave tells the log, for as long as this process runs.
func (v *viewing) leave() (told <-chan struct{}) {
	done := make(chan struct{})
	v.tasks.Go(func() {
		defer close(done)
		_ = v.lister.Leave(v.ctx, v.goodbye) // it then stays outdated
	})
	return done
}
