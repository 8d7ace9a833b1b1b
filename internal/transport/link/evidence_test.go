package link_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/testbed/simnet"
)

func TestOnlyAPeerThatNoRouteReachesIsSuspect(t *testing.T) {
	simulate(t, 3, 6, func(t *testing.T, f *fleet) {
		f.monitorAll()
		var suspicions atomic.Int32
		f.nodes["g1"].OnSuspect(func(string) { suspicions.Add(1) })
		p := f.peer("g1", "s1")
		drive(t, p, ms, 512)
		time.Sleep(2 * time.Second)
		if e := p.Evidence(); e.Suspect() || e.Excuse > 3*ms || f.nodes["g1"].Answered("s1") > 15*ms || suspicions.Load() != 0 {
			t.Fatalf("in health: %+v, answered %v ago", e, f.nodes["g1"].Answered("s1"))
		}
		f.cut("g1", "s1")
		time.Sleep(time.Second)
		if e := p.Evidence(); e.Suspect() {
			t.Fatalf("on a detour: %+v", e)
		}
		suspicions.Store(0)
		f.Host("s1").Crash()
		time.Sleep(45 * ms)
		if e := p.Evidence(); !e.Suspect() {
			t.Fatalf("after a crash: %+v", e)
		}
		time.Sleep(time.Second)
		if e, ago := p.Evidence(), f.nodes["g1"].Answered("s1"); e.Unanswered < 900*ms || ago < time.Second || suspicions.Load() != 1 {
			t.Fatalf("a second later: %+v, answered %v ago, suspected %d times", e, ago, suspicions.Load())
		}
		if f.nodes["g1"].Answered("nobody") < time.Hour {
			t.Error("an unknown node has answered")
		}
	})
}

func TestRepeatedDelaysExcuseASilenceAndOneDoesNot(t *testing.T) {
	for pauses, want := range map[int]bool{1: false, 2: true} {
		simulate(t, 1, 1, func(t *testing.T, f *fleet) {
			p := f.peer("g1", "s1")
			drive(t, p, ms, 512)
			time.Sleep(time.Second)
			for range pauses {
				f.Host("s1").Pause()
				time.Sleep(80 * ms)
				f.Host("s1").Resume()
				time.Sleep(50 * ms)
			}
			f.Host("s1").Pause()
			time.Sleep(100 * ms)
			if e := p.Evidence(); e.Suspect() == want {
				t.Errorf("after %d pauses: %+v", pauses, e)
			}
		})
	}
}

func TestNoDelayKeepsAMuteKernelFromBeingOverdue(t *testing.T) {
	for _, crashes := range []bool{false, true} {
		simulate(t, 1, 1, func(t *testing.T, f *fleet) {
			var told atomic.Bool
			p := f.peer("g1", "s1")
			drive(t, p, ms, 512)
			time.Sleep(time.Second)
			for range 2 {
				f.Host("s1").Pause()
				time.Sleep(150 * ms)
				f.Host("s1").Resume()
				time.Sleep(50 * ms)
			}
			f.nodes["g1"].OnOverdue(func(string) { told.Store(true) })
			if f.Host("s1").Pause(); crashes {
				f.Host("s1").Crash()
			}
			time.Sleep(120 * ms)
			if e := p.Evidence(); e.Overdue() != crashes || told.Load() != crashes || e.Suspect() {
				t.Errorf("crashed: %v; told: %v; %+v", crashes, told.Load(), e)
			}
		})
	}
}

func TestALongRoundTripExcusesASilence(t *testing.T) {
	simulate(t, 1, 1, func(t *testing.T, f *fleet) {
		f.SetConditions(simnet.Conditions{Latency: 6 * ms, Buffer: 1 << 20})
		p := f.peer("g1", "s1")
		p.Reach(t.Context())
		time.Sleep(time.Minute)
		p.Probe()
		if e := p.Evidence(); e.Excuse < 36*ms {
			t.Errorf("a round trip takes 12 ms: %+v", e)
		}
	})
}

func TestAPausedPeerListensAndADeadOneDoesNot(t *testing.T) {
	simulate(t, 1, 3, func(t *testing.T, f *fleet) {
		f.Host("s1").Pause()
		f.Host("s2").Kill()
		f.Host("s3").Crash()
		for name, want := range map[string][2]bool{"s1": {true, true}, "s2": {false, true}, "s3": {false, false}} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			if got := [2]bool{f.peer("g1", name).Listens(ctx), ctx.Err() == nil}; got != want {
				t.Errorf("%s: listens, and answers at once: %v, want %v", name, got, want)
			}
			if refuses := f.peer("g1", name).Refuses(ctx); refuses != (name == "s2") {
				t.Errorf("%s refuses: %v", name, refuses)
			}
			cancel()
		}
	})
}

// s1 asks nothing of g1, so only g1's own large calls can show that it lives. Small ones show nothing.
func TestLargeCallsThroughAFullPortAreASignOfLife(t *testing.T) {
	for size, heard := range map[int]bool{512: false, 1 << 20: true} {
		simulate(t, 1, 1, func(t *testing.T, f *fleet) {
			p := f.peer("g1", "s1")
			p.Reach(t.Context())
			f.Throttle("g1", 2<<20)
			drive(t, p, 100*ms, size)
			time.Sleep(time.Second)
			if ago := f.nodes["s1"].Heard("g1").Answer; (ago < 50*ms) != heard {
				t.Errorf("with calls of %d bytes, g1 was last heard %v ago", size, ago)
			}
		})
	}
}

// The link is idle, so no brisk pong comes between the slow ones.
func TestOutagesSecondsApartExcuseNoSilence(t *testing.T) {
	simulate(t, 1, 1, func(t *testing.T, f *fleet) {
		p := f.peer("g1", "s1")
		p.Probe()
		for _, pause := range []time.Duration{60 * ms, 900 * ms} {
			time.Sleep(3 * time.Second)
			f.Host("s1").Pause()
			p.Probe()
			time.Sleep(pause)
			f.Host("s1").Resume()
		}
		time.Sleep(50 * ms)
		f.Host("s1").Crash()
		p.Probe()
		time.Sleep(80 * ms)
		if e := p.Evidence(); !e.Suspect() {
			t.Errorf("after a crash: %+v", e)
		}
	})
}
