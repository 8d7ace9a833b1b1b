package manager

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/transport/link"
)

func TestThePingRace(t *testing.T) {
	const ms, never = time.Millisecond, time.Hour
	// Server 1 asks to drop server 2 from two units. Server 3 stays in the first, and server 4 in the second.
	for _, c := range []struct {
		name      string
		trips     [4]time.Duration
		lags      bool
		deputised bool
		ended     bool
		patient   bool
		decidedAt time.Duration
		silentFor time.Duration
		won       []cluster.UnitID
		took      time.Duration
	}{
		{name: "a paused partner", trips: [4]time.Duration{ms, never, ms, ms}, won: []cluster.UnitID{1, 2}, took: 3 * ms},
		{name: "one that was silent before", trips: [4]time.Duration{ms, never, ms, ms}, silentFor: 9 * ms, won: []cluster.UnitID{1, 2}, took: ms},
		{name: "one that has woken", trips: [4]time.Duration{ms, 2 * ms, ms, ms}, took: 2 * ms},
		{name: "a busy cluster", trips: [4]time.Duration{5 * ms, 14 * ms, 6 * ms, 5 * ms}, took: 14 * ms},
		{name: "an overload", trips: [4]time.Duration{12 * ms, never, 9 * ms, 9 * ms}, took: promptPing},
		{name: "a deaf asker", trips: [4]time.Duration{never, never, ms, ms}, took: promptPing},
		{name: "a second paused server", trips: [4]time.Duration{ms, never, never, ms}, won: []cluster.UnitID{2}, took: 3 * ms},
		{name: "nobody stays", trips: [4]time.Duration{ms, never, never, never}, took: promptPing},
		{name: "nobody stays, but a deputy could", trips: [4]time.Duration{ms, never, never, never}, deputised: true,
			won: []cluster.UnitID{1}, took: promptPing},
		{name: "the same in a busy cluster", trips: [4]time.Duration{4 * ms, never, never, never}, deputised: true, took: promptPing},
		{name: "a busy leader", trips: [4]time.Duration{12 * ms, never, 15 * ms, 9 * ms}, patient: true, won: []cluster.UnitID{1, 2}, took: 36 * ms},
		{name: "a busy leader, and a partner that is as busy", trips: [4]time.Duration{12 * ms, 30 * ms, 15 * ms, 9 * ms}, patient: true, took: 30 * ms},
		{name: "a busy leader, and nobody stays", trips: [4]time.Duration{12 * ms, never, never, never}, patient: true, took: 36 * ms},
		{name: "a late asker, and another's race is won", trips: [4]time.Duration{never, never, ms, ms}, patient: true, decidedAt: 50 * ms,
			won: []cluster.UnitID{1, 2}, took: 50 * ms},
		{name: "a busy leader, and a killed partner", trips: [4]time.Duration{12 * ms, never, 15 * ms, 9 * ms}, patient: true, ended: true,
			won: []cluster.UnitID{1, 2}, took: 15 * ms},
		{name: "a partner that lags", trips: [4]time.Duration{ms, ms / 2, ms, ms}, lags: true, won: []cluster.UnitID{1, 2}, took: ms},
	} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				race := pingRace{asker: 1, silent: 2, staying: map[cluster.UnitID][]cluster.NodeID{1: {3}, 2: {4}}}
				if c.lags {
					race.silent = 0
				}
				if c.deputised {
					race.deputised = map[cluster.UnitID]bool{1: true}
				}
				if race.patient = c.patient; c.decidedAt > 0 {
					silence := newSilence(nil)
					race.decided = silence.decided
					time.AfterFunc(c.decidedAt, silence.decide)
				}
				race.hasEnded = func() bool { return c.ended }
				race.silentFor = func() time.Duration { return c.silentFor }
				race.ping = func(id cluster.NodeID) bool { time.Sleep(c.trips[id-1]); return true }
				began := time.Now()
				won := slices.Sorted(maps.Keys(race.run(t.Context()).won))
				if took := time.Since(began); !slices.Equal(won, c.won) || took != c.took {
					t.Errorf("units %v may drop it, after %v, and not %v after %v", won, took, c.won, c.took)
				}
				time.Sleep(never)
			})
		})
	}
}

// A fleet of 400 servers has 40 hiccups a second, and each catches 100 busy units.
func TestHiccupsCostTheLogNoMoreThanItsBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds, every, units = 30, 25 * time.Millisecond, 100
		budget, dropped := newQuickDropBudget(), 0
		for began := time.Now(); time.Since(began) < seconds*time.Second; time.Sleep(every) {
			if affords(budget, units) {
				dropped += units
			}
		}
		if most := quickDropBurst + seconds*quickDropRate; dropped > most || dropped < most-2*units {
			t.Errorf("%d copies were dropped, and not about %d", dropped, most)
		}

		if affords(budget, 2*quickDropBurst) {
			t.Error("the budget is spent, and yet affords a rack")
		}
		time.Sleep(quickDropBurst * time.Second / quickDropRate)
		if !affords(budget, 2*quickDropBurst) {
			t.Error("after a calm, the budget does not afford a lost rack")
		}
	})
}

func TestBeyondTheBudgetClientsSitOutAHiccup(t *testing.T) {
	const ms, silentBefore = time.Millisecond, 10 * time.Millisecond
	simulate(t, func(f *fleet) {
		f.create("v", 24)
		l, partner := f.leader().leader.Load(), f.partnerOf("s1")
		f.nodes["s1"].link.Handle(wire.KindEcho, func(call *link.Request) { call.Reply(wire.OK, nil, buf.Buf{}) })
		change := placement.Change{From: f.id("s1"), Change: wire.Change{Kind: wire.Degrade, Cause: wire.MissedPing, Partner: f.id(partner)}}
		l.View(func(s *placement.State) {
			for u := range s.EachHeld(change.From) {
				if u.Current(change.Partner) {
					change.Claims = append(change.Claims, wire.Claim{Unit: u.ID, Epoch: u.Epoch, Deputy: f.id("s5")})
				}
			}
		})
		if partner == "s5" {
			for i := range change.Claims {
				change.Claims[i].Deputy = f.id("s6")
			}
		}
		askDuring := func(pause time.Duration) (isGranted bool, took time.Duration) {
			f.net.Host(partner).Pause()
			time.AfterFunc(pause, f.net.Host(partner).Resume)
			defer time.Sleep(time.Minute) // the budget fills, and the pause is forgotten
			began := time.Now()
			granted := l.quickDrops(l.ctx, change, wire.Silence{For: silentBefore})
			return len(granted.Claims) > 0, time.Since(began)
		}
		spend := func() {
			l.quickBudget.ReserveN(time.Now(), quickDropBurst)
			l.quickBudget.ReserveN(time.Now(), quickDropRate)
		}

		spend()
		if isGranted, _ := askDuring(60 * ms); isGranted {
			t.Error("with no budget left, a hiccup costs a copy")
		}
		spend()
		if isGranted, took := askDuring(time.Second); !isGranted || silentBefore+took != wire.Hiccup {
			t.Errorf("with no budget left, a real pause is waited for for %v, and its drop granted: %v", took, isGranted)
		}
		if isGranted, took := askDuring(time.Second); !isGranted || took > 3*ms {
			t.Errorf("after a calm, a pause is waited for for %v, and its drop granted: %v", took, isGranted)
		}
	})
}
