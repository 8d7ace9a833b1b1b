package attach

import (
	"context"
	"slices"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/frontend"
	"causeway/internal/transport/timing"
)

// These are an attach's calls to gateways, other than I/O.

// beat keeps the attach known to a gateway, and its links ready, until ctx ends.
func (a *Attachment) beat(ctx context.Context) {
	recorded := record{gateway: a.remote.Linked()[0]}
	var stored storedReceipts
	answered := time.Now().Round(0) // by the time of day, which goes on while the machine sleeps
	for pause := timing.Beat; wait.Sleep(ctx, pause); {
		asking, cancel := context.WithTimeout(ctx, timing.Retry)
		if a.remote.Named() == 0 { // no gateway takes a heartbeat while the volume is in the trash, so each carries the receipts
			stored = storedReceipts{}
		}
		owed := a.remote.ReceiptsBeyond(stored.left, maxReceiptsPerBeat)
		linked := a.remote.Linked()
		a.home.follow(linked[0])
		found, from, err := a.askAny(asking, linked, wire.Attach{Receipts: owed})
		cancel()
		if pause = timing.Beat; err == nil && stored.taken(found.Joined, owed) {
			pause = 0
		}
		for _, q := range found.Questions {
			if p := a.asked(q); p != nil {
				a.remote.Go(func() { a.answer(ctx, from, p, q) })
			}
		}
		if err == nil && !found.ReadOnly {
			if time.Since(answered) >= frontend.SilentAfter/2 { // it may have missed a question, or lost its access for a while
				a.doubtSharedWriters()
			}
			answered = time.Now().Round(0)
			for _, p := range a.allPrograms() {
				p.noteEnded(found.Volume.ID, found.Ended)
				if found.ListsProcesses && found.HearsLeader { // the first shows level 9
					p.PeekAtTwins()
				}
			}
			a.keepRecorded(ctx, &recorded, from, found.Caller)
			a.keepListed(ctx, &found)
		}
	}
}

// reportServed passes the counts of requests on to the current gateway.
func (a *Attachment) reportServed(ctx context.Context, served *wire.Served) error {
	_, err := a.call(ctx, a.home.follow(a.remote.Linked()[0]), wire.Attach{Served: served})
	if err != nil {
		a.home.leave()
	}
	return err
}

// reportStuck tells of units that stand still, until ctx ends. It tells every gateway that it has a link to,
// since the managers may not hear the one that has the requests. Those change for as long as pieces are given back.
func (a *Attachment) reportStuck(ctx context.Context) {
	for wasStuck := false; wait.Sleep(ctx, timing.Beat); {
		units := a.remote.Stuck()
		a.outage.note(a.remote, units)
		if len(units) > 0 && !wasStuck {
			a.cfg.Log.Warn("requests are waiting for a route: check this host's network, that its credential has not expired or been revoked, and `causeway status`", "volume", a.cfg.Volume, "deadline", a.remote.Deadline())
		}
		wasStuck = len(units) > 0
		if !wasStuck {
			continue
		}
		for _, gateway := range a.remote.Linked() {
			a.remote.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, timing.Retry)
				defer cancel()
				_, _ = a.call(ctx, gateway, wire.Attach{Stuck: units})
			})
		}
	}
}

// asked returns the program that a question is about, or nil. Another attach may have one with the same token.
func (a *Attachment) asked(q wire.Question) *program {
	for _, p := range a.allPrograms() {
		if w := p.Request().Writer; w.Token == q.Token && w.Incarnation == q.Incarnation {
			return p
		}
	}
	return nil
}

// answer tells a gateway whether a program is alive. It must answer in time, or the program is fenced.
func (a *Attachment) answer(ctx context.Context, gateway string, p *program, q wire.Question) {
	looking, cancel := context.WithTimeout(ctx, timing.Beat)
	defer cancel()
	q.Twinned = p.AskedAbout(q.Process) // first, so that the rest covers a connection that closes meanwhile
	q.Life, q.Leftovers = wire.Unsure, q.Passive && p.HasLeftovers()
	if !q.Leftovers {
		q.Life = p.Life(looking, true)
	}
	if q.Life == wire.Alive && p.isSharedSocket() {
		q.Life = p.LifeForTwin()
	}
	ctx, cancel = context.WithTimeout(ctx, timing.Retry)
	defer cancel()
	_, _ = a.call(ctx, gateway, wire.Attach{Answer: &q}) // the next heartbeat brings the question again
}

// Leave tells the log of a program's end.
func (a *Attachment) Leave(ctx context.Context, q wire.Leave) error {
	_, err := a.ask(ctx, wire.Attach{Leave: &q})
	return err
}

func (a *Attachment) call(ctx context.Context, gateway string, q wire.Attach) (wire.Attached, error) {
	a.mu.Lock()
	q.Cluster, q.Volume, q.Process, q.Revoked = a.cluster, a.cfg.Volume, a.process, a.revoked.knownOf(gateway)
	q.Idle = !slices.ContainsFunc(a.programs, func(p *program) bool { return !wait.Happened(p.Ended()) })
	a.mu.Unlock()
	q.Home, q.Opening, q.Place = a.home.is(gateway), a.opening.current(), a.cfg.Place
	found, err := a.remote.Ask(ctx, gateway, q)
	if err == nil && !q.OnlyRevoked {
		a.mu.Lock()
		a.answeredAt[gateway] = time.Now()
		a.mu.Unlock()
	}
	a.learnRevoked(gateway, &found)
	a.learn(&found)
	if q.Register != nil {
		a.keepPass(q.Register.Volume, q.Register.Writer, found.Registered.Pass)
	} else if q.Own != nil {
		a.keepPass(q.Own.Volume, q.Own.Writer, found.Owning.Pass)
	}
	return found, err
}

// keepPass takes the pass that has come for a writer, if any.
func (a *Attachment) keepPass(volume cluster.VolumeID, w cluster.Writer, pass *wire.Pass) {
	if pass == nil {
		return
	}
	var remembered []cluster.Writer
	for _, p := range a.allPrograms() {
		remembered = append(remembered, p.Request().Writer)
	}
	a.remote.KeepPass(volume, w, pass, remembered)
}

// learn takes the news in a gateway's answer, unless another gateway knew better.
func (a *Attachment) learn(found *wire.Attached) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if found.Cluster != a.cluster || !a.vetted {
		return
	}
	if found.HearsLeader {
		a.led.Store(true)
	} else {
		a.unled.Store(true)
	}
	if found.Epoch == 0 || found.Epoch < a.epoch {
		return
	}
	a.epoch = found.Epoch
	had := a.remote.Learn(found)
	if had != 0 && had != found.Volume.ID {
		a.cfg.Log.Warn("the volume has been deleted or renamed: clients that have it open get errors, unless `causeway volume undelete` gives it this name again; or else this host has lost its access", "volume", a.cfg.Volume)
	}
}
