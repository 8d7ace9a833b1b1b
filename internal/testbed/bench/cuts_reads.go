package bench

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"causeway/internal/testbed/load"
)

// apartTarget leaves the writes' zero where they wait for a failover. Those are compared with another build's.
type apartTarget struct{ reads, writes target }

// The targets in a partial cut, and beside a server that is slow or gone.
var (
	inACut = apartTarget{
		reads:  target{30 * time.Millisecond, 60 * time.Millisecond},
		writes: target{35 * time.Millisecond, 80 * time.Millisecond},
	}
	inAFrame = apartTarget{reads: target{30 * time.Millisecond, 42 * time.Millisecond}}
)

var readTargets = map[string]apartTarget{
	"link": inACut, "server-briefly": inACut, "gateway": inACut, "many-to-many": inACut, "server-to-server": inACut,
	"server-killed": inAFrame, "server-isolated": inAFrame, "server-paused": inAFrame, "server-stutters": inAFrame,
	"rack-paused": inAFrame, "hung-disk": inAFrame, "tenth-port": inAFrame,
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
	// WorstSecond is as in Tail, for all of the editors' requests together.
	WorstSecond float64 `json:"worst_second_percent"`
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
	// WriteGoal and WriteLimit are the same for writes.
	WriteGoal  float64 `json:"write_goal_ms"`
	WriteLimit float64 `json:"write_limit_ms"`
	// Worst has the worst of each measure, and the sums of the frames.
	Worst  Apart  `json:"worst"`
	Result string `json:"result"`
}

// summarizeApart returns nil unless the trials have their reads apart.
func (r row) summarizeApart(trials []Trial) *ApartRow {
	var reads, writes []float64
	w := Apart{Reads: Tail{WorstSecond: 100}, Writes: Tail{WorstSecond: 100}, WorstSecond: 100}
	for _, t := range trials {
		a := t.Apart
		if a == nil {
			continue
		}
		reads, writes = append(reads, a.Reads.Longest), append(writes, a.Writes.Longest)
		w = Apart{
			Reads: w.Reads.worse(a.Reads), Writes: w.Writes.worse(a.Writes), Reread: max(w.Reread, a.Reread),
			Frames: w.Frames + a.Frames, LateFrames: w.LateFrames + a.LateFrames, LongestFrame: max(w.LongestFrame, a.LongestFrame),
			Hedged: max(w.Hedged, a.Hedged), Stolen: max(w.Stolen, a.Stolen), WorstSecond: min(w.WorstSecond, a.WorstSecond),
		}
	}
	if len(reads) == 0 {
		return nil
	}
	slices.Sort(reads)
	slices.Sort(writes)
	want := readTargets[r.name]
	a := &ApartRow{
		Goal: milliseconds(want.reads.goal), Limit: milliseconds(want.reads.limit),
		WriteGoal: milliseconds(want.writes.goal), WriteLimit: milliseconds(want.writes.limit),
		ReadMedian: reads[len(reads)/2], WriteMedian: writes[len(writes)/2], Worst: w,
	}
	a.Result = a.judge()
	return a
}

func (a *ApartRow) judge() string {
	w, judgesWrites := a.Worst, a.WriteLimit > 0
	tooLong := w.Reads.Longest > a.Limit || judgesWrites && w.Writes.Longest > a.WriteLimit
	switch {
	case a.Limit == 0:
		return ""
	case tooLong, w.LateFrames > 0, min(w.Reads.WorstSecond, w.WorstSecond) < leastKept:
		return missed
	case a.ReadMedian > a.Goal, judgesWrites && a.WriteMedian > a.WriteGoal:
		return withinLimit
	}
	return metGoal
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
			WorstSecond: t.worstSecond(began, now, load.Reads, load.Rereads, load.Writes),
			Stolen:      100 * (stolen - stolenBefore) / max(busy-busyBefore, 1),
		}
		for latency, n := range frames.Latencies {
			if latency > frameTime {
				a.LateFrames += n
			}
		}
		t.result.Apart, t.result.Errors = a, t.result.Errors+frames.Errors
	}
}

// tailStep is how finely a trial's stalls and seconds are placed.
const tailStep = 100 * time.Millisecond

// edited leaves the film out.
func (t *trial) edited(from, to time.Time) load.Stats {
	var editors []string
	for _, c := range t.clients {
		editors = append(editors, c.Group)
	}
	return t.run.Window(from, to, editors...)
}

func (t *trial) tail(kind load.Kind, began, end time.Time) Tail {
	whole := t.edited(began, end).Kinds[kind]
	tail := Tail{Longest: milliseconds(whole.Longest), P999: milliseconds(whole.P999), WorstSecond: t.worstSecond(began, end, kind)}
	for at := began; at.Before(end); at = at.Add(tailStep) {
		if t.edited(at, at.Add(tailStep)).Kinds[kind].Longest == whole.Longest {
			tail.LongestAt = at.Sub(began).Seconds()
		}
	}
	return tail
}

// worstSecond looks at the second that ends at each step, so that one of them ends with a stall's backlog at its deepest.
func (t *trial) worstSecond(began, end time.Time, kinds ...load.Kind) float64 {
	worst := 100.0
	for at := began; at.Before(end); at = at.Add(tailStep) {
		second := t.edited(at.Add(-time.Second), at)
		var due, done int64
		for _, kind := range kinds {
			due, done = due+second.Kinds[kind].Due, done+second.Kinds[kind].Done
		}
		if due > 0 {
			worst = min(worst, 100*float64(done)/float64(due))
		}
	}
	return worst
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
