package incident

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"causeway/internal/cluster/wire"
)

func second(n int) Time { return Time(1e18).Add(time.Duration(n) * time.Second) }

func harm(at Time, gateway, client string, wait time.Duration, errors int64) Harm {
	hurt := wire.Hurt{Use: wire.Use{Volume: "v", Client: client}, Longest: wait, Errors: errors}
	return Harm{Gateway: gateway, At: at,
		Harm: wire.Harm{Hurt: []wire.Hurt{hurt}, Clients: 1, Errors: errors, Longest: wait, Serious: errors > 0 || wait >= time.Second}}
}

// TestTranscripts plays ten minutes. Each line has the seconds FROM-TO in which it applies, and then one of:
//
//	KIND NODES [UNITS]
//	decide ACTION NODES UNITS [VERDICT]
//	hurt CLIENT MILLISECONDS ERRORS
func TestTranscripts(t *testing.T) {
	datadriven.RunTest(t, "testdata/grouping", func(t *testing.T, d *datadriven.TestData) string {
		var b Book
		for now := range 600 {
			o := Observation{Now: second(now), Busiest: []Busy{{wire.Use{Volume: "renders", Client: "farm1"}, 200 << 20}}}
			for line := range strings.Lines(d.Input) {
				observe(&o, now, line)
			}
			b.Step(o)
		}
		var out strings.Builder
		for _, in := range b.Incidents {
			fmt.Fprintf(&out, "%v to %v, open=%v, harmful=%v, one copy %v\n  %s\n",
				in.Start.Sub(second(0)), in.Last.Sub(second(0)), in.Open, in.Harmful(), in.OneCopy, in.Summary())
			for _, r := range in.Reactions {
				fmt.Fprintf(&out, "  %s\n", r.Sentence())
			}
		}
		return out.String()
	})
}

func observe(o *Observation, now int, line string) {
	var from, to, number int
	var errors int64
	var verb, name, nodes, verdict string
	_, _ = fmt.Sscanf(line, "%d-%d %s %s %d %d", &from, &to, &verb, &name, &number, &errors)
	switch {
	case now < from || now > to:
	case verb == "hurt":
		o.Harms = append(o.Harms, harm(o.Now, "g1", name, time.Duration(number)*time.Millisecond, errors))
	case verb == "decide":
		_, _ = fmt.Sscanf(line, "%d-%d %s %s %s %d %s", &from, &to, &verb, &name, &nodes, &number, &verdict)
		o.Decisions = append(o.Decisions, Decision{At: o.Now, Action: name, Verdict: Kind(verdict), Nodes: strings.Split(nodes, ","), Units: number})
	default:
		o.Faults = append(o.Faults, Fault{Condition: Condition{Kind: Kind(verb), Nodes: strings.Split(name, ","), Units: number, Since: second(from)}})
	}
}

func TestASecondFloodIsNotBlamedOnTheFirstOnesClient(t *testing.T) {
	var b Book
	for i, client := range []string{"farm1", "farm2"} {
		now, busy := second(30*i), Busy{wire.Use{Volume: "renders", Client: client}, int64(200-i) << 20}
		b.Step(Observation{Now: now, Harms: []Harm{harm(now, "g1", "view1", time.Second, 0)}, Busiest: []Busy{busy}})
	}
	summary := b.Incidents[len(b.Incidents)-1].Summary()
	if !strings.Contains(summary, "farm2") {
		t.Error("while farm2 floods, the summary is: " + summary)
	}
}

func TestErrorsWhileTheManagersWereStoppedAreOfThatStop(t *testing.T) {
	var b Book
	stop := Fault{Condition: Condition{Kind: NoLeader, Restarted: true, Since: second(300)}, Over: true, Until: second(301)}
	b.Step(Observation{Now: second(301), Faults: []Fault{stop}})
	b.Step(Observation{Now: second(305)})
	b.Step(Observation{Now: second(306), Harms: []Harm{harm(second(100), "g1", "edit1", 15*time.Second, 2)}})
	if in := b.Incidents[0]; len(b.Incidents) != 1 || !in.Harmful() || in.Errors != 2 {
		t.Errorf("the first of %d incidents is: %s", len(b.Incidents), in.Summary())
	}
	b.Step(Observation{Now: second(400), Harms: []Harm{harm(second(400), "g1", "edit1", time.Second, 1)}})
	if len(b.Incidents) != 2 {
		t.Error("a later error was put down to the stop")
	}
}

// randomStep returns the errors that it has told of.
func randomStep(b *Book, random *rand.Rand, now Time) (errors int64) {
	o := Observation{Now: now}
	for range random.IntN(3) {
		c := Condition{Kind: ranked[random.IntN(len(ranked)-1)], Nodes: []string{fmt.Sprint("s", random.IntN(40))}, Units: random.IntN(3), Since: now}
		o.Faults = append(o.Faults, Fault{Condition: c})
	}
	for range random.IntN(3) {
		h := harm(now.Add(-time.Duration(random.IntN(90))*time.Second), "g1", fmt.Sprint("c", random.IntN(200)),
			time.Duration(random.IntN(2000))*time.Millisecond, random.Int64N(2))
		o.Harms, errors = append(o.Harms, h), errors+h.Errors
	}
	b.Step(o)
	return errors
}

func TestEveryErrorCountsOnceAndACopyStaysEqual(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var b, copied Book
	var told int64
	counted := map[uint64]int64{}
	for now := 0; b.LastID < kept+100; now += random.IntN(60) - 5 { // a new leader's clock may be behind
		told += randomStep(&b, random, second(now))
		var changes Book
		if err := wire.Unmarshal(wire.Marshal(b.After(copied.Revision)), &changes); err != nil {
			t.Fatal(err)
		}
		copied.Apply(changes)
		for _, in := range changes.Incidents {
			counted[in.ID] = in.Errors
			if in.Last < in.Start || in.OneCopy > in.Last.Sub(in.Start) || in.Errors > 0 && !in.Harmful() || in.Summary() == "" {
				t.Fatalf("%+v", in)
			}
		}
	}
	for _, errors := range counted {
		told -= errors
	}
	if told != 0 || len(b.Incidents) != kept {
		t.Errorf("%d errors are missing, and %d incidents are kept", told, len(b.Incidents))
	}
	if !bytes.Equal(wire.Marshal(b), wire.Marshal(copied)) {
		t.Error("the copy differs")
	}
}

// everything has 400 servers down, and 75 clients failing at each of 120 gateways.
func everything(now Time) Observation {
	o := Observation{Now: now}
	for s := range 400 {
		for _, kind := range []Kind{Down, Behind} {
			o.Faults = append(o.Faults, Fault{Condition: Condition{Kind: kind, Nodes: []string{fmt.Sprint("s", s)}, Since: now}})
		}
	}
	for g := range 120 {
		h := Harm{Gateway: fmt.Sprint("g", g), At: now, Harm: wire.Harm{Clients: 75, Errors: 75, Serious: true}}
		for c := range 16 {
			h.Hurt = append(h.Hurt, wire.Hurt{Use: wire.Use{Volume: fmt.Sprint("v", g*75+c), Client: fmt.Sprint("edit", g*75+c)}, Errors: 1})
		}
		o.Harms = append(o.Harms, h)
	}
	return o
}

func TestTheLossOfEverythingIsOneSmallIncident(t *testing.T) {
	var b Book
	for now := range 3 {
		b.Step(everything(second(now)))
	}
	in, size := b.Incidents[0], len(wire.Marshal(b))
	t.Logf("%d bytes: %s", size, in.Summary())
	if len(b.Incidents) != 1 || in.Clients != 9000 || in.Errors != 27_000 || size > 8<<10 {
		t.Errorf("%d incidents in %d bytes, with %d clients and %d errors", len(b.Incidents), size, in.Clients, in.Errors)
	}
	if !in.Matches("S399 down", nil) || in.Matches("s399 s400", nil) {
		t.Error("the search is wrong")
	}
}

func BenchmarkStepWithEverythingLost(b *testing.B) {
	var book Book
	now, random := 0, rand.New(rand.NewPCG(1, 2))
	for ; book.LastID < kept; now += 100 {
		randomStep(&book, random, second(now))
	}
	o := everything(second(now))
	for b.Loop() {
		book.Step(o)
	}
	b.ReportMetric(float64(len(wire.Deflate(book))), "file-bytes")
}
