package three

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// cutPowerBelowManagers is Story.PowerCut for the servers and gateways alone.
func cutPowerBelowManagers(s *sim.Story, dead string, meanwhile func()) {
	names := slices.Concat(s.Named("s"), s.Named("g"))
	for _, name := range names {
		s.Must(s.Stop(name, true))
	}
	meanwhile()
	for _, name := range names {
		if name != dead {
			s.Must(s.Start(name))
		}
	}
	time.Sleep(15 * time.Second)
}

var powerCuts = map[string]func(s *sim.Story, dead string, meanwhile func()){
	"every node":           (*sim.Story).PowerCut,
	"all but the managers": cutPowerBelowManagers,
}

// expectServedByTwo requires that the unit serves already, and from more than one copy.
func expectServedByTwo(s *sim.Story, w *writers) {
	s.Helper()
	began := time.Now()
	w.expectAcked()
	if u := s.Record(); time.Since(began) > time.Second || u.CurrentCount() < 2 {
		s.Errorf("the reads took %v, and the record is %+v", time.Since(began), u)
	}
}

// The power fails with writes in flight, so the disks that return have unequal heads and no tails.
// Nobody in reach can tell this from the stories below: see journal/design/three-copies-after-a-power-cut.md.
func TestAPowerCutThatKillsAServerNeedsOneCommand(t *testing.T) {
	t.Parallel()
	for of, cut := range powerCuts {
		for place, role := range roles {
			for _, until := range []string{"returns", "is given up"} {
				t.Run(of+", "+role+" "+until, func(t *testing.T) {
					sim.TellOfThree(t, sim.Shapes[0], sim.OneUnit, func(s *sim.Story) {
						w, dead := startWriters(s), s.Unit().Copies[place]
						cut(s, dead, w.c.Close)
						w.all.Wait()
						s.ExpectOneWayOut(dead)
						if until == "returns" {
							s.Must(s.Start(dead))
						} else {
							s.DiskLost(dead)
						}
						time.Sleep(15 * time.Second)
						expectServedByTwo(s, w)
						awaitCopies(s, 3)
						s.Must(s.CompareCopies())
					})
				})
			}
		}
	}
}

// A secondary takes over only if it is trusted. No write comes between the power cut and the primary's death.
func TestAfterAPowerCutAnyCopyCanGoOnAlone(t *testing.T) {
	t.Parallel()
	for survivor, role := range roles {
		t.Run(role, func(t *testing.T) {
			sim.TellOfThree(t, sim.Shapes[0], sim.OneUnit, func(s *sim.Story) {
				s.WriteTo("v", map[int64]byte{0: '1'})
				s.PowerCut("", func() {})
				if waits := s.Status().Waits; len(waits) > 0 || s.Unit().Current != 3 {
					s.Fatalf("the waits are %+v, and the unit is %+v", waits, s.Unit())
				}
				for _, name := range slices.Delete(s.Unit().Copies, survivor, survivor+1) {
					s.Must(s.Stop(name, true))
				}
				s.ExpectIn("v", map[int64]byte{0: '1'})
			})
		})
	}
}

// forgetAnApproval has one copy take '2' alone, and then cuts the power. That copy's server stays away, and
// some nodes return on disks from before the other copies were dropped. It returns that server.
func forgetAnApproval(s *sim.Story, place int, forgetful []string) (away string) {
	s.WriteTo("v", map[int64]byte{0: '1'})
	copies, revert := s.Unit().Copies, copyDisks(s, forgetful...)
	for i, name := range copies {
		if i != place {
			s.Must(s.Stop(name, true))
		}
	}
	s.WriteTo("v", map[int64]byte{0: '2'})
	s.PowerCut(copies[place], revert)
	return copies[place]
}

// copyDisks returns a function that reverts the nodes' disks. They must have stopped by then.
func copyDisks(s *sim.Story, names ...string) (revert func()) {
	var restores []func() error
	for _, name := range names {
		restore, err := s.CopyDisk(name)
		s.Must(err)
		restores = append(restores, restore)
	}
	return func() {
		for _, restore := range restores {
			s.Must(restore())
		}
	}
}

// restoreWith starts a server that shows the managers what they have lost, and ends the restore that follows.
func restoreWith(s *sim.Story, away string) {
	s.Must(s.Start(away))
	time.Sleep(30 * time.Second)
	s.Restart(slices.Concat(s.Named("s"), s.Named("g"))...)
	time.Sleep(10 * time.Second)
	s.FinishRestore()
	if u := s.Unit(); u.Lost {
		s.AcceptLoss(away)
	}
}

func TestManagersThatForgetAnApprovalLoseNoWrite(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		shape        sim.Shape
		othersForget bool
	}{
		"other servers remember":   {sim.FourRacks, false},
		"other servers forget too": {sim.FourRacks, true},
		"no other server":          {sim.Shapes[1], false},
	} {
		for place, role := range roles {
			t.Run(name+", "+role, func(t *testing.T) {
				sim.TellOfThree(t, c.shape, sim.OneUnit, func(s *sim.Story) {
					forgetful := s.Named("m")
					if c.othersForget {
						forgetful = append(forgetful, s.Besides("s", s.Unit().Copies...)...)
					}
					away := forgetAnApproval(s, place, forgetful)
					if c.othersForget || c.shape.Servers == 3 { // otherwise the managers stop, and no gateway starts
						s.ExpectIn("v", map[int64]byte{0: sim.Failing})
					}
					if drops := s.Decided("drop-copy"); drops > 0 {
						s.Fatalf("the only copy with every write was dropped: %+v", s.Unit())
					}
					restoreWith(s, away)
					s.ExpectIn("v", map[int64]byte{0: '2'})
				})
			})
		}
	}
}

// The two that were dropped were only cut off, so they still trust their disks. Only the log can hold them back.
func TestTwoCopiesThatKeptRunningWaitForAnUnheardThird(t *testing.T) {
	t.Parallel()
	for place, role := range roles {
		t.Run(role, func(t *testing.T) {
			sim.TellOfThree(t, sim.Shapes[1], sim.OneUnit, func(s *sim.Story) {
				s.WriteTo("v", map[int64]byte{0: '1'})
				away, revert := s.Unit().Copies[place], copyDisks(s, s.Named("m")...)
				dropped, restarted := s.Besides("s", away), slices.Concat(s.Named("m"), s.Named("g"))
				s.Isolate(true, dropped...)
				s.WriteTo("v", map[int64]byte{4096: 'x'}) // what is sent before the drops may yet arrive
				s.WriteTo("v", map[int64]byte{0: '2'})
				for _, name := range append(restarted, away) {
					s.Must(s.Stop(name, true))
				}
				revert()
				s.Isolate(false, dropped...)
				for _, name := range restarted {
					s.Must(s.Start(name))
				}
				time.Sleep(15 * time.Second)
				s.ExpectIn("v", map[int64]byte{0: sim.Failing})
				s.ExpectOneWayOut(away)
				restoreWith(s, away)
				s.ExpectIn("v", map[int64]byte{0: '2'})
			})
		})
	}
}

// putTwoBack has all three copies take '2'. Two are then reverted to before it, and every gateway forgets. It returns the third, which stays away.
func putTwoBack(s *sim.Story, place int) (away string) {
	c, copies := s.Connect("w1", "g1"), s.Unit().Copies
	s.Write(c, '1')
	time.Sleep(3 * time.Second)
	away = copies[place]
	revert := copyDisks(s, slices.Delete(copies, place, place+1)...)
	s.Isolate(true, s.Named("m")...) // or they would know of the write
	s.Write(c, '2')
	cutPowerBelowManagers(s, away, func() {
		revert()
		s.Isolate(false, s.Named("m")...)
	})
	return away
}

func TestTwoDisksThatWerePutBackWaitForTheThird(t *testing.T) {
	t.Parallel()
	for place, role := range roles {
		t.Run(role, func(t *testing.T) {
			sim.TellOfThree(t, sim.Shapes[0], sim.OneUnit, func(s *sim.Story) {
				away := putTwoBack(s, place)
				s.ExpectIn("v", map[int64]byte{0: sim.Failing})
				s.Must(s.Start(away))
				s.Whole()
				s.ExpectIn("v", map[int64]byte{0: '2'})
			})
		})
	}
}

func TestAThirdDiskThatWasGivenUpStopsTwoThatWerePutBack(t *testing.T) {
	t.Parallel()
	for place, role := range roles {
		t.Run(role, func(t *testing.T) {
			sim.TellOfThree(t, sim.Shapes[0], sim.OneUnit, func(s *sim.Story) {
				away := putTwoBack(s, place)
				s.DiskLost(away)
				awaitCopies(s, 3, away)
				s.Must(s.Start(away))
				time.Sleep(30 * time.Second)
				s.ExpectStoppedFor(away)
				s.Release(true)
				s.Must(s.UseAside(away))
				s.ExpectIn("v", map[int64]byte{0: '2'})
			})
		})
	}
}
