package manager

import (
	"context"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/testbed/simnet"
	"causeway/internal/transport/link"
)

func TestOnlyAServerWithTimeToSpareOutperformsItsPartner(t *testing.T) {
	for outcome, want := range map[carried]bool{carriedInTime: false, carriedBriskly: true} {
		var c portTests
		for range unfitAfter {
			c.of(1).note(outcome)
			c.of(2).note(carriedNothing)
		}
		if got := c.outperforms(1, 2); got != want {
			t.Errorf("after outcome %d, the partner is dropped: %v", outcome, got)
		}
	}
}

func TestAProcessThatHasEndedIsNotFoundLossy(t *testing.T) {
	simulate(t, func(f *fleet) {
		l, s1, s2 := f.leader().leader.Load(), f.id("s1"), f.id("s2")
		for _, n := range f.nodes {
			link.Answer(n.link, wire.KindWitness, func(context.Context, cluster.Identity, wire.Witness) (wire.Witnessed, wire.Code) {
				return wire.Witnessed{}, wire.OK
			})
		}
		test := func() carried {
			ctx, cancel := context.WithTimeout(l.ctx, 2*carryWait)
			defer cancel()
			return l.testPort(ctx, s1, s2)
		}
		if got := test(); got != carriedNothing {
			t.Errorf("a running server that carries nothing has outcome %d", got)
		}
		f.stops["s1"]()
		delete(f.stops, "s1")
		if got := test(); got != carriedUnknown {
			t.Errorf("a server that has ended has outcome %d", got)
		}
	})
}

// Over a lossy link most connections fail, so one that has got through must be enough.
func TestOneQuickConnectionShowsThatAPortIsNotFull(t *testing.T) {
	simulate(t, func(f *fleet) {
		l := f.leader().leader.Load()
		ctx, cancel := context.WithTimeout(l.ctx, carryWait)
		defer cancel()
		f.net.SetConditions(simnet.Conditions{Latency: time.Millisecond}) // no jitter, so that every connection takes as long
		began := time.Now()
		l.peer(f.id("s1")).Listens(ctx)
		time.AfterFunc(time.Since(began)*9/8, func() { f.cut("s1", "m1", "m2", "m3") })
		if !l.hasQuickPort(ctx, f.id("s1")) {
			t.Error("the port does not count as quick")
		}
	})
}
