package link_test

import (
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/testbed/simnet"
)

// congest delays all that is sent for a while by as much again, as a large request does on a slow port.
func (f *fleet) congest(d time.Duration, meanwhile func()) {
	jammed := simnet.DefaultConditions()
	jammed.Latency = d / 2
	f.SetConditions(jammed)
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(10 * ms) {
		meanwhile()
	}
	f.SetConditions(simnet.DefaultConditions())
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(10 * ms) {
		meanwhile()
	}
}

func TestAQueueThatComesAndGoesIsNoCut(t *testing.T) {
	simulate(t, 3, 6, func(t *testing.T, f *fleet) {
		f.monitorAll()
		tr := drive(t, f.peer("g1", "s1"), 5*ms, 512)
		time.Sleep(3 * time.Second)
		f.congest(600*ms, func() {}) // nothing tells the first from a cut
		for _, d := range []time.Duration{2 * time.Second, 500 * ms, 3 * time.Second} {
			f.congest(d, func() {
				f.wantCell("g1", "s1", cluster.Up)
				f.wantCell("s2", "g2", cluster.Up)
				if !f.peer("g1", "s1").BehindQueue() {
					t.Fatal("its requests would fail at their deadline")
				}
			})
		}
		tr.finish(3100 * ms)
	})
}

func TestCutsAreFoundOnLinksThatHadAQueue(t *testing.T) {
	simulate(t, 3, 6, func(t *testing.T, f *fleet) {
		f.monitorAll()
		time.Sleep(3 * time.Second)
		f.congest(600*ms, func() {})
		tr := drive(t, f.peer("g1", "s1"), ms, 512)
		time.Sleep(100 * ms)
		f.cut("g1", "s1")
		f.cut("g2", "s2")
		time.Sleep(500 * ms)
		f.wantCell("g1", "s1", cluster.Cut) // a detour has overtaken it
		tr.finish(50 * ms)
		time.Sleep(6 * time.Second)
		f.wantCell("s2", "g2", cluster.Cut)

		time.Sleep(15 * time.Second)
		f.cut("g3", "s3")
		time.Sleep(700 * ms)
		f.wantCell("s3", "g3", cluster.Cut) // the queue is forgotten
	})
}

func TestAPeerThatPausesIsNotBehindAQueue(t *testing.T) {
	for _, gap := range []time.Duration{0, 20 * ms, 150 * ms} {
		simulate(t, 3, 6, func(t *testing.T, f *fleet) {
			p := f.peer("g1", "s1")
			tr := drive(t, p, ms, 512)
			time.Sleep(time.Second)
			f.Host("s1").Pause()
			time.Sleep(gap)
			f.Host("s1").Resume()
			time.Sleep(50 * ms)
			f.Host("s1").Pause()
			for range 10 {
				time.Sleep(100 * ms)
				if p.BehindQueue() {
					t.Errorf("after a gap of %v, its silence is excused", gap)
				}
			}
			f.Host("s1").Resume()
			time.Sleep(time.Second)
			tr.finish(1100 * ms)
		})
	}
}

// A server that hears nothing still sends, and what it sends comes far apart.
func TestADeafPeerIsNotBehindAQueue(t *testing.T) {
	simulate(t, 3, 6, func(t *testing.T, f *fleet) {
		f.nodes["s1"].Monitor(f.gateways)
		p := f.peer("g1", "s1")
		drive(t, p, 5*ms, 512)
		time.Sleep(3 * time.Second)
		for _, a := range f.addresses {
			f.Cut(a.Name, "s1")
		}
		for range 100 {
			if time.Sleep(10 * ms); p.BehindQueue() {
				t.Fatal("its silence is excused")
			}
		}
	})
}

// Each burst silences the gateway's links for a moment, and is too short to put deadlines off.
func TestBurstsAtANarrowPortHaveNoOtherLinksTested(t *testing.T) {
	simulate(t, 2, 3, func(t *testing.T, f *fleet) {
		f.monitorAll()
		f.Choke("g1", 1<<20)
		steady := drive(t, f.peer("g1", "s2"), 20*ms, 512)
		time.Sleep(3 * time.Second)
		before := f.Sent("s2", "s3")
		bursts := drive(t, f.peer("g1", "s1"), 700*ms, 200<<10)
		time.Sleep(15 * time.Second)
		if sent := f.Sent("s2", "s3") - before; sent > 512<<10 {
			t.Errorf("an idle link between two other nodes carried %d KiB", sent>>10)
		}
		bursts.finish(time.Second)
		steady.finish(time.Second)
	})
}
