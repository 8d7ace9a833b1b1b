package gateway

import (
	"context"
	"errors"
	"slices"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

// These are an attach's calls to gateways, other than I/O.

const (
	// beatEvery is how often an attach calls a gateway, for news and questions, and to leave receipts.
	beatEvery = 400 * time.Millisecond
	// askNextAfter is how long one gateway has to answer before another is asked as well.
	askNextAfter = 100 * time.Millisecond
	// leaderWait replaces askNextAfter for a call that must reach the leader, unless the gateway is silent. It
	// halves with each gateway, since many may be cut off from the leader together.
	leaderWait = 3 * time.Second
	// toldAtOnce is how many gateways hear of stuck units at each beat.
	toldAtOnce = 2
	// recordEvery bounds how often the log is told of a change of gateway.
	recordEvery = 10 * time.Second
)

// beat keeps the attach known to a gateway until ctx ends.
func (a *Attachment) beat(ctx context.Context) {
	recorded, recordedAt := a.homeName(), time.Time{}
	var deposited deposit
	for pause := beatEvery; wait.Sleep(ctx, pause); {
		a.followRequests()
		asking, cancel := context.WithTimeout(ctx, time.Second)
		owed := deposited.owed(a.pipeline.dispatcher)
		found, from, err := a.askAny(asking, wire.Attach{Receipts: owed})
		cancel()
		if pause = beatEvery; err == nil && deposited.taken(found.Joined, owed) {
			pause = 0
		}
		for _, q := range found.Questions {
			if p := a.program(q.Token); p != nil {
				a.pipeline.tasks.Go(func() { a.answer(ctx, from, p, q) })
			}
		}
		if err == nil && from != recorded && time.Since(recordedAt) >= recordEvery {
			recorded, recordedAt = from, time.Now()
			a.pipeline.tasks.Go(func() { a.recordGateway(ctx) })
		}
	}
}

// reportStuck tells the gateways of units that stand still, until ctx ends. It tells each in turn,
// since the managers may not hear the one that has the requests.
func (a *Attachment) reportStuck(ctx context.Context) {
	stuck := stuckFlows{}
	for turn, wasStuck := 0, false; wait.Sleep(ctx, beatEvery); {
		units := stuck.find(a.pipeline.dispatcher)
		if len(units) > 0 && !wasStuck {
			a.cfg.Log.Warn("requests are waiting for a route: check this host's network, and `causeway status`", "volume", a.cfg.Volume, "deadline", a.pipeline.deadline())
		}
		wasStuck = len(units) > 0
		for i := 0; i < min(toldAtOnce, len(a.cfg.Gateways)) && len(units) > 0; i, turn = i+1, turn+1 {
			gateway := a.cfg.Gateways[turn%len(a.cfg.Gateways)].Name
			a.pipeline.tasks.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, time.Second)
				defer cancel()
				_, _ = a.call(ctx, gateway, wire.Attach{Stuck: units})
			})
		}
	}
}

// followRequests makes the gateway that serves the requests the first to ask.
func (a *Attachment) followRequests() {
	d := a.pipeline.dispatcher
	d.mu.Lock()
	serving, since := slices.Index(a.router.gateways, a.router.name), a.router.since
	d.mu.Unlock()
	if serving >= 0 && time.Since(since) < 2*beatEvery {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.home = serving
	}
}

func (a *Attachment) homeName() string {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.cfg.Gateways[a.home].Name
}

// answer tells a gateway whether a program is alive. It must answer in time, or the program is fenced.
func (a *Attachment) answer(ctx context.Context, gateway string, p *program, q wire.Question) {
	looking, cancel := context.WithTimeout(ctx, beatEvery)
	defer cancel()
	q.Life = p.life(looking, true)
	ctx, cancel = context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, _ = a.call(ctx, gateway, wire.Attach{Answer: &q}) // the next heartbeat brings the question again
}

// recordGateway keeps `volume show` true. Nothing else depends on it.
func (a *Attachment) recordGateway(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, recordEvery)
	defer cancel()
	for _, p := range a.allPrograms() {
		p.mu.Lock()
		writing := p.writing && len(p.sessions) > 0
		p.mu.Unlock()
		if writing {
			_, _ = a.Own(ctx, wire.Own{Volume: p.volume.ID, Writer: p.identity()})
		}
	}
}

// Own asks the log to make a program the owner.
func (a *Attachment) Own(ctx context.Context, q wire.Own) (wire.Owning, error) {
	found, err := a.ask(ctx, wire.Attach{Own: &q})
	return found.Owning, err
}

// Leave tells the log of a program's end.
func (a *Attachment) Leave(ctx context.Context, q wire.Leave) error {
	_, err := a.ask(ctx, wire.Attach{Leave: &q})
	return err
}

func (a *Attachment) ask(ctx context.Context, q wire.Attach) (wire.Attached, error) {
	found, _, err := a.askAny(ctx, q)
	return found, err
}

// askAny puts a question to one gateway after another, and takes the first good
// answer. Since a gateway may be behind, it takes a refusal only from two.
func (a *Attachment) askAny(ctx context.Context, q wire.Attach) (_ wire.Attached, from string, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		wire.Attached
		from int
		err  error
	}
	answers, gateways := make(chan answer), a.cfg.Gateways
	a.mu.Lock()
	first := a.home
	a.mu.Unlock()
	forLeader := q.Register != nil || q.Own != nil || q.Leave != nil
	for turn, refusals := 0, 0; ; turn++ {
		at, asked := (first+turn)%len(gateways), time.Now()
		go func() {
			found, err := a.call(ctx, gateways[at].Name, q)
			if errors.Is(err, wire.Busy) && !wait.Sleep(ctx, askNextAfter) {
				return
			}
			select {
			case answers <- answer{found, at, err}:
			case <-ctx.Done():
			}
		}()
		for waiting := true; waiting; {
			select {
			case got := <-answers:
				if waiting = false; got.err == nil {
					a.mu.Lock()
					a.home = got.from
					a.mu.Unlock()
					return got.Attached, gateways[got.from].Name, nil
				} else if errors.Is(got.err, wire.Busy) {
					break
				} else if refusals++; refusals == 2 {
					return wire.Attached{}, "", got.err
				}
			case <-time.After(askNextAfter << min(turn/len(gateways), 4)):
				waiting = forLeader && time.Since(asked) < leaderWait>>turn && a.cfg.Link.Peer(gateways[at].Name, link.Main).Silent() < leaveAfter
			case <-ctx.Done():
				return wire.Attached{}, "", ctx.Err()
			}
		}
	}
}

func (a *Attachment) call(ctx context.Context, gateway string, q wire.Attach) (wire.Attached, error) {
	a.mu.Lock()
	q.Volume, q.ID, q.Since, q.Process = a.cfg.Volume, cluster.VolumeID(a.router.named.Load()), a.epoch, a.process
	a.mu.Unlock()
	found, err := link.Ask[wire.Attach, wire.Attached](ctx, a.cfg.Link.Peer(gateway, link.Main), wire.KindAttach, q)
	a.learn(&found)
	return found, err
}

// learn takes the news in a gateway's answer, unless another gateway knew better.
func (a *Attachment) learn(found *wire.Attached) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if found.Epoch == 0 || found.Epoch < a.epoch {
		return
	}
	a.epoch = found.Epoch
	a.deadline.Store(int64(found.Deadline))
	had := a.router.named.Swap(uint64(found.Volume.ID))
	if had != 0 && had != uint64(found.Volume.ID) {
		a.cfg.Log.Warn("the volume has been deleted or renamed: clients that have it open get errors, unless `causeway volume undelete` gives it this name again", "volume", a.cfg.Volume)
	}
}
