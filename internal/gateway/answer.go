package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// answerAttach serves a workstation's calls, other than I/O.
func (g *Gateway) answerAttach(ctx context.Context, from cluster.Caller, q wire.Attach) (wire.Attached, wire.Code) {
	a, code := wire.Attached{Cluster: g.member.Joined().Cluster}, wire.OK
	if q.Cluster != 0 && q.Cluster != a.Cluster || g.retired.Load() {
		return a, wire.Busy
	}
	if q.Served != nil {
		g.takeServed(from, &q)
	} else if !q.OnlyRevoked {
		knew := g.mayKnowOf(from, q.Volume) // an attach's last call ends that
		a, code = g.answerAboutVolume(ctx, from, q)
		admitted := a.Volume.Name != ""
		if !knew && !admitted {
			code = disguise(&a, code)
		}
	}
	if q.LookUp && (code == wire.Denied || code == wire.NotFound) { // see ErrNotOpen
		a.Volume, a.Ended, code = cluster.Volume{}, wire.Attached{}.Ended, wire.NotFound
	}
	a.Caller, a.HearsLeader = from, g.member.HearsLeader()
	a.Strangers = slices.DeleteFunc(q.Listed, func(name string) bool { return g.member.View().Named(name) != nil })
	if revoked := &g.member.View().Revoked; revoked.Extent() > q.Revoked {
		a.Revoked = revoked
	}
	return a, code
}

func (g *Gateway) answerAboutVolume(ctx context.Context, from cluster.Caller, q wire.Attach) (wire.Attached, wire.Code) {
	ctx, cancel := context.WithTimeout(ctx, OpenWait)
	defer cancel()
	if !q.Patient && !g.member.HearsLeader() {
		cancel() // a clean disconnect is still passed on
	}
	if q.LookUp {
		defer g.callers.add(from.Credential.Name, q.Volume)()
	}
	a, v, err := g.admitAttach(from, &q)
	if q.LookUp || err != nil && q.ForLeader() {
		var found *wire.LookedUp
		found, _, err = g.lookUp(ctx, q.Volume, q.Snapshot, from)
		if err == nil {
			a, v, err = g.admitAttach(from, &q)
			a.Snapshot, a.Earlier = found.Snapshot, found.Earlier
		}
	} else if err != nil {
		return a, wire.Busy
	}
	if err == nil {
		err = g.askForAttach(ctx, from, v, &q, &a)
	} else if q.Leave != nil && (q.Leave.Orderly || q.Leave.DisconnectedWithCache) {
		err = g.partFromFormer(ctx, from, &q, err)
	}
	switch {
	case errors.Is(err, wire.NotFound):
		return a, wire.NotFound
	case errors.Is(err, wire.Denied):
		return a, wire.Denied
	case err != nil:
		return a, wire.Busy
	}
	return a, wire.OK
}

// partFromFormer passes on a clean disconnect to a volume that has lost the name. It does not count, but
// its client may be a guest that has been saved. It returns the call's refusal once the log knows.
func (g *Gateway) partFromFormer(ctx context.Context, from cluster.Caller, q *wire.Attach, refusal error) error {
	if !errors.Is(refusal, wire.NotFound) && !errors.Is(refusal, wire.Denied) {
		return refusal
	}
	leave := *q.Leave
	leave.Name, leave.Identity = q.Volume, identityUnder(from.Credential.Name, leave.Identity)
	leave.Orderly, leave.Unopened, leave.DisconnectedWithCache = false, false, true
	return cmp.Or(g.passOn(ctx, leave), refusal)
}

// admitAttach judges a call by what this gateway has heard, and takes what it brings.
func (g *Gateway) admitAttach(from cluster.Caller, q *wire.Attach) (wire.Attached, *cluster.Volume, error) {
	joined, view := g.member.Joined(), g.member.View()
	a := wire.Attached{Cluster: joined.Cluster, Joined: joined.Epoch, Restored: view.Restored, Deadline: view.Settings.Deadline, StallAfter: view.Settings.StallAfter}
	a.Slow, a.Lossy, a.Sound = g.outdone(), g.lossy(), g.sound()
	a.ReadsNameWriters, a.ListsProcesses = true, view.Level >= 9
	a.Busy = view.Level >= 9 && g.procs.Short()
	g.mu.RLock()
	v := g.named[q.Volume]
	a.Epoch = cluster.Epoch(g.applied.Load())
	if v != nil {
		a.Ended = g.ended[v.ID]
	}
	g.mu.RUnlock()
	g.storeAttachReceiptsForTrash(q.Receipts)
	if v == nil {
		return a, nil, wire.NotFound
	}
	a.Volume.ID = v.ID
	if q.List != nil && q.List.Volume != v.ID {
		return a, nil, wire.NotFound
	}
	if q.Register != nil && q.Register.Volume != v.ID || q.Own != nil && q.Own.Volume != v.ID || q.Leave != nil && q.Leave.Volume != v.ID {
		return a, nil, wire.NotFound
	}
	read, write := g.may(from, v)
	// One that has lost its access goes on counting. Its clients keep their connections and caches, and may be let in again.
	var questions []wire.Question
	if who := (holder{from.Credential.Name, v.ID}); read || slices.Contains(g.attached.holders(v.ID), who.identity) {
		questions = g.attached.heard(who, q)
		g.attached.house(who, q)
	}
	forWriter := q.Register != nil || q.Own != nil || q.List != nil && q.List.Lists != wire.ListViewer && q.List.Lists != wire.ListSnapshotReader
	switch {
	case !write && forWriter, !read && q.Leave == nil:
		return a, nil, wire.Denied
	case !read: // one that has lost its access may still free the volume, and do no more
		return a, v, nil
	}
	a.Volume, a.ReadOnly, a.Questions = *v, !write, questions
	a.Volume.Readers, a.Volume.Writers, a.Volume.Given, a.Volume.Limits = nil, nil, nil, limitsFor(from.Credential.Name, v.Limits)
	g.attached.noteStuck(v, q.Stuck)
	if write { // as in admitForward
		g.storeAttachReceipts(v, q.Receipts)
	}
	return a, v, nil
}

// askForAttach passes a call on to the leader. The name and the identity are the ones that were checked, whatever the call says.
func (g *Gateway) askForAttach(ctx context.Context, from cluster.Caller, v *cluster.Volume, q *wire.Attach, a *wire.Attached) (err error) {
	name := from.Credential.Name
	vouch := func(w *cluster.Writer) { w.Identity, w.Attach, w.Caller = identityUnder(name, w.Identity), true, from }
	switch {
	case q.Register != nil:
		q.Register.Name, q.Register.Lists = v.Name, 0
		vouch(&q.Register.Writer)
		a.Registered, err = g.register(ctx, *q.Register)
		a.Registered.Earlier = nil // they are settled
	case q.Own != nil:
		vouch(&q.Own.Writer)
		q.Own.Tags = g.tagsUnder(name, q.Own.Tags)
		a.Owning, err = g.member.Own(ctx, *q.Own)
	case q.Leave != nil:
		q.Leave.Name, q.Leave.Identity = v.Name, identityUnder(name, q.Leave.Identity)
		err = g.passOn(ctx, *q.Leave)
	case q.List != nil && q.List.Lists != 0:
		q.List.Name = v.Name
		vouch(&q.List.Writer)
		a.Registered, err = direct{g.member, g}.ListCache(ctx, *q.List)
		a.Registered = wire.Registered{Listed: a.Registered.Listed, Refusal: a.Registered.Refusal, Moves: a.Registered.Moves, Neighbours: a.Registered.Neighbours,
			MovedFrom: a.Registered.MovedFrom} // the rest is not for readers
	case len(q.Siblings) > 0:
		foreign := func(s wire.Sibling) bool { // a tag's siblings may have any certificate
			return cluster.Principal(s.Writer.Identity) != name && cluster.TagOf(s.Writer.Identity) == ""
		}
		own := slices.DeleteFunc(q.Siblings[:min(len(q.Siblings), wire.MaxBeside)], foreign)
		a.Leftovers = direct{g.member, g}.HaveLeftovers(ctx, v.ID, own)
	}
	return err
}

// tagsUnder returns the tags of an attach's claim as the log may have them.
func (g *Gateway) tagsUnder(certificate string, claimed []string) (identities []string) {
	for _, identity := range claimed[:min(len(claimed), wire.MaxTags)] {
		identities = append(identities, identityUnder(certificate, identity))
	}
	return identities
}
