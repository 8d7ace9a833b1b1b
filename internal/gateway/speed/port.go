package speed

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"causeway/internal/base/buf"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/member"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

const (
	portWatch, lookEvery = 2 * timing.Recent, timing.Recent / 2
	// wideRate, in bytes a second, is under half of what gigabit Ethernet carries. No port with that much is narrow.
	wideRate = 50 << 20
	// trialTime is the longest that a server's trial lasts. At wideRate that is five times leastBurst.
	trialTime = portWatch / 4
	// restAfterTrial follows a check that has sent anything.
	restAfterTrial = timing.Memory
	// A narrow port is wide again at returnTimes its rate.
	returnTimes = 4
	// leastBurst bodies are more than a shaper lets an idle port send at full speed.
	leastBurst = 16
)

// body is what an echo carries. Nothing writes to it.
var body = buf.Buf{B: make([]byte, 64<<10)}

// checkPort returns a finding if the port is full, and the servers can carry ten times as much among
// themselves. The cheapest test comes first, and the one that adds to the clients' queue comes last.
//
// Each call waits in the port's queue. So each dear test has its own time limit: a common one would throw away those that had passed.
func (j *Judge) checkPort(ctx context.Context) (_ *wire.Slowness, rest time.Duration) {
	looking, cancel := context.WithTimeout(ctx, timing.MaxKeep)
	defer cancel()
	panel := j.panel(cluster.Server)
	rate, late := j.watchPort(looking)
	if !late || rate >= wideRate {
		return nil, 0
	}
	if !j.echoIsSlow(looking, panel) {
		return nil, restAfterTrial
	}
	// However little this port carried, theirs must be wide.
	bar := max(rate, wideRate/wire.SlowTimes)
	// While a queue is still growing, the port seems to carry only half of its rate.
	enough := min(3*bar, wideRate)
	if j.othersAreNarrow(looking, enough) {
		return nil, restAfterTrial
	}
	trial := workAt(bar, trialTime).Trial(wire.SlowTimes, trialTime)
	trial.Link, trial.OneWay, trial.Calm = true, true, timing.Stall
	quicker := j.mostPass(ctx, panel, trial)
	if quicker == nil {
		return nil, restAfterTrial
	}
	// A burst lasts as long as its slowest echo, so one narrow server would pass for a narrow port here.
	panel = slices.DeleteFunc(panel, func(n *cluster.Node) bool { return !slices.Contains(quicker, n.ID) })
	rate, err := j.fillPort(ctx, panel, enough)
	if err != nil || rate >= enough {
		return nil, restAfterTrial
	}
	return &wire.Slowness{Link: true, Work: workAt(rate, portWatch), Quicker: quicker}, 0
}

// mostPass returns just enough of a panel that pass a trial, or nil. They take it one at
// a time, since trials that meet at a narrow server's port crowd its clients out.
func (j *Judge) mostPass(ctx context.Context, panel []*cluster.Node, trial wire.Trial) (passed []cluster.NodeID) {
	for i, n := range panel {
		if untried := len(panel) - i; len(passed)+untried < mostOfPanel {
			break
		}
		trying, cancel := context.WithTimeout(ctx, timing.MaxKeep)
		passes, err := link.Ask[wire.Trial, bool](trying, j.peer(n), wire.KindTrial, trial)
		cancel()
		if err == nil && passes {
			passed = append(passed, n.ID)
		}
		if len(passed) == mostOfPanel {
			return passed
		}
	}
	return nil
}

// othersAreNarrow reports whether there are other gateways, and none of a few shows that its port carries a rate.
func (j *Judge) othersAreNarrow(ctx context.Context, rate float64) bool {
	others := j.panel(cluster.Gateway)
	return len(others) > 0 && !slices.ContainsFunc(others, func(n *cluster.Node) bool {
		wide, err := link.Ask[int64, bool](ctx, j.peer(n), wire.KindPortRate, int64(rate))
		return err == nil && wide
	})
}

// answerRate tries whether this port carries so many bytes a second.
func (j *Judge) answerRate(ctx context.Context, _ cluster.Identity, asked int64) (wide bool, _ wire.Code) {
	if !j.trying.TryLock() {
		return false, wire.Busy
	}
	defer j.trying.Unlock()
	j.trialsBegun.Add(1)
	defer j.trialsEnded.Add(1)
	ctx, cancel := context.WithTimeout(ctx, timing.Retry)
	defer cancel()
	enough := min(float64(asked), wideRate)
	rate, err := j.fillPort(ctx, j.panel(cluster.Server), enough)
	return err == nil && rate >= enough, wire.OK
}

func workAt(rate float64, span time.Duration) wire.Work {
	return wire.Work{Bytes: int64(rate * span.Seconds()), Took: span}
}

// meter returns a function that gives the port's rate from now on, in its busier direction.
func (j *Judge) meter() func() float64 {
	began, carried := time.Now(), j.link.Meter("")
	return func() float64 { return float64(carried().Busier()) / max(time.Since(began), 1).Seconds() }
}

// watchPort returns the port's rate, and whether requests were late all the while.
// A watch that meets a trial for another gateway shows nothing, since those bursts would pass for the clients' load.
func (j *Judge) watchPort(ctx context.Context) (_ float64, late bool) {
	rate, trialsBefore := j.meter(), j.trialsEnded.Load()
	for range portWatch / lookEvery {
		if !wait.Sleep(ctx, lookEvery) || !j.late.Swap(false) {
			return 0, false
		}
	}
	return rate(), j.trialsBegun.Load() == trialsBefore
}

// echoIsSlow reports whether one body goes to a server and back at less than a wide port's rate.
func (j *Judge) echoIsSlow(ctx context.Context, panel []*cluster.Node) bool {
	if len(panel) == 0 || !j.peer(panel[0]).Reach(ctx) {
		return false
	}
	began := time.Now()
	return j.echo(ctx, panel, link.Main, 1, body) == nil && time.Since(began).Seconds()*wideRate > float64(2*len(body.B))
}

// fillPort returns all that the port can carry, or any rate that is enough. Its bursts double
// until one is long, so that neither distance nor a light load passes for a narrow port.
func (j *Judge) fillPort(ctx context.Context, panel []*cluster.Node, enough float64) (float64, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.MaxKeep)
	defer cancel()
	err := j.echo(ctx, panel, link.Bulk, len(panel), buf.Buf{}) // which makes the connections
	for bodies := 1; err == nil; bodies *= 2 {
		began, meter := time.Now(), j.meter()
		err = j.echo(ctx, panel, link.Bulk, bodies, body)
		rate := meter()
		if rate >= enough && bodies >= leastBurst || time.Since(began) >= timing.Recent {
			return rate, err
		}
	}
	return 0, err
}

// echo deals so many out to the panel, and waits for them all.
func (j *Judge) echo(ctx context.Context, panel []*cluster.Node, lane link.Lane, count int, body buf.Buf) error {
	if len(panel) == 0 {
		return wire.NoRoute
	}
	var echoes errgroup.Group
	for i := range count {
		echoes.Go(func() error { return member.Echo(ctx, j.peer(panel[i%len(panel)]).On(lane), body, true) })
	}
	return echoes.Wait()
}

// awaitWidePort tries the port now and then, since an idle one looks wide.
// Every other try has just one server, so that a narrow one cannot keep the finding standing.
func (j *Judge) awaitWidePort(ctx context.Context, found wire.Work) {
	enough := min(returnTimes*float64(found.Bytes)/found.Took.Seconds(), 2*wideRate)
	for alone := false; wait.Sleep(ctx, restAfterTrial/2); alone = !alone {
		panel := j.panel(cluster.Server)
		if alone {
			panel = panel[:min(len(panel), 1)]
		}
		rate, err := j.fillPort(ctx, panel, enough)
		if err == nil && rate >= enough {
			return
		}
	}
}
