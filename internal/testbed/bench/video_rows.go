package bench

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"causeway/internal/testbed/lab"
	"causeway/internal/testbed/load"
)

const (
	frameSize = 4 * mib
	frameRate = 24
	frameTime = time.Second / frameRate
	// frameShare is how much of its peak a lab plays as frames.
	frameShare = 0.7
)

// videoRow is one load. Its run returns a value for each of its figures.
type videoRow struct {
	name    string
	figures []Figure
	run     videoRun
}

type videoRun func(*videoLab, context.Context) ([]float64, error)

// videoRows has the reads from cache first, since the later rows empty it. Those with TLS are last, since it stays on.
func videoRows() []videoRow {
	rates := func(unit, target string) []Figure {
		return []Figure{{Name: unit + " a core", Target: target}, {Name: unit}}
	}
	fromDisk := func(unit, target string) []Figure {
		return append(rates(unit, target), Figure{Name: "% from disk"})
	}
	quiet := func(target string) []Figure {
		return []Figure{{Name: "quiet p99 ms", Target: target}, {Name: "hot MiB/s"}, {Name: "% of hot alone", Target: "90"}}
	}
	frames := []Figure{{Name: "% late", Target: "0"}, {Name: "slowest ms"}, {Name: "streams"}}
	one := []Figure{{Name: "MiB/s", Target: "2 times"}}
	scattered := stream(load.Write, 256*kib)
	scattered.mix[0].Sequential = false
	return []videoRow{
		{"cache-4k", rates("IOPS", "1 time"), plain(named("read-4k"))},
		{"cache-1m", rates("MiB/s", "1.3 times"), plain(named("read-1m"))},
		{"stream", one, oneStream(false)},
		{"stream-attach", one, oneStream(true)},
		{"beside-reads", quiet("5"), beside(load.Read)},
		{"beside-writes", quiet("8"), beside(load.Write)},
		{"editing", []Figure{{Name: "MiB/s a core", Target: "1 time"}, {Name: "p99 ms"}}, (*videoLab).edit},
		{"disk-4k", fromDisk("IOPS", "1.4 times"), uncached(named("read-4k"))},
		{"disk-256k", fromDisk("MiB/s", "1.7 times"), uncached(stream(load.Read, 256*kib))},
		{"disk-1m", fromDisk("MiB/s", "1.8 times"), uncached(stream(load.Read, mib))},
		{"disk-4m", fromDisk("MiB/s", "1.8 times"), uncached(stream(load.Read, frameSize))},
		{"frames", frames, playFrames(false)},
		{"frames-cut", frames, playFrames(true)},
		{"write-1m", rates("MiB/s", "2.1 times"), plain(named("write-1m"))},
		{"write-256k", rates("MiB/s", "3 times"), plain(stream(load.Write, 256*kib))},
		{"scatter-256k", rates("MiB/s", "1 time"), plain(scattered)},
		{"write-4k", rates("IOPS", "1.4 times"), plain(named("write-4k"))},
		{"sparse-4k", []Figure{{Name: "IOPS a core", Target: "1.5 times"}, {Name: "p99 ms"}}, (*videoLab).trickle},
		{"tls-disk-1m", fromDisk("MiB/s", ""), withTLS(uncached(stream(load.Read, mib)))},
		{"tls-disk-4k", fromDisk("IOPS", ""), withTLS(uncached(named("read-4k")))},
		{"tls-write-1m", rates("MiB/s", ""), withTLS(plain(named("write-1m")))},
	}
}

// videoLab is one build's lab, with a filled volume for each gateway and one more of a single unit.
type videoLab struct {
	wide
	owners []load.Client
	unit   load.Client
}

func (l *videoLab) fill(ctx context.Context) (err error) {
	if l.owners, err = l.filledVolumes(ctx, ioVolumes, spread("video", l.config.VolumeSize, ioUnits)); err != nil {
		return err
	}
	unit, _, err := l.oneUnit(ctx)
	if err == nil {
		l.unit = unit[0]
	}
	return err
}

// measured returns a run's figures without its warm-up.
func (l *videoLab) measured(run *load.Run, groups ...string) load.Stats {
	from := run.Started().Add(warmUp)
	return run.Window(from, from.Add(l.config.Duration), groups...)
}

// rates returns a result for each core and in all, as IOPS for small requests and as MiB/s for large ones.
func (l ioLoad) rates(r IOResult) []float64 {
	if l.mix[0].Size == 4*kib {
		return []float64{r.IOPSPerCore, r.IOPS}
	}
	return []float64{r.MiBpsPerCore, r.MiBps}
}

func plain(what ioLoad) videoRun {
	return func(l *videoLab, ctx context.Context) ([]float64, error) {
		r, _, err := l.measureClients(ctx, what.name, what.clients(l.owners), l.config.Duration)
		return what.rates(r), err
	}
}

func uncached(what ioLoad) videoRun {
	return func(l *videoLab, ctx context.Context) ([]float64, error) {
		r, _, percent, err := l.measureCold(ctx, what.name, what.clients(l.owners))
		return append(what.rates(r), percent), err
	}
}

// oneStream reads one unit through one connection.
func oneStream(attached bool) videoRun {
	return func(l *videoLab, ctx context.Context) (_ []float64, err error) {
		ctx, detach := context.WithCancel(ctx)
		defer detach()
		client := l.unit
		if attached {
			if client.Dial, err = l.StartAttach(ctx, l.config.Lab.Binary, client.Volume.Name(), client.Group); err != nil {
				return nil, err
			}
		}
		client.Workload = load.Workload{Mix: stream(load.Read, mib).mix, Depth: 16, CheckAside: true}
		r, _, err := l.measureClients(ctx, "stream", []load.Client{client}, l.config.Duration)
		return []float64{r.MiBps}, err
	}
}

// beside runs a hot stream alone, and then with a quiet volume's small reads on its gateway.
func beside(op load.Op) videoRun {
	return func(l *videoLab, ctx context.Context) ([]float64, error) {
		hot, quiet := l.owners[0], l.owners[1]
		hot.Workload = load.Workload{Mix: stream(op, mib).mix, Depth: 32}
		quiet.Dial, quiet.Group, quiet.Workload = hot.Dial, "quiet", load.Workload{Mix: load.Small(1, 0), Depth: openDepth, Rate: 500}
		alone, _, err := l.measureClients(ctx, "alone", []load.Client{hot}, l.config.Duration)
		if err != nil {
			return nil, err
		}
		r, both, err := l.measureClients(ctx, "beside", []load.Client{hot, quiet}, l.config.Duration, quiet.Group)
		if err != nil {
			return nil, err
		}
		rate := l.measured(both, hot.Group).MiBps()
		return []float64{r.P99, rate, 100 * rate / alone.MiBps}, nil
	}
}

// edit offers each gateway the requests of 25 editing workstations.
func (l *videoLab) edit(ctx context.Context) ([]float64, error) {
	editors := slices.Clone(l.owners)
	for i := range editors {
		editors[i].Workload = load.Workload{Mix: load.Editing(), Depth: openDepth, Rate: 25 * 100}
	}
	r, _, err := l.measureClients(ctx, "editing", editors, l.config.Duration)
	return []float64{r.MiBpsPerCore, r.P99}, err
}

// trickle offers small requests, 70% of them reads from disk, so slowly that each travels alone, as in a large fleet.
func (l *videoLab) trickle(ctx context.Context) ([]float64, error) {
	clients := slices.Clone(l.owners)
	for i := range clients {
		clients[i].Workload = load.Workload{Mix: load.Small(0.7, 0), Depth: openDepth, Rate: 2000}
	}
	r, _, _, err := l.measureCold(ctx, "sparse", clients)
	return []float64{r.IOPSPerCore, r.P99}, err
}

// playFrames finds the peak of frames from disk, and then plays a share of that as films.
// A frame is late if it has not come when the next is due.
func playFrames(cut bool) videoRun {
	return func(l *videoLab, ctx context.Context) ([]float64, error) {
		peak, _, _, err := l.measureCold(ctx, "peak", stream(load.Read, frameSize).clients(l.owners))
		if err != nil {
			return nil, err
		}
		films := make([]load.Client, max(1, int(frameShare*peak.IOPS/frameRate)))
		for i := range films {
			films[i] = l.owners[i%len(l.owners)]
			films[i].Workload = load.Workload{Mix: []load.Class{{Op: load.Read, Weight: 1, Size: frameSize}}, Depth: 4, Rate: frameRate, Steady: true}
		}
		var cutter errgroup.Group
		if cut {
			cutter.Go(func() error { return l.cutMidway(ctx) })
		}
		r, run, _, err := l.measureCold(ctx, "frames", films)
		if err := errors.Join(err, cutter.Wait(), l.Lab.HealAll()); err != nil {
			return nil, err
		}
		played := l.measured(run)
		var late int64
		for latency, n := range played.Latencies {
			if latency > frameTime {
				late += n
			}
		}
		return []float64{100 * float64(late) / float64(played.Reads), r.Longest, float64(len(films))}, nil
	}
}

// cutMidway cuts the first volume's gateway from one of its primaries, half way through a run.
func (l *videoLab) cutMidway(ctx context.Context) error {
	copies, err := l.copiesOf(ctx, l.owners[0])
	if err != nil {
		return err
	}
	if err := Sleep(ctx, warmUp+l.config.Duration/2); err != nil {
		return err
	}
	return l.Lab.Cut(copies[0], l.owners[0].Group, lab.Fault{})
}
