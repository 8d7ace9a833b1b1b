package overload

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/bench"
	"causeway/internal/testbed/load"
)

const (
	// leadIn is how long the streams play before the flood. Its first half is left out.
	leadIn = 2 * time.Second
	// onTime is the most that a stream or a quiet volume should be late, and onTimeInFault the same through a fault.
	onTime, onTimeInFault = 150 * time.Millisecond, 300 * time.Millisecond
	// longestRecovery ends the wait for the streams to catch up.
	longestRecovery = time.Minute
)

// flood is a case in which every server's port is capped, and streams and quiet volumes use a third of that.
// They run in an open loop, so their lateness counts from when a request was due. Then greedy clients join them.
type flood struct {
	ops        []load.Op // of the greedy clients, in turn; with none there is no flood
	attached   bool
	oneGateway bool
	fault      fault
	// gateways, if set, is how many there are. Each then has a greedy client.
	gateways int
}

// fault comes a fifth of the way into the flood.
type fault uint8

const (
	noFault    fault = iota
	cutLink          // between a gateway and a server
	killServer       // which starts again after another fifth, and is resynced
	slowServer       // its port drops to a sixteenth
)

func floodRows() []Row {
	mixed := []load.Op{load.Read, load.Write}
	return []Row{
		flood{}.row("streams"),
		flood{ops: mixed}.row("flood"),
		flood{ops: []load.Op{load.Read}}.row("flood-reads"),
		flood{ops: []load.Op{load.Write}}.row("flood-writes"),
		flood{ops: mixed, oneGateway: true}.row("flood-gateway"),
		flood{ops: mixed, attached: true}.row("flood-attach"),
		flood{ops: mixed, gateways: 120}.row("flood-many"),
		flood{ops: mixed, fault: cutLink}.row("flood-cut"),
		flood{fault: killServer}.row("kill"),
		flood{ops: mixed, fault: killServer}.row("flood-kill"),
		flood{fault: slowServer}.row("slow"),
		flood{ops: mixed, fault: slowServer}.row("flood-slow"),
	}
}

// floodFigure is a figure, and how to get it.
type floodFigure struct {
	name, target string
	of           func(*flooded) float64
}

func (f flood) figures() []floodFigure {
	late := strconv.FormatInt(onTime.Milliseconds(), 10)
	if f.fault != noFault {
		late = strconv.FormatInt(onTimeInFault.Milliseconds(), 10)
	}
	figures := []floodFigure{
		{"late before, ms", "", (*flooded).lateBefore},
		{"streams late, ms", late, func(r *flooded) float64 { return r.late(r.streams) }},
		{"quiet late, ms", late, func(r *flooded) float64 { return r.late(r.quiet) }},
	}
	switch {
	case f.fault == slowServer:
		figures = []floodFigure{{"dropped after, ms", "no later", (*flooded).droppedAfter}}
	case len(f.ops) > 0:
		figures = append(figures,
			floodFigure{"flood, % of the rest", "85", (*flooded).share},
			floodFigure{"least, % of most", "even", (*flooded).evenness},
			floodFigure{"flood's longest, ms", "", (*flooded).longest},
			floodFigure{"recovery, ms", "2000", func(r *flooded) float64 { return milliseconds(r.recovery) }})
	}
	return append(figures, floodFigure{"errors", "0", (*flooded).errors}, floodFigure{"wrongly blamed", "0", (*flooded).blamed})
}

func (f flood) row(name string) Row {
	row, figures := Row{Name: name, gateways: f.gateways}, f.figures()
	for _, figure := range figures {
		row.Figures = append(row.Figures, bench.Figure{Row: name, Name: figure.name, Target: figure.target})
	}
	row.play = func(t *trial, ctx context.Context) (values []float64, err error) {
		r := &flooded{trial: t, flood: f}
		if err := r.prepare(ctx); err != nil {
			return nil, err
		}
		if err := r.play(ctx); err != nil {
			return nil, err
		}
		for _, figure := range figures {
			values = append(values, figure.of(r))
		}
		return values, nil
	}
	return row
}

// flooded is one run of a flood.
type flooded struct {
	*trial
	flood
	port                   int64 // bytes a second
	streams, quiet, greedy []load.Client
	victim                 string // the server that has the fault
	unit                   int64  // the size of the streams' units

	steady, flooding *load.Run
	on, faultAt, off time.Time
	recovery         time.Duration
	decisions        []admin.Decision
}

// prepare draws the load, and fills its volumes.
func (r *flooded) prepare(ctx context.Context) (err error) {
	t := r.trial
	add := func(to *[]load.Client, kind string, d desk) {
		if err != nil {
			return
		}
		d.attached = r.attached
		if r.oneGateway {
			d.gateway = t.fleet.Gateways[0]
		}
		var c load.Client
		c, err = t.add(ctx, kind, d)
		*to = append(*to, c)
	}
	r.port, r.victim = oneOf[int64](t, 40, 50, 60, 80)*mib, oneOf(t, t.fleet.Servers...)
	r.unit = oneOf[int64](t, 4, 8, 16) * mib
	for i, left := 0, r.capacity()/3; left >= 10*mib; i++ {
		rate, size := min((10+15*t.rand.Float64())*mib, left), oneOf[int64](t, 256, 384, 512)*kib
		left -= rate
		mix := only([]load.Op{load.Read, load.Write, load.Read}[i%3], size, true)
		w := load.Workload{Mix: mix, Depth: oneOf(t, 2, 4, 8), Rate: rate / float64(size), Steady: true}
		add(&r.streams, "stream", desk{size: max(48*mib, 6*r.unit), unit: r.unit, Workload: w})
	}
	for _, reads := range []float64{1, 0} {
		w := load.Workload{Mix: load.Small(reads, 0.99), Depth: 4, Rate: 100}
		add(&r.quiet, "quiet", desk{size: 24 * mib, unit: 4 * mib, Workload: w})
	}
	count, depth := oneOf(t, 3, 4, 6), oneOf(t, 16, 32, 64)
	var size, unit int64 = 96 * mib, 4 * mib
	if r.gateways > 0 {
		count, depth, size, unit = r.gateways, 8, 12*mib, mib
	}
	for i := 0; i < count && len(r.ops) > 0; i++ {
		mix := only(r.ops[i%len(r.ops)], oneOf[int64](t, 512*kib, mib, mib), oneOf(t, false, false, true))
		add(&r.greedy, "greedy", desk{size: size, unit: unit, Workload: load.Workload{Mix: mix, Depth: depth}})
	}
	if err != nil {
		return err
	}
	return r.staggerStreams(ctx)
}

// capacity is the bytes a second that all the servers' ports carry, each way.
func (r *flooded) capacity() float64 { return float64(r.port) * float64(len(r.fleet.Servers)) }

func (r *flooded) play(ctx context.Context) (err error) {
	began := time.Now()
	if err := r.throttle(r.fleet.Servers, r.port); err != nil {
		return err
	}
	if r.steady, err = r.start(ctx, slices.Concat(r.streams, r.quiet)); err != nil {
		return err
	}
	if err := bench.Sleep(ctx, leadIn); err != nil {
		return err
	}
	r.on = time.Now()
	if r.flooding, err = r.start(ctx, r.greedy); err != nil {
		return err
	}
	if err := r.inflict(ctx); err != nil {
		return err
	}
	if err := r.sleepUntil(ctx, r.lasting); err != nil {
		return err
	}
	r.off = time.Now()
	r.flooding.Stop()
	if r.fault != slowServer {
		err = r.awaitRecovery(ctx)
	}
	r.steady.Stop()
	err = errors.Join(err, r.throttle(r.fleet.Servers, 0))
	if err == nil {
		r.decisions, err = r.blame(ctx, began)
	}
	return err
}

func (r *flooded) sleepUntil(ctx context.Context, intoFlood time.Duration) error {
	return bench.Sleep(ctx, time.Until(r.on.Add(intoFlood)))
}

func (r *flooded) inflict(ctx context.Context) error {
	if err := r.sleepUntil(ctx, r.lasting/5); err != nil {
		return err
	}
	r.faultAt = time.Now()
	switch r.fault {
	case cutLink:
		gateway := oneOf(r.trial, r.fleet.Gateways...)
		return r.Cut([][2]string{{gateway, r.victim}, {r.victim, gateway}}, true)
	case killServer:
		return errors.Join(r.Stop(r.victim, false), r.sleepUntil(ctx, r.lasting*2/5), r.Start(r.victim))
	case slowServer:
		return r.Throttle(r.victim, r.port/16)
	case noFault:
	}
	return nil
}

// awaitRecovery finds when the last late request ended. It waits until none has been late for two seconds.
func (r *flooded) awaitRecovery(ctx context.Context) error {
	const grain, calm = 100 * time.Millisecond, 2 * time.Second
	limit := max(onTime, r.before())
	for {
		for at := r.recovery; at < time.Since(r.off); at += grain {
			instant := r.off.Add(at)
			if r.steady.Window(instant, instant.Add(1)).LongestStall > limit {
				r.recovery = at + grain
			}
		}
		if since := time.Since(r.off); since >= r.recovery+calm || since >= longestRecovery {
			return nil
		}
		if err := bench.Sleep(ctx, calm/4); err != nil {
			return err
		}
	}
}

// before is the longest latency among the requests that ended before the flood.
func (r *flooded) before() (longest time.Duration) {
	for latency := range r.steady.Window(r.on.Add(-leadIn/2), r.on.Add(-leadIn/10)).Latencies {
		longest = max(longest, latency)
	}
	return longest
}

func (r *flooded) lateBefore() float64 { return milliseconds(r.before()) }

func (r *flooded) late(clients []load.Client) float64 {
	return milliseconds(r.steady.Window(r.on, r.off, groups(clients)...).LongestStall)
}

// served returns the bytes a second that each of some clients got, once the flood was under way.
func (r *flooded) served(run *load.Run, clients []load.Client) (rates []float64) {
	for _, c := range clients {
		rates = append(rates, run.Window(r.on.Add(r.lasting/10), r.off, c.Group).MiBps()*mib)
	}
	return rates
}

// share is what the flood got, out of what the ports had left once the streams had all that they asked for. So it
// exceeds 100 if the flood takes from the streams. The fuller direction counts.
func (r *flooded) share() float64 {
	asked := portLoad{freeReplication: r.CountsOnePort()}
	got := asked
	for _, c := range r.streams {
		asked.add(c, c.Rate*float64(c.Mix[0].Size))
	}
	for i, rate := range r.served(r.flooding, r.greedy) {
		got.add(r.greedy[i], rate)
	}
	capacity := r.capacity()
	if r.fault == killServer { // it returns as a secondary, and so sends nothing for the last four fifths
		capacity -= float64(r.port) * 8 / 9
	}
	return 100 * max(got.out/(capacity-asked.out), got.in/(capacity-asked.in))
}

// portLoad is bytes a second at the servers' ports. A byte that is read leaves one server.
// One that is written enters two, and leaves the first of them.
type portLoad struct {
	out, in         float64
	freeReplication bool
}

func (l *portLoad) add(c load.Client, rate float64) {
	writes := c.Mix[0].Op == load.Write
	if writes {
		l.in += 2 * rate
	}
	if !writes || !l.freeReplication {
		l.out += rate
	}
}

func (r *flooded) evenness() float64 {
	rates := r.served(r.flooding, r.greedy)
	return 100 * slices.Min(rates) / max(slices.Max(rates), 1)
}

func (r *flooded) longest() float64 { return milliseconds(r.flooding.Total().Sent.Longest) }

func (r *flooded) errors() float64 {
	return float64(r.steady.Total().Errors + r.flooding.Total().Errors)
}

// drops reports whether a decision is against the server that is dead or slow.
func (r *flooded) drops(d admin.Decision) bool {
	faulty := r.fault == killServer || r.fault == slowServer
	accused := len(d.Servers) > 0 && d.Servers[len(d.Servers)-1] == r.victim // those who asked come first
	return faulty && accused && !d.Time.Before(r.faultAt)
}

func (r *flooded) blamed() float64 {
	return float64(len(slices.DeleteFunc(slices.Clone(r.decisions), r.drops)))
}

// droppedAfter is the whole rest of the flood if the slow server was not dropped within it.
func (r *flooded) droppedAfter() float64 {
	after := r.off.Sub(r.faultAt)
	if i := slices.IndexFunc(r.decisions, r.drops); i >= 0 {
		after = min(after, r.decisions[i].Time.Sub(r.faultAt))
	}
	return milliseconds(after)
}
