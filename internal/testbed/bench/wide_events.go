package bench

import (
	"cmp"
	"context"
	"errors"
	"os"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/lab"
	"causeway/internal/testbed/load"
)

// oneUnit fills a volume that is a single unit, and returns its client and its servers, the primary first.
func (w *wide) oneUnit(ctx context.Context) (owners []load.Client, copies []string, err error) {
	if owners, err = w.filledVolumes(ctx, 1, spread("unit", w.config.VolumeSize, 1)); err != nil {
		return nil, nil, err
	}
	copies, err = w.copiesOf(ctx, owners[0])
	return owners, copies, err
}

func (w *wide) copiesOf(ctx context.Context, owner load.Client) ([]string, error) {
	units, err := w.Admin.Placement(ctx, owner.Volume.Name())
	if err != nil {
		return nil, err
	}
	return units[0].Copies, nil
}

// degrade kills a server, and waits until its partners serve alone.
func (w *wide) degrade(ctx context.Context, server string) error {
	if err := w.Lab.Kill(server); err != nil {
		return err
	}
	_, err := w.Await(ctx, settleLimit, "a degraded unit", func(s admin.Status) bool { return s.Units.Degraded > 0 && len(s.Verdicts) > 0 })
	return err
}

// paths uses one unit, so that every request takes the path that is measured. The cores leave out attach's own.
func (w *wide) paths(ctx context.Context) error {
	owners, copies, err := w.oneUnit(ctx)
	if err != nil {
		return err
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	gateway, attached := owners[0].Group, owners[0]
	remounted := owners[0].Remounted() // attach's writes outdate the first tag
	attach := func() (err error) {     // only when its turn comes: it never writes after another owner
		attached.Dial, err = w.StartAttach(ctx, cmp.Or(w.config.Lab.Binary, self), attached.Volume.Name(), gateway)
		return err
	}
	loads := []ioLoad{named("read-depth1"), named("read-1m"), named("mix-4k"), named("write-1m")}
	for i := range loads {
		loads[i].gateways = 1
	}
	for _, path := range []struct {
		name  string
		owner *load.Client
		enter func() error
	}{
		{"direct", &owners[0], func() error { return nil }},
		{"attach", &attached, attach},
		{"detour", &remounted, func() error { return w.Lab.Cut(copies[0], gateway, lab.Fault{}) }},
		{"degraded", &remounted, func() error { return errors.Join(w.Lab.HealAll(), w.awaitCalm(ctx), w.degrade(ctx, copies[1])) }},
	} {
		// Reading back twice warms the cache again after the last path's writes.
		if err := errors.Join(path.enter(), load.ReadBack(ctx, owners), w.Verify(ctx, owners)); err != nil {
			return err
		}
		if err := w.each(ctx, path.name+"-", []load.Client{*path.owner}, loads...); err != nil {
			return err
		}
	}
	return w.Verify(ctx, owners)
}

// copies times a resync of a whole unit from its server's return, and a move from the order to drain.
func (w *wide) copies(ctx context.Context) error {
	owners, _, err := w.oneUnit(ctx)
	if err != nil {
		return err
	}
	if err := w.resyncAndMove(ctx, "default", owners); err != nil {
		return err
	}
	if _, err := w.Admin.Set(ctx, map[string]string{"copy-rate-server": "1TiB", "copy-rate-rack": "1TiB", "copy-rate-cluster": "1TiB"}); err != nil {
		return err
	}
	return w.resyncAndMove(ctx, "uncapped", owners)
}

// resyncAndMove copies the unit to a secondary, and from there onwards, so that what is read back has been through both.
func (w *wide) resyncAndMove(ctx context.Context, rates string, owners []load.Client) error {
	copies, err := w.copiesOf(ctx, owners[0])
	if err != nil {
		return err
	}
	primary, secondary := copies[0], copies[1]
	if err := w.Lab.Kill(secondary); err != nil {
		return err
	}
	if err := errors.Join(load.Fill(ctx, owners), w.Lab.Start(secondary), w.Lab.WaitJoined(ctx, secondary)); err != nil {
		return err
	}
	copied := func(what string, done func(admin.Status) bool) (load.Stats, error) {
		_, err := w.Await(ctx, settleLimit+time.Duration(w.config.VolumeSize/mib)*time.Second/10, what, done)
		return load.Stats{Bytes: w.config.VolumeSize}, err
	}
	err = w.timed(ctx, "resync-"+rates, func() (load.Stats, error) {
		return copied("the resync", func(s admin.Status) bool { return s.Units.Degraded == 0 })
	})
	if err != nil {
		return err
	}
	before, err := w.Await(ctx, settleLimit, "a healthy cluster", Calm)
	if err != nil {
		return err
	}
	err = w.timed(ctx, "move-"+rates, func() (load.Stats, error) {
		if _, err := w.Admin.Drain(ctx, primary, true); err != nil {
			return load.Stats{}, err
		}
		return copied("the move", func(s admin.Status) bool { return s.BytesMoved > before.BytesMoved })
	})
	if err != nil {
		return err
	}
	return w.Verify(ctx, owners)
}

// restart kills nodes just after small writes have filled their journals. The
// clock runs from their start until every unit is back on two copies and has been read from.
func (w *wide) restart(ctx context.Context) error {
	return w.onVolumes(ctx, func(owners []load.Client) error {
		for _, nodes := range []string{"s1", "all"} {
			if _, err := w.measure(ctx, named("write-4k"), owners, w.config.Duration); err != nil {
				return err
			}
			if err := w.Lab.Kill(nodes); err != nil {
				return err
			}
			began := time.Now()
			if err := errors.Join(w.Lab.Start(nodes), w.Lab.WaitJoined(ctx, nodes)); err != nil {
				return err
			}
			joined := time.Since(began)
			if err := w.touchUnits(ctx, owners); err != nil {
				return err
			}
			served := time.Since(began)
			_, err := w.Await(ctx, settleLimit, "two copies of every unit", func(s admin.Status) bool { return s.Units.Degraded == 0 })
			if err != nil {
				return err
			}
			w.report(IOResult{Load: "kill-" + nodes, Seconds: time.Since(began).Seconds()},
				map[string]float64{"joined_s": joined.Seconds(), "served_s": served.Seconds()})
		}
		return nil
	})
}

// touchUnits reads a block of each unit.
func (w *wide) touchUnits(ctx context.Context, owners []load.Client) error {
	for i, owner := range owners {
		client, err := w.dial(ctx, i, owner.Volume.Name())
		if err != nil {
			return err
		}
		defer client.Close()
		for unit := range int64(ioUnits) {
			if err := client.Read(make([]byte, 4*kib), unit*w.config.VolumeSize/ioUnits); err != nil {
				return err
			}
		}
	}
	return nil
}
