package bench

import (
	"context"
	"errors"
	"slices"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/lab"
	"causeway/internal/testbed/load"
)

// archiveRow is one load. Its run returns a value for each of its figures.
type archiveRow struct {
	name    string
	figures []Figure
	run     archiveRun
}

type archiveRun func(*archiveLab, context.Context) ([]float64, error)

func archiveRows() []archiveRow {
	cost := func(unit, target string) []Figure {
		return []Figure{{Name: unit + " a core"}, {Name: "the same, copies"}, {Name: "% of copies' cost", Target: target}, {Name: unit}, {Name: "the same, copies"}}
	}
	frames := func(target string) []Figure {
		return []Figure{{Name: "slowest ms", Target: target}, {Name: "late frames"}, {Name: "% decoded"}}
	}
	upkeep := []Figure{{Name: "MiB/s"}, {Name: "editors' p99 ms"}, {Name: "the same, before"}, {Name: "their slowest ms", Target: "42"}}
	cut := func(l *lab.Lab, nodes string) error { return l.Cut(nodes, "all", lab.Fault{}) }
	heal := func(l *lab.Lab, _ string) error { return l.HealAll() }
	server, rack := func(n lab.Node) string { return n.Name }, func(n lab.Node) string { return n.Rack }
	nothing := func(*lab.Lab, string) error { return nil }
	return []archiveRow{
		{"read-1m", cost("MiB/s", "120"), besideCopies(stream(load.Read, mib))},
		{"read-4k", cost("IOPS", ""), besideCopies(named("read-4k"))},
		{"healthy", frames("42"), playThrough(server, nothing, nothing)},
		{"killed", frames("42"), playThrough(server, (*lab.Lab).Kill, (*lab.Lab).Start)},
		{"paused", frames("42"), playThrough(server, (*lab.Lab).Pause, (*lab.Lab).Resume)},
		{"cut-off", frames("42"), playThrough(server, cut, heal)},
		{"rack-lost", frames("100"), playThrough(rack, cut, heal)},
		{"encode", upkeep, besideEditors((*archiveLab).timeEncoding)},
		{"repair", upkeep, besideEditors((*archiveLab).timeRepair)},
	}
}

// readers has each gateway read an export of the film.
func (l *archiveLab) readers(snapshot string) (clients []load.Client) {
	for i := range l.Gateways {
		clients = append(clients, l.Client(i, l.film.Volume, load.Workload{}).Reading(snapshot))
	}
	return clients
}

// besideCopies reads the archive and its snapshot from the disks, in turns.
func besideCopies(what ioLoad) archiveRun {
	return func(l *archiveLab, ctx context.Context) ([]float64, error) {
		var rates [2][]float64
		for turn := range rates {
			i := (turn + l.run) % len(rates)
			r, _, _, err := l.measureCold(ctx, what.name, what.clients(l.readers([]string{l.archive.Name, l.archive.Snapshot}[i])))
			if err != nil {
				return nil, err
			}
			rates[i] = what.rates(r)
		}
		archive, copies := rates[0], rates[1]
		return []float64{archive[0], copies[0], 100 * copies[0] / archive[0], archive[1], copies[1]}, nil
	}
}

// filmsAGateway play frames of 4 MiB from the disks, which is 290 MiB/s a gateway.
const filmsAGateway = 3

// playThrough strikes half way through a run.
func playThrough(victim func(lab.Node) string, strike, mend func(*lab.Lab, string) error) archiveRun {
	return func(l *archiveLab, ctx context.Context) ([]float64, error) {
		holder, err := l.holder(ctx)
		if err != nil {
			return nil, err
		}
		var films []load.Client
		for _, c := range l.readers(l.archive.Name) {
			c.Workload = load.Workload{Mix: []load.Class{{Op: load.Read, Weight: 1, Size: frameSize}}, Depth: 4, Rate: frameRate, Steady: true}
			films = append(films, slices.Repeat([]load.Client{c}, filmsAGateway)...)
		}
		allBefore, decodedBefore, err := l.archiveReads(ctx)
		if err != nil {
			return nil, err
		}
		stopCooling := l.keepCold(ctx)
		run, err := load.Start(ctx, load.Config{Clients: films, Seed: 1, Resolution: ioGrain})
		if err != nil {
			return nil, errors.Join(err, stopCooling())
		}
		err = errors.Join(Sleep(ctx, warmUp+l.config.Duration/2), strike(l.Lab, victim(holder)), Sleep(ctx, l.config.Duration/2))
		played := run.Window(run.Started().Add(warmUp), time.Now())
		run.Stop()
		if err := errors.Join(err, stopCooling(), mend(l.Lab, victim(holder)), run.Total().LastError, l.History.Err()); err != nil {
			return nil, err
		}
		all, decoded, err := l.archiveReads(ctx)
		var late int64
		for latency, n := range played.Latencies {
			if latency > frameTime {
				late += n
			}
		}
		return []float64{milliseconds(played.LongestStall), float64(late), 100 * (decoded - decodedBefore) / max(all-allBefore, 1)}, err
	}
}

// besideEditors runs upkeep, which returns its MiB a second, while 25 editors work on another volume.
func besideEditors(upkeep func(*archiveLab, context.Context, func()) (float64, error)) archiveRun {
	return func(l *archiveLab, ctx context.Context) ([]float64, error) {
		editors := l.edited
		editors.Workload = load.Workload{Mix: load.Editing(), Depth: openDepth, Rate: 25 * 100}
		run, err := load.Start(ctx, load.Config{Clients: []load.Client{editors}, Resolution: 10 * time.Millisecond})
		if err != nil {
			return nil, err
		}
		defer run.Stop()
		if err := Sleep(ctx, warmUp+l.config.Duration/2); err != nil {
			return nil, err
		}
		before, began := run.Window(run.Started().Add(warmUp), time.Now()), time.Now()
		rate, err := upkeep(l, ctx, func() { began = time.Now() })
		during := run.Window(began, time.Now())
		run.Stop()
		figures := []float64{rate, milliseconds(during.P99), milliseconds(before.P99), milliseconds(during.LongestStall)}
		return figures, errors.Join(err, run.Total().LastError, l.History.Err())
	}
}

// timeEncoding counts the film's bytes, over its encoding and its comparison.
func (l *archiveLab) timeEncoding(ctx context.Context, _ func()) (float64, error) {
	began := time.Now()
	err := l.encode(ctx)
	return float64(l.archive.Data) / mib / time.Since(began).Seconds(), err
}

// timeRepair empties a server that has a shard, and counts that shard's bytes. Eight times as many are read.
// The editors' figures begin once the server is back, since they also wait for its units.
func (l *archiveLab) timeRepair(ctx context.Context, begin func()) (float64, error) {
	holder, err := l.holder(ctx)
	if err != nil {
		return 0, err
	}
	err = errors.Join(l.Lab.Kill(holder.Name), l.Lab.Wipe(holder.Name), l.Lab.Start(holder.Name))
	if err := errors.Join(err, l.awaitArchive(ctx, func(a admin.Archive) bool { return a.Lost > 0 })); err != nil {
		return 0, err
	}
	begin()
	began := time.Now()
	err = l.awaitWhole(ctx)
	return float64(l.archive.Stored) / float64(l.archive.Shards) / mib / time.Since(began).Seconds(), err
}
