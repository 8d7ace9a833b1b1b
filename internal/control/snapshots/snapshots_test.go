package snapshots_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/snapshots"
	"causeway/internal/control/wording"
)

// TestTranscripts plays the files in testdata, on a volume v of two units. Each command prints the snapshots that it leaves.
//
//	begin NAME [LOCK], ready ID, take NAME [LOCK]   the two entries of a snapshot, or both
//	delete ID, lock ID TIME, guard, grow
//	schedule HOURLY DAILY WEEKLY [LOCK]
//	run TIME                 let time pass, with a leader that does what is due each minute
//	wait TIME, jump TIME     let time pass with no leader's work, or move only the time of day
//	restore CLOCK            go on in a restored log whose clock reads that
//	save, return             keep the set as a catalog would, and have that disk return
//	answer UNITS [left|unlisted|merging ID]...      what so many units say to a Prune
//	steps ok|no|TIME...      a Taking, with each step's outcome, or the time so far
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		p := &player{T: t, volume: cluster.Volume{Name: "v", Size: 2, UnitSize: 1}}
		p.Wall = time.Date(2027, 1, 9, 21, 40, 0, 0, time.UTC).UnixNano() // a Saturday
		datadriven.RunTest(t, path, func(_ *testing.T, d *datadriven.TestData) string {
			p.out.Reset()
			for line := range strings.Lines(d.Input) {
				words := append(strings.Fields(line), "0")
				p.do(words[0], words[1:])
			}
			p.list()
			return p.out.String()
		})
	})
}

type player struct {
	*testing.T
	snapshots.Moment
	set, saved      snapshots.Set
	volume          cluster.Volume
	epoch, restored cluster.Epoch
	request         snapshots.Request
	out             strings.Builder
}

func (p *player) do(verb string, args []string) {
	switch verb {
	case "begin":
		p.request = snapshots.Request{Name: args[0], Lock: p.time(args[1])}
		p.apply(snapshots.Command{Begin: &p.request})
	case "ready":
		p.apply(snapshots.Command{Ready: &snapshots.Ready{Request: p.request, ID: p.id(args[0])}})
	case "take":
		p.take(&snapshots.Request{Name: args[0], Lock: p.time(args[1])})
	case "delete":
		p.apply(snapshots.Command{Delete: p.id(args[0])})
	case "lock":
		p.apply(snapshots.Command{Lock: &snapshots.Lock{ID: p.id(args[0]), For: p.time(args[1])}})
	case "guard":
		p.printf("guard: %v", p.set.Guard("v", p.Now, func(cluster.SnapshotID) bool { return true }))
	case "grow":
		p.volume.Size++
	case "schedule":
		keep := [...]int{p.number(args[0]), p.number(args[1]), p.number(args[2])}
		p.apply(snapshots.Command{Schedule: &cluster.Retention{Keep: keep, Lock: p.time(args[3])}})
	case "run":
		p.run(p.time(args[0]))
	case "wait":
		p.pass(p.time(args[0]))
	case "jump":
		p.Wall += int64(p.time(args[0]))
	case "restore":
		p.Now, p.epoch, p.restored = p.time(args[0]), p.epoch+1000, p.epoch+1000
		p.set = p.set.Rebased(p.Now).Restored(p.restored)
	case "save":
		p.saved, p.set = p.set, snapshots.Set{}
	case "return":
		p.set = p.set.With(p.saved.Rebased(p.Now), 0)
	case "answer":
		p.answer(args)
	case "steps":
		p.steps(args[:len(args)-1])
	default:
		p.Fatalf("no command %q", verb)
	}
}

func (p *player) printf(format string, args ...any) { fmt.Fprintf(&p.out, format+"\n", args...) }

func (p *player) number(text string) int {
	n, err := strconv.Atoi(text)
	if err != nil {
		p.Fatal(err)
	}
	return n
}

func (p *player) id(text string) cluster.SnapshotID { return cluster.SnapshotID(p.number(text)) }

func (p *player) time(text string) time.Duration {
	d, err := time.ParseDuration(text)
	if err != nil {
		p.Fatal(err)
	}
	return d
}

func (p *player) pass(d time.Duration) { p.Now, p.Wall = p.Now+d, p.Wall+int64(d) }

func (p *player) apply(c snapshots.Command) bool {
	issued := func(e cluster.Epoch) bool { return e > p.restored }
	outcome, err := p.set.Apply(&c, snapshots.Entry{Moment: p.Moment, Epoch: p.epoch + 1, Volume: &p.volume, Issued: issued})
	if err != nil {
		p.printf("refused: %v", err)
		return false
	}
	p.set, p.epoch = outcome.Set, p.epoch+1
	if outcome.Fact.Kind != "" {
		p.printf("%s", wording.Sentence(outcome.Fact))
	}
	return true
}

func (p *player) take(q *snapshots.Request) bool {
	return p.apply(snapshots.Command{Begin: q}) &&
		p.apply(snapshots.Command{Ready: &snapshots.Ready{Request: *q, ID: cluster.SnapshotID(p.epoch)}})
}

func (p *player) run(d time.Duration) {
	for range d / time.Minute {
		if p.set.WantsUpkeep(p.Now) {
			p.apply(snapshots.Command{})
		}
		if p.set.WantsUpkeep(p.Now) {
			p.Fatal("upkeep would fill the log")
		}
		if due := p.set.Due(p.Wall); due != nil {
			p.take(due)
		}
		p.pass(time.Minute)
	}
}

func (p *player) answer(args []string) {
	a := wire.Pruned{Answered: p.number(args[0])}
	lists := map[string]*[]cluster.SnapshotID{"left": &a.Left, "unlisted": &a.Unlisted, "merging": &a.Merging}
	for rest := args[1:]; len(rest) > 1; rest = rest[2:] {
		*lists[rest[0]] = append(*lists[rest[0]], p.id(rest[1]))
	}
	if news, _ := p.set.Weigh([]wire.Pruned{a}, 2); news != nil {
		p.apply(snapshots.Command{Pruned: news})
	}
}

func (p *player) steps(outcomes []string) {
	var taking snapshots.Taking
	var elapsed time.Duration
	step := taking.Next(true, 0)
	for _, outcome := range outcomes {
		if outcome != "ok" && outcome != "no" {
			elapsed = p.time(outcome)
			continue
		}
		p.printf("%+v: %s", step, outcome)
		step = taking.Next(outcome == "ok", elapsed)
	}
	p.printf("%s", step.Action)
}

func (p *player) list() {
	for _, s := range p.set.List {
		line := fmt.Sprint(s.ID, " ", []string{"pending", "ready", "deleting"}[s.State-1], " ", s.Name)
		for _, period := range s.Periods {
			line += []string{" hourly", " daily", " weekly"}[period]
		}
		if s.LockedUntil > p.Now {
			line += fmt.Sprint(" locked ", s.LockedUntil-p.Now)
		}
		if s.State != cluster.SnapshotDeleting || len(s.Periods) == 0 {
			p.printf("%s", strings.TrimSpace(line))
		}
	}
	if p.set.Doubted != 0 {
		p.printf("doubted")
	}
}

func TestTheLimitsCountReadySnapshotsAndLayers(t *testing.T) {
	p := &player{T: t, volume: cluster.Volume{Name: "v"}}
	fill := func() (n int) {
		for p.take(&snapshots.Request{Name: fmt.Sprint("s", p.epoch)}) {
			n++
		}
		return n
	}
	for _, want := range []int{cluster.MaxSnapshots, cluster.MaxLayers - cluster.MaxSnapshots, 0} {
		if got := fill(); got != want {
			t.Fatalf("%d snapshots were taken, and not %d", got, want)
		}
		for _, id := range p.set.IDs(cluster.SnapshotReady) {
			p.apply(snapshots.Command{Delete: id})
		}
	}
}
