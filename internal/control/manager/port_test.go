package manager

import (
	"context"
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

// The leader's connections to s1 get no answer, as if they waited in a queue. The other nodes' word is made up.
func TestAFullPortIsSlowOnlyIfOthersCarryTenTimesAsMuch(t *testing.T) {
	const mib = 1 << 20
	for name, c := range map[string]struct {
		through, others int64 // bytes a second: what g1 has from s1, and what the other servers can carry
		quick, silent   string
		known, slow     bool
	}{
		"throttled":                       {through: 10 * mib, others: 110 * mib, slow: true},
		"known to be slow":                {through: 10 * mib, others: 110 * mib, known: true},
		"the busiest of equals":           {through: 10 * mib, others: 90 * mib},
		"carries little among slow links": {through: mib / 2, others: 10 * mib},
		"carries much":                    {through: 110 * mib, others: 10_000 * mib},
		"deaf":                            {through: 10 << 10, others: 1000 * mib},
		"cut from some":                   {through: 10 * mib, others: 1000 * mib, quick: "g2"},
		"its busiest user does not say":   {through: 10 * mib, others: 1000 * mib, silent: "g3"},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(f *fleet) {
				for name, n := range f.nodes {
					link.Answer(n.link, wire.KindMeter, func(_ context.Context, _ cluster.Identity, q wire.Meter) (wire.Metered, wire.Code) {
						time.Sleep(q.For)
						a := wire.Metered{Took: q.For, Quick: name == c.quick}
						if name == "g1" {
							a.In = int64(float64(c.through) * q.For.Seconds())
						}
						return a, map[bool]wire.Code{true: wire.Busy}[name == c.silent]
					})
					link.Answer(n.link, wire.KindTrial, func(_ context.Context, _ cluster.Identity, q wire.Trial) (bool, wire.Code) {
						return float64(wire.TrialSteps*q.Size) <= float64(c.others)*q.Within.Seconds(), wire.OK
					})
				}
				if s1 := f.nodes["s1"]; c.known {
					s1.mu.Lock()
					s1.status.Slow = &wire.Slowness{Link: true}
					s1.mu.Unlock()
					time.Sleep(wire.ReportEvery * 3 / 2)
				}
				f.cut("s1", "m1", "m2", "m3")
				if found := f.leader().leader.Load().findSlowPort(f.id("s1")); (found != nil) != c.slow {
					t.Errorf("the finding is %+v", found)
				}
			})
		})
	}
}

// Nobody has had an answer from s1, and its machine accepts no connection. But its packets still arrive.
func TestAServerThatStillSendsIsDownOnlyIfItTakesNothing(t *testing.T) {
	for _, takes := range []bool{true, false} {
		simulate(t, func(f *fleet) {
			f.create("a", 48)
			time.Sleep(time.Second)
			asker, asked := f.partnerOf("s1"), 0
			link.Answer(f.nodes["g1"].link, wire.KindRecall, func(context.Context, cluster.Identity, wire.Recall) (wire.Recalled, wire.Code) {
				asked++ // the first recall has nothing to compare with
				return wire.Recalled{Heard: []wire.Heard{{Answer: time.Second, Packet: time.Millisecond, Acknowledges: takes && asked > 1}}}, wire.OK
			})
			for name := range f.stops {
				if name != "s1" {
					f.cut("s1", name)
				}
			}
			time.Sleep(100 * time.Millisecond)
			if _, granted := f.degrade(asker, "s1", wire.Unreachable, time.Second); (granted == 0) != takes {
				t.Errorf("it takes bytes: %v, and %d units were granted", takes, granted)
			}
		})
	}
}

// s1 is paused, and most links to it are cut. Its kernel takes g1's bytes, and accepts a few nodes' dials.
func TestAPausedServerThatFewCanDialIsGivenUp(t *testing.T) {
	for name, linked := range map[string][]string{"a gateway": {"g1"}, "the managers too": {"g1", "m1", "m2", "m3"}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(f *fleet) {
				f.create("a", 48)
				time.Sleep(time.Second)
				asker, paused := f.partnerOf("s1"), time.Now()
				recall := func(context.Context, cluster.Identity, wire.Recall) (wire.Recalled, wire.Code) {
					heard := wire.Heard{Answer: time.Since(paused), Packet: time.Millisecond, Acknowledges: true}
					return wire.Recalled{Heard: []wire.Heard{heard}}, wire.OK
				}
				link.Answer(f.nodes["g1"].link, wire.KindRecall, recall)
				for name := range f.stops {
					if name != "s1" && !slices.Contains(linked, name) {
						f.cut("s1", name)
					}
				}
				f.net.Host("s1").Pause()
				defer f.net.Host("s1").Resume()
				time.Sleep(100 * time.Millisecond)
				granted := 0
				for granted == 0 && time.Since(paused) < 2*queueSilence { // a request ends sooner, and is made again
					_, granted = f.degrade(asker, "s1", wire.Unreachable, time.Second)
				}
				if granted == 0 {
					t.Error("no unit was granted")
				}
				if f.leader().leader.Load().behindQueue(f.id("s1")) {
					t.Error("it is taken to be behind a queue")
				}
			})
		})
	}
}
