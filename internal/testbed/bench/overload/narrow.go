package overload

import (
	"context"
	"errors"
	"time"

	"causeway/internal/testbed/bench"
	"causeway/internal/testbed/load"
)

// narrowRate is the narrowest port behind which requests should only wait.
const narrowRate = mib

// narrow is a case in which ports carry far less than clients ask, and nothing is broken. The clients send
// for twice the trial's length, and the ports stay narrow until the last request has been answered.
type narrow struct {
	ports    func(*trial) []string
	clients  int
	attached bool
	// sudden narrows the ports in mid-stream, and not before the clients start.
	sudden bool
}

func narrowRows() []Row {
	servers := func(t *trial) []string { return t.fleet.Servers }
	return []Row{
		narrow{ports: func(t *trial) []string { return t.fleet.Gateways[:1] }, clients: 1}.row("narrow-gateway"),
		narrow{ports: func(t *trial) []string { return t.fleet.Gateways }, clients: 9, attached: true}.row("narrow-attach"),
		narrow{ports: servers, clients: 9}.row("narrow-servers"),
		narrow{ports: servers, clients: 9, sudden: true}.row("narrow-sudden"),
	}
}

func (n narrow) row(name string) Row {
	return Row{Name: name, play: n.play, Figures: []bench.Figure{
		{Row: name, Name: "errors", Target: "0"},
		{Row: name, Name: "wrongly blamed", Target: "0"},
		{Row: name, Name: "quiet late, ms"},
		{Row: name, Name: "KiB/s for each port"},
	}}
}

// prepare gives a lone client a deep queue of writes, and each of many one frame at a time. The first is on the first gateway.
func (n narrow) prepare(ctx context.Context, t *trial) (busy []load.Client, quiet load.Client, err error) {
	for i := range n.clients {
		d := desk{attached: n.attached, size: 16 * mib, unit: 4 * mib}
		d.Mix, d.Depth = only([]load.Op{load.Write, load.Read}[i%2], oneOf[int64](t, 2, 4, 8)*mib, true), 1
		if n.clients == 1 {
			d.size, d.Mix, d.Depth = 64*mib, only(load.Write, mib, true), oneOf(t, 32, 48, 64)
		}
		c, err := t.add(ctx, "busy", d)
		if err != nil {
			return nil, quiet, err
		}
		busy = append(busy, c)
	}
	w := load.Workload{Mix: load.Small(1, 0.99), Depth: 4, Rate: 10}
	quiet, err = t.add(ctx, "quiet", desk{gateway: t.fleet.Gateways[0], size: 4 * mib, unit: 4 * mib, Workload: w})
	return busy, quiet, err
}

func (n narrow) play(t *trial, ctx context.Context) ([]float64, error) {
	busy, quiet, err := n.prepare(ctx, t)
	if err != nil {
		return nil, err
	}
	ports := n.ports(t)
	// Before the ports narrow they are wide but finite, since work takes no time in the simulation.
	first := int64(narrowRate)
	if n.sudden {
		first = oneOf[int64](t, 50, 80, 120) * mib
	}
	if err := t.throttle(ports, first); err != nil {
		return nil, err
	}
	began := time.Now()
	bystander, err := t.start(ctx, []load.Client{quiet})
	if err != nil {
		return nil, err
	}
	run, err := t.start(ctx, busy)
	if err != nil {
		return nil, err
	}
	if n.sudden {
		err = errors.Join(bench.Sleep(ctx, leadIn), t.throttle(ports, narrowRate))
	}
	narrowed := time.Now()
	if err := errors.Join(err, bench.Sleep(ctx, 2*t.lasting)); err != nil {
		return nil, err
	}
	run.Stop()
	served := run.Window(narrowed.Add(100*time.Millisecond), time.Now())
	bystander.Stop()
	if err := t.throttle(ports, 0); err != nil {
		return nil, err
	}
	blame, err := t.blame(ctx, began)
	return []float64{
		float64(run.Total().Errors + bystander.Total().Errors), float64(len(blame)),
		milliseconds(bystander.Window(narrowed, time.Now()).LongestStall), served.MiBps() * kib / float64(len(ports)),
	}, err
}
