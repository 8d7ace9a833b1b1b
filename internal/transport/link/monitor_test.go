package link_test

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster"
)

func TestIdleCutShowsAtBothEnds(t *testing.T) {
	simulate(t, 3, 6, func(t *testing.T, f *fleet) {
		f.monitorAll()
		time.Sleep(2 * time.Second)
		f.Cut("s2", "g3")
		time.Sleep(600 * ms)
		for _, g := range f.gateways {
			for _, s := range f.servers {
				want := cluster.Up
				if g == "g3" && s == "s2" {
					want = cluster.Cut
				}
				f.wantCell(g, s, want)
				f.wantCell(s, g, want)
			}
		}
		select {
		case <-f.nodes["g3"].Changed():
		default:
			t.Fatal("no change was signalled")
		}
		time.Sleep(5 * time.Second)
		f.HealAll()
		time.Sleep(time.Second)
		f.wantCell("g3", "s2", cluster.Up)
		f.wantCell("s2", "g3", cluster.Up)
	})
}

func TestProbedPeerIsSilentOnlyIfNobodyReachesIt(t *testing.T) {
	simulate(t, 3, 6, func(t *testing.T, f *fleet) {
		f.monitorAll()
		time.Sleep(2 * time.Second)
		for _, g := range f.gateways {
			f.cut(g, "s1")
		}
		p := f.peer("g1", "s1")
		for range 300 {
			p.Probe()
			time.Sleep(10 * ms)
			if s := p.Silent(); s > 50*ms {
				t.Fatalf("silent for %v, though other servers reach it", s)
			}
		}
		f.wantCell("g1", "s1", cluster.Cut)
		f.Host("s1").Crash()
		p.Probe()
		time.Sleep(220 * ms)
		if s := p.Silent(); s < 200*ms {
			t.Fatalf("silent for %v after a crash", s)
		}
	})
}

func TestOneOutageOrARestartLeavesNoMark(t *testing.T) {
	simulate(t, 2, 2, func(t *testing.T, f *fleet) {
		f.monitorAll()
		staysUp := func() {
			t.Helper()
			time.Sleep(time.Second)
			for range 100 {
				time.Sleep(10 * ms)
				f.wantCell("g1", "s1", cluster.Up)
				f.wantCell("s1", "g1", cluster.Up)
			}
		}
		staysUp()
		for range 3 {
			f.Host("s1").Kill()
			time.Sleep(time.Second)
			f.wantCell("g1", "s1", cluster.Cut)
			f.start("s1").Monitor(f.gateways)
			staysUp()
		}
		f.cut("g1", "s1")
		time.Sleep(3 * time.Second)
		f.HealAll()
		staysUp()
	})
}

func TestBadRowOfAFleetShowsWithinASecond(t *testing.T) {
	simulate(t, 1, 400, func(t *testing.T, f *fleet) {
		f.monitorAll()
		time.Sleep(15 * time.Second)
		row := func(want cluster.Cell) {
			t.Helper()
			for _, s := range f.servers {
				f.wantCell("g1", s, want)
			}
		}
		row(cluster.Up)
		for _, s := range f.servers {
			f.cut("g1", s)
		}
		time.Sleep(1200 * ms)
		row(cluster.Cut)

		f.HealAll()
		time.Sleep(15 * time.Second)
		row(cluster.Up)
	})
}

func TestSweepFindsWhatTheRotationWouldFindLate(t *testing.T) {
	simulate(t, 1, 400, func(t *testing.T, f *fleet) {
		f.nodes["g1"].Monitor(f.servers)
		time.Sleep(15 * time.Second)
		f.cut("g1", "s7")
		f.nodes["g1"].Sweep("s7")
		time.Sleep(400 * ms)
		f.wantCell("g1", "s7", cluster.Cut)
	})
}

func TestServerGoesRoundItsGatewaysWhateverItsPartners(t *testing.T) {
	simulate(t, 24, 160, func(t *testing.T, f *fleet) {
		for _, g := range f.gateways {
			f.nodes[g].Monitor([]string{"s1"})
		}
		f.nodes["s1"].Monitor(slices.Concat(f.gateways, f.servers))
		time.Sleep(15 * time.Second)
		for _, g := range f.gateways[:4] {
			f.cut("s1", g)
			time.Sleep(900 * ms)
			f.wantCell("s1", g, cluster.Cut)
			f.HealAll()
			time.Sleep(10 * time.Second)
		}
	})
}
