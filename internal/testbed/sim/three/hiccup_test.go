package three

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// keepOut has a server's copy dropped for a hiccup, and filled again. It then gets
// the writes, but its disk is a little too slow for it to count, until that is mended.
func keepOut(s *sim.Story, server string) (mend func()) {
	s.PauseFor(server, 100*time.Millisecond)
	s.Disk(server).SetLatency(70 * time.Millisecond)
	time.Sleep(500 * time.Millisecond)
	return func() { s.Disk(server).SetLatency(time.Millisecond) }
}

// The copy that was dropped by mistake counts again before the other two are lost.
func TestTwoFaultsJustAfterOneHiccupGiveNoError(t *testing.T) {
	sim.TellOfThree(t, sim.Shapes[0], sim.OneUnit, func(s *sim.Story) {
		w, copies := startWriters(s), s.Unit().Copies
		s.PauseFor(copies[2], 100*time.Millisecond)
		time.Sleep(300 * time.Millisecond)
		if s.Decided("drop-copy") == 0 {
			s.Fatal("the hiccup cost no copy")
		}
		for _, server := range copies[:2] {
			s.Must(s.Kill(server))
		}
		time.Sleep(time.Second)
		for _, server := range copies[:2] {
			s.Must(s.Start(server))
		}
		w.end(300 * time.Millisecond)
		s.Whole()
		w.expectAcked()
	})
}

// A sound copy is dropped for a hiccup, and kept out. Then another server fails, which is the only real fault.
func TestAFaultAfterHiccupsPutsNoWriteOnOneCopy(t *testing.T) { faultAfter(t, keepOut, true) }

func TestAFaultAfterOneHiccupPutsNoWriteOnOneCopy(t *testing.T) {
	faultAfter(t, func(s *sim.Story, server string) func() {
		s.PauseFor(server, 100*time.Millisecond)
		return func() {}
	}, false)
}

func faultAfter(t *testing.T, hiccup func(s *sim.Story, server string) (mend func()), keptOut bool) {
	t.Parallel()
	for _, name := range []string{"killed", "isolated"} {
		for place, role := range roles[:2] {
			t.Run(fmt.Sprint(role, " ", name), func(t *testing.T) {
				sim.TellOfThree(t, sim.Shapes[0], sim.OneUnit, func(s *sim.Story) {
					s.CopyRate("16MiB")
					w, copies := startWriters(s), s.Unit().Copies
					mend := hiccup(s, copies[2])
					time.Sleep(200 * time.Millisecond)
					for chunk := range int64(8) {
						s.Must(w.c.Write(sim.ChunkOf(chunk), (1+chunk)*sim.MiB))
					}
					time.Sleep(100 * time.Millisecond)
					if keptOut {
						expectCounts(s, 0, 1)
					}

					end := faults[name](s, copies[place])
					mend()
					time.Sleep(time.Second)
					w.end(150 * time.Millisecond)
					if alone := s.Counted(copies[1-place], "degraded_writes"); alone > 0 {
						s.Errorf("%d writes were acknowledged on one copy", alone)
					}
					end()
					s.Whole()
					w.expectAcked()
				})
			})
		}
	}
}

// The copy that trails has probably got every write, but nothing shows that. So the unit waits for the others.
func TestTwoFaultsAfterAHiccupWaitAndLoseNothing(t *testing.T) {
	sim.TellOfThree(t, sim.Shapes[0], sim.OneUnit, func(s *sim.Story) {
		w, copies := startWriters(s), s.Unit().Copies
		mend := keepOut(s, copies[2])
		time.Sleep(300 * time.Millisecond)
		expectCounts(s, 0, 1)
		for _, server := range copies[:2] {
			s.Must(s.Kill(server))
		}
		mend()
		time.Sleep(5 * time.Second)
		if u := s.Unit(); !u.Unavailable {
			s.Errorf("with only a stale copy running, the unit is %+v", u)
		}
		for _, server := range copies[:2] {
			s.Must(s.Start(server))
		}
		w.end(7 * time.Second)
		s.Whole()
		w.expectAcked()
	})
}

// A server that has restarted was dead, however briefly. That earns the next one no patience.
func TestAQuickRestartSlowsNoLaterFailover(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		w := startWriters(s)
		back := faults["unpowered"](s, s.B)
		time.Sleep(100 * time.Millisecond)
		back()
		s.Await("its return", func() bool { return s.Decided("rejoin") > 0 })
		time.Sleep(time.Second)
		w.takeLongest()

		faults["unpowered"](s, s.A)
		time.Sleep(time.Second)
		w.end(150 * time.Millisecond)
	})
}
