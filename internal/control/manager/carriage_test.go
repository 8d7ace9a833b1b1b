package manager

import (
	"context"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

func TestOnlyAServerWithTimeToSpareOutcarriesItsPartner(t *testing.T) {
	for outcome, want := range map[carried]bool{carriedInTime: false, carriedBriskly: true} {
		var c carriage
		for range unfitAfter {
			c.of(1).note(outcome)
			c.of(2).note(carriedNothing)
		}
		if got := c.outcarries(1, 2); got != want {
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
			return l.testCarriage(ctx, s1, s2)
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
