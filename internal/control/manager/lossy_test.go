package manager

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/transport/link"
)

// findLossy has the leader note two lost dials to a server, and has that server alone fail its witnesses' tests.
func (f *fleet) findLossy(server string) {
	l, id := f.leader().leader.Load(), f.id(server)
	for range 2 {
		time.Sleep(time.Millisecond)
		l.queues.noteLostDial(id, l.now(), l.now())
	}
	witness := func(_ context.Context, _ cluster.Identity, q wire.Probe) (wire.Probed, wire.Code) {
		passes := q.Node != id || !q.Loaded
		return wire.Probed{Reached: passes, Brisk: passes}, wire.OK
	}
	for _, n := range f.nodes {
		link.Answer(n.link, wire.KindProbe, witness)
	}
}

func TestALossyPortFailsItsTestThoughNoDialIsQuick(t *testing.T) {
	simulate(t, func(f *fleet) {
		l := f.leader().leader.Load()
		f.findLossy("s1")
		f.cut("s1", "m1", "m2", "m3")
		ctx, cancel := context.WithTimeout(l.ctx, 2*carryWait)
		defer cancel()
		if got := l.testPort(ctx, f.id("s1"), f.id("s2")); got != carriedNothing {
			t.Errorf("the outcome is %d", got)
		}
	})
}

func TestALossyServerGetsNoOnlyCopyBeforeItIsTested(t *testing.T) {
	simulate(t, func(f *fleet) {
		f.create("a", 48)
		time.Sleep(time.Second)
		f.findLossy("s1")
		if _, granted := f.degrade("s1", f.partnerOf("s1"), wire.Stalled, time.Second); granted > 0 {
			t.Errorf("%d units were granted", granted)
		}
	})
}

func TestAllPartnersHearOfALossyServerThatOneHasOutperformed(t *testing.T) {
	simulate(t, func(f *fleet) {
		f.create("a", 48)
		time.Sleep(time.Second)
		var mu sync.Mutex
		var partners, told []cluster.NodeID
		for name, n := range f.nodes {
			id := f.id(name)
			take := func(context.Context, cluster.Identity, wire.SlowWord) (struct{}, wire.Code) {
				mu.Lock()
				defer mu.Unlock()
				told = append(told, id)
				return struct{}{}, wire.OK
			}
			link.Answer(n.link, wire.KindSlow, take)
		}
		s1, asker := f.id("s1"), f.partnerOf("s1")
		f.leader().View(func(s *placement.State) { partners = slices.Clone(s.Partners(s1)) })
		f.findLossy("s1")
		f.leader().leader.Load().doubt(f.id(asker), s1)
		time.Sleep(2 * carryWait)
		if _, granted := f.degrade(asker, "s1", wire.Unreachable, time.Second); granted == 0 {
			t.Error("no unit was granted")
		}
		time.Sleep(carryWait)
		mu.Lock()
		defer mu.Unlock()
		if slices.Sort(told); len(partners) < 2 || !slices.Equal(told, partners) {
			t.Errorf("of its partners %v, %v were told", partners, told)
		}
	})
}
