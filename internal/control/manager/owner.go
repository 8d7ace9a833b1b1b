package manager

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"sync"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/owners"
	"causeway/internal/control/placement"
)

func (l *leader) register(ctx context.Context, from cluster.Identity, q wire.Register) (wire.Registered, error) {
	result, err := l.inTurn(ctx, writerLine{q.Volume, wire.KindRegister}, from, &placement.Command{Register: &q}, &q.Writer)
	if a := &result.Registered; err == nil && a.Generation != 0 {
		var writes cluster.Generation
		if q.Shared { // otherwise it has yet to become the owner
			writes = a.Generation
		}
		a.Pass = l.pass(q.Volume, q.Writer, writes)
		followsFenced := q.EndsSiblings() && a.Follows && a.Fence != 0
		mayBeHandshake := q.Since == 0 || q.Process != 0
		if a.BesideFenced && mayBeHandshake || followsFenced {
			a.Unfenced = l.unfencedUnits(ctx, q.Volume, a.Fence)
		}
	}
	if err == nil && q.Lists == wire.ListProcesses && q.Process != 0 && result.Registered.Refusal == 0 {
		l.awaitOwnersSaved(ctx, []cluster.VolumeID{q.Volume}, result.Epoch)
	}
	return result.Registered, err
}

func (l *leader) own(ctx context.Context, from cluster.Identity, q []wire.Own) ([]wire.Owning, error) {
	if len(q) == 0 {
		return nil, wire.Invalid
	}
	writers := make([]*cluster.Writer, len(q))
	for i := range q {
		writers[i] = &q[i].Writer
	}
	result, err := l.forWriter(ctx, from, &placement.Command{Owns: q}, writers...)
	var owned []cluster.VolumeID
	for i, a := range result.Ownings {
		if a.Refusal == 0 && !a.Gone {
			result.Ownings[i].Pass = l.pass(q[i].Volume, q[i].Writer, q[i].Writer.Generation)
			owned = append(owned, q[i].Volume)
		}
	}
	var hearing sync.WaitGroup
	if len(owned) > 0 {
		hearing.Go(func() { l.awaitTenuresHeard(ctx, result.Epoch) })
	}
	l.awaitOwnersSaved(ctx, owned, result.Epoch)
	hearing.Wait()
	for i, a := range result.Ownings {
		if a.Refusal == 0 && !a.Gone && l.isEarly(q[i].Volume, result.Epoch) {
			result.Ownings[i] = wire.Owning{Early: true}
		}
	}
	return result.Ownings, err
}

// pass signs what the log has just given to a writer, if that is behind an attach.
func (l *leader) pass(id cluster.VolumeID, w cluster.Writer, writes cluster.Generation) *wire.Pass {
	if !w.Attach {
		return nil
	}
	var key ed25519.PrivateKey
	var fence cluster.Generation
	l.View(func(s *placement.State) { key, fence = s.Key(), s.Ownership(id).Required })
	return wire.NewPass(key, wire.Bearer{Name: cluster.Principal(w.Identity), Volume: id}, writes, fence)
}

func (l *leader) leave(ctx context.Context, from cluster.Identity, q wire.Leave) (struct{}, error) {
	owned := l.hasOwner(q.Volume)
	result, err := l.inTurn(ctx, writerLine{q.Volume, wire.KindLeave}, from, &placement.Command{Leave: &q})
	if err == nil && owned && !l.hasOwner(q.Volume) {
		l.awaitOwnersSaved(ctx, []cluster.VolumeID{q.Volume}, result.Epoch)
	}
	return struct{}{}, err
}

// writersAtOnce is how many of one volume's registrations, and of its clean disconnects, may be on their way through the log.
// Each takes time for all that volume's clients, so thousands of them would hold up every other entry.
const writersAtOnce = 16

type writerLine struct {
	volume cluster.VolumeID
	call   wire.Kind
}

// inTurn is forWriter for the calls that come in crowds.
func (l *leader) inTurn(ctx context.Context, line writerLine, from cluster.Identity, c *placement.Command, writers ...*cluster.Writer) (placement.Result, error) {
	leave, err := l.writerLines.Enter(ctx, line, writersAtOnce)
	if err != nil {
		return placement.Result{}, wire.Busy
	}
	defer leave()
	return l.forWriter(ctx, from, c, writers...)
}

// forWriter commits a gateway's command about writers, and first enters that gateway in their records.
func (l *leader) forWriter(ctx context.Context, from cluster.Identity, c *placement.Command, writers ...*cluster.Writer) (placement.Result, error) {
	code := wire.Denied
	l.View(func(s *placement.State) {
		if s.Restoring() { // or each retry would add an entry
			code = wire.Busy
		} else if n, known := caller(s, from); known == wire.OK {
			code = wire.OK
			if s.Level() >= 9 {
				c.ClientRules = owners.NewestRules
			}
			for _, w := range writers {
				w.Gateway, w.Joined = n.ID, min(n.Joined, cmp.Or(w.Joined, n.Joined)) // a process that was replaced speaks only for itself
			}
		}
	})
	if code != wire.OK {
		return placement.Result{}, code
	}
	result, err := l.propose(ctx, c)
	if errors.Is(result.Err, placement.ErrRestoring) {
		err = wire.Busy
	} else if result.Err != nil {
		err = wire.NotFound
	}
	return result, err
}
