package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
)

func (w *wide) snapshot(ctx context.Context, of load.Client, n int) error {
	_, err := w.Admin.CreateSnapshot(ctx, admin.NewSnapshot{Volume: of.Volume.Name(), Name: fmt.Sprint("s", n)})
	return err
}

// snapshotStalls times snapshots of thin volumes. A cut looks at no data, so only the number of units matters.
func (w *wide) snapshotStalls(ctx context.Context) error {
	const unitSize = 32 * gib
	for _, units := range []int64{1, 16, 256, 4096} {
		v, err := w.CreateVolume(ctx, admin.NewVolume{Name: fmt.Sprint(units, "-units"), Size: units * unitSize, UnitSize: unitSize})
		if err != nil {
			return err
		}
		writer := w.Client(0, v, load.Workload{Mix: load.Small(0, 0), Depth: 64, Rate: 1000})
		if err := errors.Join(w.awaitCalm(ctx), w.timeSnapshots(ctx, writer)); err != nil {
			return err
		}
	}
	return nil
}

// timeSnapshots reports each command's time, the longest write during it, and the longest in as long a time without one.
func (w *wide) timeSnapshots(ctx context.Context, writer load.Client) error {
	const snapshots, pause = 11, 400 * time.Millisecond
	run, err := load.Start(ctx, load.Config{Clients: []load.Client{writer}, Resolution: 10 * time.Millisecond})
	if err != nil {
		return err
	}
	defer run.Stop()
	if err := Sleep(ctx, w.config.Duration); err != nil {
		return err
	}
	times := map[string][]time.Duration{}
	for n := range snapshots {
		began := time.Now()
		err := w.snapshot(ctx, writer, n)
		took := time.Since(began)
		if err := errors.Join(err, Sleep(ctx, pause+took), run.Total().LastError); err != nil {
			return err
		}
		times["command"] = append(times["command"], took)
		times["stall"] = append(times["stall"], run.Window(began, began.Add(took)).LongestStall)
		times["quiet"] = append(times["quiet"], run.Window(time.Now().Add(-took), time.Now()).LongestStall)
	}
	figures := map[string]float64{}
	for name, all := range times {
		slices.Sort(all)
		figures[name+"_median_ms"], figures[name+"_worst_ms"] = milliseconds(all[snapshots/2]), milliseconds(all[snapshots-1])
	}
	w.report(IOResult{Load: writer.Volume.Name()}, figures)
	return nil
}

// layers measures three volumes in turn. One has no snapshot. The others have all that they may, with
// video or with single blocks written after each, so that in all at least the volume's size is overwritten.
func (w *wide) layers(ctx context.Context) error {
	owners, err := w.filledVolumes(ctx, 3, spread("layers", w.config.VolumeSize, ioUnits))
	if err != nil {
		return err
	}
	for i, between := range []ioLoad{video(load.Write), named("write-4k")} {
		if err := w.stack(ctx, owners[i+1], between); err != nil {
			return err
		}
	}
	for range 2 { // a server caches a range at its second read
		if err := load.ReadBack(ctx, owners); err != nil {
			return err
		}
	}
	cold := video(load.Read)
	cold.name = "cold-video"
	// Small writes come last. They scatter a layer over the disk, which halves the speed of large writes.
	for _, l := range []ioLoad{named("read-4k"), video(load.Read), cold, video(load.Write), named("write-4k")} {
		l.gateways = 1
		for i, kind := range []string{"none ", "video ", "blocks "} {
			var r IOResult
			if l.name == cold.name {
				r, _, _, err = w.measureCold(ctx, kind+l.name, l.clients(owners[i:]))
			} else {
				r, _, err = w.measureClients(ctx, kind+l.name, l.clients(owners[i:]), w.config.Duration)
			}
			if err != nil {
				return err
			}
			w.report(r, nil)
		}
	}
	for i, kind := range []string{"video ", "blocks "} {
		if err := w.timed(ctx, kind+"delete", func() (load.Stats, error) { return w.deleteAll(ctx, owners[i+1]) }); err != nil {
			return err
		}
	}
	return w.Verify(ctx, owners)
}

// deleteAll returns what a light editor goes through until the room of all its volume's snapshots is free.
func (w *wide) deleteAll(ctx context.Context, editor load.Client) (load.Stats, error) {
	editor.Workload = load.Workload{Mix: load.Small(0.5, 0), Depth: 64, Rate: 1000}
	run, err := load.Start(ctx, load.Config{Clients: []load.Client{editor}})
	if err != nil {
		return load.Stats{}, err
	}
	defer run.Stop()
	list, err := w.Admin.Snapshots(ctx, editor.Volume.Name())
	for i := 0; i < len(list) && err == nil; i++ {
		_, err = w.Admin.DeleteSnapshot(ctx, admin.SnapshotRef{Volume: list[i].Volume, Name: list[i].Name})
	}
	for err == nil && len(list) > 0 {
		list, err = w.Admin.Snapshots(ctx, editor.Volume.Name())
		err = errors.Join(err, Sleep(ctx, 100*time.Millisecond), run.Total().LastError)
	}
	return run.Total(), err
}

func (w *wide) stack(ctx context.Context, writer load.Client, between ioLoad) error {
	writer.Workload = load.Workload{Mix: between.mix, Depth: between.depth / 4}
	run, err := load.Start(ctx, load.Config{Clients: []load.Client{writer}})
	if err != nil {
		return err
	}
	defer run.Stop()
	for n := range cluster.MaxSnapshots {
		err := w.snapshot(ctx, writer, n)
		for err == nil && run.Total().Bytes < int64(n+1)*w.config.VolumeSize/cluster.MaxSnapshots {
			err = errors.Join(Sleep(ctx, 5*time.Millisecond), run.Total().LastError)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
