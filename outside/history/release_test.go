package history

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

var histories = flag.Int("histories", 10000, "how many random histories of a release to judge")

// machine is what a right cluster may be in the middle of a hand-over, in its own terms: a log, and units with fences.
type machine struct {
	owner    *Writer
	released *Writer    // whom the log has released, if anybody
	decided  bool       // the log has the release
	claimed  [2]bool    // the old writer, and the mount, have been the owner
	opened   bool       // the mount has its export
	fenced   [2][2]bool // for each unit: it refuses the old writer, and the mount
	blocks   [4]Value
	landed   uint // a bit for each write's value
}

// event happens at one instant between its start and its end. It reports whether the machine allows it then.
type event struct {
	start, end time.Duration
	optional   bool
	do         func(*machine) bool
}

// possible tries every order of the events.
func possible(m machine, events []event) bool {
	for i, e := range events {
		mayBeFirst := !slices.ContainsFunc(events, func(other event) bool { return other.end < e.start })
		next := m
		if mayBeFirst && e.do(&next) && possible(next, slices.Delete(slices.Clone(events), i, i+1)) {
			return true
		}
	}
	return !slices.ContainsFunc(events, func(e event) bool { return !e.optional })
}

// handOver is an old writer, one release, and a mount whose cache is written from at the end.
type handOver struct {
	History
	old, mount *Writer
}

func randomHandOver(random *rand.Rand) handOver {
	const requests = 6
	times := random.Perm(2*requests + 3)
	span := func(i int) Span {
		a, b := time.Duration(10+times[2*i]), time.Duration(10+times[2*i+1])
		return Span{min(a, b), max(a, b)}
	}
	old, mount := writer("old", "A", 0, Never), writer("mount", "B", time.Duration(10+times[2*requests+2]), Never)
	mount.Asked = mount.Opened
	h := handOver{History{UnitBlocks: 2, Releases: []Span{span(requests)}}, old, mount}
	switch random.IntN(3) {
	case 0:
		h.Claimants = []*Writer{old}
	case 1:
		h.Ops = append(h.Ops, write(old, 7, 1, 2))
	}
	viewer := &Writer{Name: "viewer", ReadOnly: true, Goodbye: Never}
	for i := range requests {
		s := span(i)
		by := []*Writer{old, old, mount, mount, viewer}[random.IntN(5)]
		if by == mount && s.Start < mount.Opened {
			by = old
		}
		o := in([]int64{0, 0, 0, 1, 2}[random.IntN(5)], read(by, Zeros, s.Start, s.End))
		if by != viewer && random.IntN(2) == 0 {
			o.Write, o.Value, o.OK = true, Value(i+1), random.IntN(3) > 0
		}
		h.Ops = append(h.Ops, o)
	}
	for _, r := range h.Ops {
		for _, w := range h.Ops {
			if !r.Write && w.Write && w.Block == r.Block && w.Start < r.End && random.IntN(3) > 0 {
				r.Value = w.Value
			}
		}
	}
	return h
}

// events returns all that happens in the history, with the rule that a right cluster follows for each.
func (h handOver) events() []event {
	release := h.Releases[0]
	events := []event{
		{release.Start, release.End, false, func(m *machine) bool {
			m.owner, m.released, m.decided = nil, m.owner, true
			return true
		}},
		{release.End, release.End, false, func(m *machine) bool {
			for unit := range m.fenced {
				if m.released != nil {
					m.fenced[unit][h.role(m.released)] = true
				}
			}
			return m.decided
		}},
		{h.mount.Opened, h.mount.Opened, false, func(m *machine) bool {
			m.opened = true
			return m.owner == nil
		}},
		h.claim(h.old),
		h.claim(h.mount),
	}
	for _, o := range h.Ops {
		e := event{o.Start, o.End, false, h.request(o)}
		if !o.OK {
			e.end, e.optional = Never, true
		}
		events = append(events, e)
	}
	return events
}

func (h handOver) role(w *Writer) int { return slices.Index([]*Writer{h.old, h.mount}, w) }

// claim makes a writer the owner, in its handshake or once it has sent a write.
func (h handOver) claim(w *Writer) event {
	e := event{Never, Never, true, func(m *machine) bool {
		m.owner, m.claimed[h.role(w)] = w, true
		return w == h.mount || !m.opened // a later claim would outdate the mount's cache
	}}
	for _, o := range h.Ops {
		if o.By == w && o.Write {
			e.start = min(e.start, o.Start)
		}
	}
	if slices.Contains(h.Claimants, w) {
		e.start, e.end, e.optional = w.Opened, w.Opened, false
	}
	return e
}

func (h handOver) request(o *Op) func(*machine) bool {
	return func(m *machine) bool {
		unit := o.Block / h.UnitBlocks
		if o.By == h.mount {
			m.fenced[unit][h.role(h.old)] = true
		}
		if !o.Write {
			return m.blocks[o.Block] == o.Value
		}
		overtaken := slices.ContainsFunc(h.Ops, func(next *Op) bool {
			return next.Write && next.By == o.By && next.Block == o.Block && next.Start > o.End && m.landed&(1<<next.Value) != 0
		})
		m.blocks[o.Block] = o.Value
		m.landed |= 1 << o.Value
		return m.claimed[h.role(o.By)] && !m.fenced[unit][h.role(o.By)] && !overtaken
	}
}

func TestReleasesAgreeWithTryingEveryOrder(t *testing.T) {
	random, good, missed, blamed := rand.New(rand.NewPCG(2, 2)), 0, 0, 0
	for range *histories {
		h := randomHandOver(random)
		want := possible(machine{}, h.events())
		back := writer("back", "B", 100, Never)
		back.Mount = h.mount
		h.Ops = append(h.Ops, in(3, write(back, 9, 101, 102)))
		faults := h.Check()
		switch {
		case want && len(faults) > 0:
			blamed++
		case want:
			good++
			continue
		case len(faults) == 0:
			missed++
		default:
			continue
		}
		if missed+blamed <= 5 {
			t.Errorf("possible is %v, but the faults are %q, in %v", want, faults, h)
		}
	}
	t.Logf("of %d possible histories %d were blamed; of %d impossible ones %d passed", good+blamed, blamed, *histories-good-blamed, missed)
	if good < *histories/10 || good > *histories*9/10 {
		t.Errorf("%d of %d histories were good, so one answer was hardly tried", good, *histories)
	}
}

func (h handOver) String() string {
	text := fmt.Sprintf("release %d to %d, mount at %d, %d claimants", h.Releases[0].Start, h.Releases[0].End, h.mount.Opened, len(h.Claimants))
	for _, o := range h.Ops {
		text += fmt.Sprintf("\n\t%s: block %d, write %v, #%d, %d to %d, ok %v", o.By.Name, o.Block, o.Write, o.Value, o.Start, o.End, o.OK)
	}
	return text
}

// Each guest that resumes after a release repeats that release's barrier.
func TestManyGuestsResumeAfterOneRelease(t *testing.T) {
	for start, want := range map[time.Duration]string{3: "", 9: "been released"} {
		old := writer("old", "A", 0, Never)
		h := History{UnitBlocks: 2, Releases: []Span{{7, 8}}, Ops: []*Op{write(old, 1, 1, 2), givenUp(old, 2, start, start+1)}}
		mount := writer("mount", "B", 20, Never)
		for i := range time.Duration(40) {
			back := writer("back", "B", 30+10*i, Never)
			back.Mount = mount
			h.Ops = append(h.Ops, in(2, write(back, Value(10+i), back.Opened+1, back.Opened+2)))
		}
		h.Ops = append(h.Ops, read(&Writer{Name: "viewer", ReadOnly: true}, 2, 1000, 1001))
		got := strings.Join(h.Check(), "\n")
		if (got == "") != (want == "") || !strings.Contains(got, want) {
			t.Errorf("a write from %d: got %q, want %q", start, got, want)
		}
	}
}
