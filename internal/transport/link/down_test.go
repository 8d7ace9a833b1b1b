package link_test

import (
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

func TestProbesOfAPausedPeerThatIsDownStartNoSearch(t *testing.T) {
	simulate(t, 2, 4, func(t *testing.T, f *fleet) {
		f.linkUp()
		p := f.peer("g1", "s1")
		f.Host("s1").Pause()
		defer f.Host("s1").Resume()
		p.SetDown(true)
		before := f.nodes["g1"].Stats().Searches
		p.Probe()
		time.Sleep(400 * ms)
		if searched := f.nodes["g1"].Stats().Searches - before; searched > 0 {
			t.Errorf("%d searches, though nobody waits", searched)
		}
	})
}

func TestADeadPeerThatIsDownIsSoughtOnlyForACall(t *testing.T) {
	simulate(t, 2, 4, func(t *testing.T, f *fleet) {
		f.linkUp()
		f.cut("g1", "s1")
		p := f.peer("g1", "s1")
		f.nodes["g1"].HeardLeader()
		p.SetDown(true)
		before := f.nodes["g1"].Stats().Searches
		p.Probe()
		time.Sleep(400 * ms)
		if searched := f.nodes["g1"].Stats().Searches - before; searched > 0 {
			t.Errorf("%d searches, though nobody waits", searched)
		}
		drive(t, p, time.Second, 512).finish(100 * ms)
	})
}

func TestAFleetsIdleLinksAreRedialledInTurnUnlessACallWaits(t *testing.T) {
	simulate(t, 2, 400, func(t *testing.T, f *fleet) {
		g := f.nodes["g1"]
		g.Monitor(f.servers)
		time.Sleep(15 * time.Second)
		rack, before := f.servers[:20], g.Stats().Handshakes
		for _, s := range rack {
			f.Reset("g1", s)
		}
		time.Sleep(10 * ms)
		if made := g.Stats().Handshakes - before; made > 3 {
			t.Errorf("%d of %d links were made again at once", made, len(rack))
		}
		began := time.Now()
		f.mustCall(f.peer("g1", rack[0]), wire.KindIO)
		if took := time.Since(began); took > 10*ms {
			t.Errorf("a call waited %v for its link", took)
		}
		time.Sleep(3 * time.Second)
		for _, s := range rack {
			f.wantCell("g1", s, cluster.Up)
		}
	})
}

func TestAFleetsLinkToAPeerThatWasDownIsNotOnTrial(t *testing.T) {
	simulate(t, 2, 60, func(t *testing.T, f *fleet) {
		f.linkUp()
		g, p := f.nodes["g1"], f.peer("g1", "s1")
		for _, a := range f.addresses {
			f.cut(a.Name, "s1")
		}
		p.SetDown(true)
		time.Sleep(3 * time.Second)
		f.wantCell("g1", "s1", cluster.Cut)
		f.HealAll()
		p.SetDown(false)
		for p.Cell() != cluster.Up {
			time.Sleep(10 * ms)
		}
		before := g.Stats().Searches
		drive(t, p, 100*ms, 512).finish(10 * ms)
		if searched := g.Stats().Searches - before; searched > 0 {
			t.Errorf("%d searches, though the link works", searched)
		}
	})
}
