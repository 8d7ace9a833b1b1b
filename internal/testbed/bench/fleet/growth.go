package fleet

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/bench"
	"causeway/internal/testbed/load"
)

// frame is one frame of film, in ms.
const frame = 42

// growth fills the cluster with default volumes, and takes each figure at a quarter of them and at all.
func (t *trial) growth(ctx context.Context) error {
	served := time.Now()
	if _, err := t.AwaitLinks(ctx); err != nil {
		return err
	}
	t.record("from the start until every link is up", (t.startUp + time.Since(served)).Seconds(), "s")
	edited, err := t.CreateVolume(ctx, defaultVolume("edited", 2*tb))
	if err != nil {
		return err
	}
	editor := light(300)
	editor.Span = int64(placement.DefaultStripe.Width) * placement.DefaultStripe.Run
	clients := []load.Client{t.Client(0, edited, editor)}
	run, err := t.start(ctx, clients)
	if err != nil {
		return err
	}
	made := 0
	for _, volumes := range []int{t.config.Volumes / 4, t.config.Volumes} {
		t.stage = fmt.Sprint(volumes, ": ")
		began := time.Now()
		if err := t.growBy(ctx, made, volumes-made); err != nil {
			return err
		}
		t.record("stall beside those creations", ms(run.Window(began, time.Now()).LongestStall), "ms")
		made = volumes
		if err := t.atThisSize(ctx, run); err != nil {
			return err
		}
	}
	t.stage = ""
	return t.finish(ctx, run, clients)
}

// defaultVolume has the layout that large servers give it. A lab's are small.
func defaultVolume(name string, size int64) admin.NewVolume {
	layout, _ := placement.New().UsualLayouts(size)
	return admin.NewVolume{Name: name, Size: size, UnitSize: layout.UnitSize,
		Striping: admin.Striping{Stripe: layout.Run, StripeWidth: layout.Width}}
}

// growBy adds volumes of 20 GB to 20 TB. Most are small, and 9,000 come to 10 PB.
func (t *trial) growBy(ctx context.Context, first, count int) error {
	const skew = 2.97
	ranks, began := t.rand.Perm(count), time.Now()
	err := inParallel(ctx, count, 32, func(ctx context.Context, i int) error {
		quantile := (float64(ranks[i]) + 0.5) / float64(count)
		size := tb / 50 * math.Pow(1000, math.Pow(quantile, skew))
		_, err := t.Admin.CreateVolume(ctx, defaultVolume(fmt.Sprint("v", first+i), int64(size)))
		return err
	})
	t.record(fmt.Sprintf("creating %d volumes", count), time.Since(began).Seconds(), "s")
	return err
}

func (t *trial) atThisSize(ctx context.Context, run *load.Run) error {
	timeDeath := func(ctx context.Context) error { return t.timeDeath(ctx, run) }
	steps := []func(context.Context) error{t.countPlacement, t.timeCommands, t.timeGateway, timeDeath, t.timeLeader}
	for _, measure := range steps {
		if _, err := t.calm(ctx); err != nil {
			return err
		}
		if err := errors.Join(bench.Sleep(ctx, 2*time.Second), measure(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// countPlacement records how much there is, how evenly it is promised, and the memory that it takes.
func (t *trial) countPlacement(ctx context.Context) error {
	for _, role := range []string{"managers", "gateways", "servers"} {
		nodes, err := t.scrape(ctx, role)
		if err != nil {
			return err
		}
		t.record("most memory among "+role, nodes.most(residentBytes)/mib, "MiB")
	}
	volumes, err := t.Admin.Volumes(ctx)
	if err != nil {
		return err
	}
	units, err := t.Admin.Placement(ctx, "")
	if err != nil {
		return err
	}
	var provisioned, copies, most float64
	unitSizes, promised := map[string]float64{}, map[string]float64{}
	for _, v := range volumes {
		provisioned += float64(v.Size)
		unitSizes[v.Name] = float64(v.UnitSize)
	}
	for _, u := range units {
		for _, server := range u.Copies {
			promised[server] += unitSizes[u.Volume]
			copies += unitSizes[u.Volume]
			most = max(most, promised[server])
		}
	}
	t.record("provisioned", provisioned/1000/tb, "PB")
	t.record("units", float64(len(units)), "")
	t.atMost(1.1, "most promised to a server, to the mean", most/copies*float64(t.config.Lab.Servers), "")
	return nil
}

// timeCommands gives commands one at a time, as an operator does.
func (t *trial) timeCommands(ctx context.Context) error {
	const rounds, pause = 11, 300 * time.Millisecond
	var v admin.Volume
	commands := []struct {
		name string
		give func() error
		took []float64
	}{
		{name: "creating 2 TB", give: func() (err error) {
			v, err = t.Admin.CreateVolume(ctx, defaultVolume("one-more", 2*tb))
			return err
		}},
		{name: "its snapshot", give: func() error {
			_, err := t.Admin.CreateSnapshot(ctx, admin.NewSnapshot{Volume: v.Name, Name: "now"})
			return err
		}},
		{name: "deleting it", give: func() error {
			_, err := t.Admin.DeleteVolume(ctx, v, admin.DeleteOptions{})
			return err
		}},
	}
	for i := range rounds * len(commands) {
		c, began := &commands[i%len(commands)], time.Now()
		if err := c.give(); err != nil {
			return fmt.Errorf("%s: %w", c.name, err)
		}
		c.took = append(c.took, ms(time.Since(began)))
		if err := bench.Sleep(ctx, pause); err != nil {
			return err
		}
	}
	for _, c := range commands {
		t.atMost(100, c.name+": median", bench.Median(c.took), "ms")
		t.record(c.name+": worst", slices.Max(c.took), "ms")
	}
	return nil
}

func (t *trial) timeGateway(ctx context.Context) error {
	const unused = "g2"
	if err := t.Lab.Kill(unused); err != nil {
		return err
	}
	return t.timeStart(ctx, unused, "a gateway starts in")
}

func (t *trial) timeStart(ctx context.Context, node, figure string) error {
	began := time.Now()
	err := errors.Join(t.Lab.Start(node), t.Lab.WaitHealthy(ctx, node))
	t.record(figure, time.Since(began).Seconds(), "s")
	return err
}

// timeDeath kills one of the editor's servers, and brings it back.
func (t *trial) timeDeath(ctx context.Context, run *load.Run) error {
	units, err := t.Admin.Placement(ctx, "edited")
	if err != nil {
		return err
	}
	server, killed := units[0].Copies[0], time.Now()
	if err := errors.Join(t.Lab.Kill(server), bench.Sleep(ctx, 4*time.Second)); err != nil {
		return err
	}
	returned := time.Now()
	t.atMost(200, "stall at a server's death", ms(run.Window(killed, returned).LongestStall), "ms")
	if err := t.timeStart(ctx, server, "it starts in"); err != nil {
		return err
	}
	if _, err := t.calm(ctx); err != nil {
		return err
	}
	t.record("and every unit has two copies after", time.Since(returned).Seconds(), "s")
	t.record("stall meanwhile", ms(run.Window(returned, time.Now()).LongestStall), "ms")
	return nil
}

func (t *trial) timeLeader(ctx context.Context) error {
	status, err := t.Admin.Status(ctx)
	if err != nil {
		return err
	}
	killed := time.Now()
	if err := t.Lab.Kill(status.Leader); err != nil {
		return err
	}
	if _, err := t.Admin.PauseMoves(ctx, false); err != nil {
		return err
	}
	t.record("from the leader's death to a command", time.Since(killed).Seconds(), "s")
	return t.timeStart(ctx, status.Leader, "that manager starts in")
}

// largeSnapshot times the snapshots of a volume of 128 TiB beside its writer.
func (t *trial) largeSnapshot(ctx context.Context) error {
	const snapshots, pause = 11, 500 * time.Millisecond
	v, err := t.CreateVolume(ctx, defaultVolume("large", 128<<40))
	if err != nil {
		return err
	}
	clients := []load.Client{t.Client(0, v, load.Workload{Mix: load.Small(0, 0), Span: 12 * mib, Depth: 32, Rate: 1000})}
	run, err := t.start(ctx, clients)
	if err != nil {
		return err
	}
	if err := bench.Sleep(ctx, 4*pause); err != nil {
		return err
	}
	var took, stalls []float64
	for i := range snapshots {
		began := time.Now()
		if _, err := t.Admin.CreateSnapshot(ctx, admin.NewSnapshot{Volume: "large", Name: fmt.Sprint("s", i)}); err != nil {
			return err
		}
		ended := time.Now()
		if err := bench.Sleep(ctx, pause); err != nil {
			return err
		}
		took, stalls = append(took, ms(ended.Sub(began))), append(stalls, ms(run.Window(began, ended).LongestStall))
	}
	t.record("a snapshot of 128 TiB: median", bench.Median(took), "ms")
	t.atMost(frame, "its writer's stall: median", bench.Median(stalls), "ms")
	t.record("its writer's stall: worst", slices.Max(stalls), "ms")
	return t.finish(ctx, run, clients)
}
