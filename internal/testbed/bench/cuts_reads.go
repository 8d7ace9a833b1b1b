package bench

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"causeway/internal/testbed/load"
)

// The targets for reads: in a partial cut, and beside a server that is slow or gone.
var (
	readsInACut   = target{30 * time.Millisecond, 60 * time.Millisecond}
	readsInAFrame = target{30 * time.Millisecond, 42 * time.Millisecond}
)

var readTargets = map[string]target{
	"link": readsInACut, "server-briefly": readsInACut, "gateway": readsInACut, "many-to-many": readsInACut,
	"server-to-server": readsInACut,
	"server-killed":    readsInAFrame, "server-isolated": readsInAFrame, "server-paused": readsInAFrame,
	"server-stutters": readsInAFrame, "rack-paused": readsInAFrame, "hung-disk": readsInAFrame, "tenth-port": readsInAFrame,
}

const (
	// apartDepth is so deep that no read waits for its client's stalled writes to make room.
	apartDepth = 4096
	// film is the name of the viewer's volume, and of its group.
	film = "film"
	// A stuttering server stops for stutterFor in each stutterEvery.
	stutterFor, stutterEvery = 100 * time.Millisecond, 700 * time.Millisecond
)

// Apart has a trial's reads and writes apart. Times are in milliseconds.
type Apart struct {
	Reads  Tail `json:"reads"`
	Writes Tail `json:"writes"`
	// Reread is the longest of the reads that overlapped a write which their client had in flight. Reads leaves those out.
	Reread float64 `json:"reread_ms"`
	// LateFrames counts those of the film's Frames that took longer than a frame lasts.
	Frames       int64   `json:"frames"`
	LateFrames   int64   `json:"late_frames"`
	LongestFrame float64 `json:"longest_frame_ms"`
	// Hedged is the share of the servers' reads that the managers confirmed.
	Hedged float64 `json:"hedged_percent"`
	// Stolen is the share of the machine's busy time for which its host ran something else.
	Stolen float64 `json:"stolen_percent"`
}

// Tail describes one kind of request.
type Tail struct {
	Longest float64 `json:"longest_ms"`
	// LongestAt is when that one ended, from the fault's start.
	LongestAt float64 `json:"longest_at_s"`
	P999      float64 `json:"p999_ms"`
	// WorstSecond is the least share of the requests due in any second that were done in it.
	WorstSecond float64 `json:"worst_second_percent"`
}

func (t Tail) worse(o Tail) Tail {
	if o.Longest > t.Longest {
		t, o = o, t
	}
	return Tail{t.Longest, t.LongestAt, max(t.P999, o.P999), min(t.WorstSecond, o.WorstSecond)}
}

// ApartRow is a row of the table of reads and writes.
type ApartRow struct {
	// Goal is for ReadMedian, and Limit for the longest read. They are zero where reads are not judged.
	Goal        float64 `json:"goal_ms"`
	Limit       float64 `json:"limit_ms"`
	ReadMedian  float64 `json:"read_median_ms"`
	WriteMedian float64 `json:"write_median_ms"`
	// Worst has the worst of each measure, and the sums of the frames.
	Worst  Apart  `json:"worst"`
	Result string `json:"result"`
}

// summarizeApart returns nil unless the trials have their reads apart.
func (r row) summarizeApart(trials []Trial) *ApartRow {
	var reads, writes []float64
	w := Apart{Reads: Tail{WorstSecond: 100}, Writes: Tail{WorstSecond: 100}}
	for _, t := range trials {
		a := t.Apart
		if a == nil {
			continue
		}
		reads, writes = append(reads, a.Reads.Longest), append(writes, a.Writes.Longest)
		w = Apart{
			Reads: w.Reads.worse(a.Reads), Writes: w.Writes.worse(a.Writes), Reread: max(w.Reread, a.Reread),
			Frames: w.Frames + a.Frames, LateFrames: w.LateFrames + a.LateFrames, LongestFrame: max(w.LongestFrame, a.LongestFrame),
			Hedged: max(w.Hedged, a.Hedged), Stolen: max(w.Stolen, a.Stolen),
		}
	}
	if len(reads) == 0 {
		return nil
	}
	slices.Sort(reads)
	slices.Sort(writes)
	want := readTargets[r.name]
	a := &ApartRow{milliseconds(want.goal), milliseconds(want.limit), reads[len(reads)/2], writes[len(writes)/2], w, metGoal}
	switch {
	case want == target{}:
		a.Result = ""
	case w.Reads.Longest > a.Limit || w.LateFrames > 0 || w.Reads.WorstSecond < leastKept:
		a.Result = missed
	case a.ReadMedian > a.Goal:
		a.Result = withinLimit
	}
	return a
}

// addFilm gives the lab a viewer, whose volume nobody writes once it is filled.
func (t *trial) addFilm(ctx context.Context) error {
	volume := spread(film, t.spec.VolumeSize, t.spec.Units)
	volume.Copies = t.spec.Copies
	v, err := t.CreateVolume(ctx, volume)
	if err != nil {
		return err
	}
	frames := load.Class{Op: load.Read, Weight: 1, Size: frameSize, Sequential: true}
	viewer := t.Client(t.spec.Number/3, v, load.Workload{Mix: []load.Class{frames}, Depth: frameRate, Rate: frameRate, Steady: true})
	viewer.Group = film
	t.viewers = []load.Client{viewer}
	return load.Fill(ctx, t.viewers)
}

// processorTimes returns zeros where the kernel does not tell.
func processorTimes() (stolen, busy float64) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	stat, _ := fs.Stat()
	c := stat.CPUTotal
	return c.Steal, c.Steal + c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ
}

// measureApart returns a function that ends the measurement.
func (t *trial) measureApart(began time.Time) (end func()) {
	if !t.spec.Reads {
		return func() {}
	}
	stolenBefore, busyBefore := processorTimes()
	return func() {
		now := time.Now()
		stolen, busy := processorTimes()
		frames := t.run.Window(began, now, film)
		a := &Apart{
			Reads: t.tail(load.Reads, began, now), Writes: t.tail(load.Writes, began, now), Reread: t.tail(load.Rereads, began, now).Longest,
			Frames: frames.Reads + frames.Errors, LateFrames: frames.Errors, LongestFrame: milliseconds(frames.LongestStall),
			Stolen: 100 * (stolen - stolenBefore) / max(busy-busyBefore, 1),
		}
		for latency, n := range frames.Latencies {
			if latency > frameTime {
				a.LateFrames += n
			}
		}
		t.result.Apart, t.result.Errors = a, t.result.Errors+frames.Errors
	}
}

func (t *trial) tail(kind load.Kind, began, end time.Time) Tail {
	const step = 100 * time.Millisecond
	var editors []string
	for _, c := range t.clients {
		editors = append(editors, c.Group)
	}
	in := func(from time.Time, d time.Duration) load.KindStats {
		return t.run.Window(from, from.Add(d), editors...).Kinds[kind]
	}
	whole := in(began, end.Sub(began))
	tail := Tail{Longest: milliseconds(whole.Longest), P999: milliseconds(whole.P999), WorstSecond: 100}
	for at := began; at.Before(end); at = at.Add(step) {
		if in(at, step).Longest == whole.Longest {
			tail.LongestAt = at.Sub(began).Seconds()
		}
		// This second ends at the step, so that one of them ends with a stall's backlog at its deepest.
		if s := in(at.Add(-time.Second), time.Second); s.Due > 0 {
			tail.WorstSecond = min(tail.WorstSecond, 100*float64(s.Done)/float64(s.Due))
		}
	}
	return tail
}

// tenthPort narrows a server's port to a tenth of what it sends.
func tenthPort(s stage) fault {
	return fault{throttle: s.server, rate: max(int64(s.bytesPerSecond)/int64(s.Servers)/10, 1<<20)}
}

// stutter pauses some nodes again and again, until the returned function is called.
func (t *trial) stutter(ctx context.Context, nodes string) (stop func() error) {
	return repeat(ctx, stutterEvery-stutterFor, func() error {
		if err := t.Lab.Pause(nodes); err != nil {
			return err
		}
		time.Sleep(stutterFor)
		return t.Lab.Resume(nodes)
	})
}

// repeat calls f in the background, with rests, until it fails or the returned function is called.
func repeat(ctx context.Context, rest time.Duration, f func() error) (stop func() error) {
	ctx, cancel := context.WithCancel(ctx)
	ended := make(chan error, 1)
	go func() {
		err := f()
		for err == nil && Sleep(ctx, rest) == nil {
			err = f()
		}
		ended <- err
	}()
	return func() error {
		cancel()
		return <-ended
	}
}
