package three

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/placement"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// These are stories of two copies, and of the third server that logs their writes while one is away.

// endOnTwoDisks ends the writers, and checks that the unit is whole again with all that they were told of.
func (w *writers) endOnTwoDisks(limit time.Duration) {
	s := w.s
	s.Helper()
	w.end(limit)
	s.ExpectNoWriteOnOneDisk()
	s.Whole()
	w.expectAcked()
	s.ExpectNoLogs(s.Named("s")...)
}

func TestAPausedServerOfTwoCostsUnderAFrameAndNoWriteIsOnOneDisk(t *testing.T) {
	t.Parallel()
	for name, shape := range map[string]sim.Shape{"three racks": sim.Shapes[0], "two racks": sim.Shapes[2]} {
		for place, role := range roles[:2] {
			t.Run(name+"/"+role, func(t *testing.T) {
				sim.TellOn(t, shape, sim.OneUnit, func(s *sim.Story) {
					w := startWriters(s)
					s.PauseFor(s.Unit().Copies[place], time.Second)
					w.endOnTwoDisks(frame)
					expectNeverAlone(s)
				})
			})
		}
	}
}

// The second pause begins while the first server is away, and outlasts it. So the dropped copy must relieve the primary, or return past the deputy.
func TestAPauseDuringAHiccupOfTwoCopiesIsBrief(t *testing.T) {
	t.Parallel()
	for place, role := range roles[:2] {
		for _, second := range []string{"the only copy", "the deputy"} {
			t.Run(role+" hiccups, and "+second+" pauses", func(t *testing.T) {
				sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
					w, first := startWriters(s), s.Unit().Copies[place]
					s.Must(s.Pause(first, true))
					time.Sleep(55 * time.Millisecond)
					paused := map[string]string{"the only copy": s.Unit().Copies[0], "the deputy": s.Deputy()}[second]
					s.Must(s.Pause(paused, true))
					time.Sleep(15 * time.Millisecond)
					s.Must(s.Pause(first, false))
					time.Sleep(time.Second)
					s.Must(s.Pause(paused, false))
					w.endOnTwoDisks(80 * time.Millisecond)
					expectNeverAlone(s)
				})
			})
		}
	}
}

// tellOfADeputy has '1' at 0 on both copies, and '2' over that only on a and its deputy. b is cut off.
func tellOfADeputy(t *testing.T, script func(s *sim.Story, c *nbdclient.Client, deputy string)) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Must(c.Write(sim.BlockOf('1'), sim.MiB))
		s.Isolate(true, s.B)
		s.Write(c, '2')
		s.Must(c.Write(sim.BlockOf('2'), 2*sim.MiB))
		script(s, c, s.Deputy())
	})
}

var afterTheDrop = map[int64]byte{0: '2', sim.MiB: '1', 2 * sim.MiB: '2'}

func TestTheDroppedCopyRelievesAPrimaryThatIsLost(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(s *sim.Story){
		"killed":         func(s *sim.Story) { s.Must(s.Stop(s.A, true)) },
		"declared lost":  func(s *sim.Story) { s.Must(s.Stop(s.A, true)); time.Sleep(5 * time.Second); s.GiveUpDisk(s.A) },
		"back but empty": func(s *sim.Story) { s.ChangeDisk(s.A, nil) },
		"with a hung disk": func(s *sim.Story) {
			s.Must(s.BreakDisk(s.A, chaos.HangDisk, true))
			s.Cleanup(func() { s.Must(s.BreakDisk(s.A, chaos.HangDisk, false)) })
		},
	} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/the dropped copy restarts: ", restarts), func(t *testing.T) {
				tellOfADeputy(t, func(s *sim.Story, c *nbdclient.Client, _ string) {
					if restarts {
						s.Must(s.Stop(s.B, true))
					}
					lose(s)
					written := s.BeginWrite(c, 3*sim.MiB, 4096, '3')
					time.Sleep(2 * time.Second)
					s.Isolate(false, s.B)
					if restarts {
						s.Must(s.Start(s.B))
					}
					s.AwaitRelief(s.B)
					s.Must(written())
					s.ExpectAt(c, afterTheDrop)
				})
			})
		}
	}
}

// The log is far longer than a page, and than the tail.
func TestAReliefTakesALongLogUnderLoad(t *testing.T) {
	tellOfADeputy(t, func(s *sim.Story, c *nbdclient.Client, deputy string) {
		used := s.UsedBytes(deputy)
		s.Fill(c, 16, '3')
		if grown := s.UsedBytes(deputy) - used; grown < 16*sim.MiB {
			s.Errorf("the deputy counts %d more bytes as used", grown)
		}
		c.Disconnect(s.Context())
		w := startWriters(s)
		s.Must(s.Stop(s.A, true))
		s.Isolate(false, s.B)
		s.AwaitRelief(s.B)
		s.ExpectAt(w.c, map[int64]byte{sim.MiB: '3', 16*sim.MiB - 4096: '3'})
		s.Must(s.Start(s.A))
		w.endOnTwoDisks(3 * time.Second)
	})
}

func TestADeputyThatCannotGoOnIsDismissedAndItsLogGivesNoRelief(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(s *sim.Story, c *nbdclient.Client, deputy string){
		"full": func(s *sim.Story, c *nbdclient.Client, _ string) {
			s.Set("deputy-log", "1MiB")
			time.Sleep(time.Second)
			s.Must(c.Write(make([]byte, 2*sim.MiB), 8*sim.MiB))
		},
		"wiped":     func(s *sim.Story, _ *nbdclient.Client, deputy string) { s.ChangeDisk(deputy, nil) },
		"restarted": func(s *sim.Story, _ *nbdclient.Client, deputy string) { s.Restart(deputy) },
		"dead":      func(s *sim.Story, _ *nbdclient.Client, deputy string) { s.Must(s.Stop(deputy, true)) },
		"with a hung disk": func(s *sim.Story, _ *nbdclient.Client, deputy string) {
			s.Disk(deputy).HangSyncs(true)
			s.Cleanup(func() { s.Disk(deputy).HangSyncs(false) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfADeputy(t, func(s *sim.Story, c *nbdclient.Client, deputy string) {
				fail(s, c, deputy)
				s.Write(c, '3')
				if u := s.Unit(); u.Deputy != "" || s.Decided("degrade") != 1 {
					s.Fatalf("the unit is %+v, after %d approvals", u, s.Decided("degrade"))
				}
				s.Must(s.Stop(s.A, true))
				s.Isolate(false, s.B)
				s.ExpectUnavailable(c)
				s.Must(s.Start(s.A))
				s.Expect(c, '3')
			})
		})
	}
}

func TestARestartedDeputyGivesReliefOnlyAtAnOperatorsWord(t *testing.T) {
	tellOfADeputy(t, func(s *sim.Story, c *nbdclient.Client, deputy string) {
		s.Must(s.Stop(s.A, true))
		s.Restart(deputy)
		s.Isolate(false, s.B)
		s.ExpectUnavailable(c)
		s.GiveUpDisk(s.A)
		s.AwaitRelief(s.B)
		s.ExpectAt(c, afterTheDrop)
	})
}

// The gateway remembers a write that the old log lacks.
func TestADeputyOnAnOldDiskServesNoOldData(t *testing.T) {
	tellOfADeputy(t, func(s *sim.Story, c *nbdclient.Client, deputy string) {
		revert := s.Snapshot(deputy)
		s.Write(c, '3')
		s.Must(s.Stop(s.A, true))
		revert()
		s.Isolate(false, s.B)
		time.Sleep(5 * time.Second)
		s.GiveUpDisk(s.A)
		s.ExpectUnavailable(c)
	})
}

// Accepting the stale copy would be a loss, and there need be none.
func TestStatusPointsToARestartedDeputysLog(t *testing.T) {
	tellOfADeputy(t, func(s *sim.Story, c *nbdclient.Client, deputy string) {
		s.Must(s.Stop(s.A, true))
		s.Must(s.Stop(deputy, true))
		s.Must(s.Start(deputy))
		s.Isolate(false, s.B)
		time.Sleep(10 * time.Second)
		said := fmt.Sprintf("%+v", s.Status())
		if !strings.Contains(said, "node disk-lost "+s.A) || strings.Contains(said, "accept") {
			s.Errorf("status is %s", said)
		}
		s.GiveUpDisk(s.A)
		s.AwaitRelief(s.B)
		s.ExpectAt(c, afterTheDrop)
	})
}

// Nobody but the deputy remembers the last write.
func TestAPrimaryOnAnOldDiskTakesWhatItLacksFromItsDeputy(t *testing.T) {
	tellOfADeputy(t, func(s *sim.Story, c *nbdclient.Client, _ string) {
		revert, err := s.CopyDisk(s.A)
		s.Must(err)
		s.Isolate(true, s.Named("m")...)
		s.Write(c, '3')
		s.PowerCut(s.B, func() {
			s.Must(revert())
			s.Isolate(false, s.Named("m")...)
		})
		s.Expect(s.Connect("w2", "g2"), '3')
	})
}

func TestAfterAPowerCutAUnitWaitsForItsDeputy(t *testing.T) {
	tellOfADeputy(t, func(s *sim.Story, _ *nbdclient.Client, deputy string) {
		s.PowerCut(deputy, func() { s.Isolate(false, s.B) })
		s.ExpectOneWayOut(deputy)
		s.DiskLost(deputy)
		s.ExpectAt(s.Connect("w2", "g2"), afterTheDrop)
	})
}

// forgetOnManagers returns a function that reverts the managers' disks, while some servers are cut off.
func forgetOnManagers(s *sim.Story) (forget func(cutOff ...string)) {
	time.Sleep(3 * time.Second)
	rewind := s.CopyDisks(s.Named("m")...)
	return func(cutOff ...string) {
		others := slices.DeleteFunc(slices.Concat(s.Named("s"), s.Named("g")), func(name string) bool { return slices.Contains(cutOff, name) })
		for _, name := range others {
			if name[0] == 'g' {
				s.Must(s.Stop(name, true))
			}
		}
		s.Isolate(true, cutOff...)
		rewind()
		for _, name := range others {
			if name[0] == 'g' {
				s.Must(s.Start(name))
			}
		}
		time.Sleep(10 * time.Second)
	}
}

// The log dismisses a deputy that is cut off, the primary writes alone, and managers on old disks forget both.
func TestNoReliefFollowsADismissalThatTheLogHasLost(t *testing.T) {
	tellOfADeputy(t, func(s *sim.Story, c *nbdclient.Client, deputy string) {
		bystanders := s.Besides("s", s.A, s.B, deputy)
		for _, name := range bystanders { // they would show the lost epochs
			s.Must(s.Stop(name, true))
		}
		time.Sleep(10 * time.Second)
		forget := forgetOnManagers(s)
		s.Isolate(true, deputy)
		s.Write(c, '3')
		s.Must(s.Stop(s.A, true))
		forget()
		s.Isolate(false, s.B)
		s.Isolate(false, deputy)
		s.ExpectUnavailable(s.Connect("w2", "g2"))
		u := s.Record()
		s.View(func(state *placement.State) {
			if !u.HasDeputy() || state.Name(u.Primary) != s.A || state.Named(s.B).Unheard {
				s.Errorf("the unit is %+v, and the dropped copy's server %+v", u, state.Named(s.B))
			}
		})
	})
}

// Every server restarts too, and the primary's disk is given up. Only a gateway remembers the write that it took alone.
func TestAReliefAtAnOperatorsWordMissesNoReceipt(t *testing.T) {
	tellOfADeputy(t, func(s *sim.Story, c *nbdclient.Client, deputy string) {
		for _, name := range s.Besides("s", s.A, s.B, deputy) { // they would show the lost epochs
			s.Must(s.Stop(name, true))
		}
		time.Sleep(10 * time.Second)
		rewind := s.CopyDisks(s.Named("m")...)
		s.Isolate(true, deputy)
		s.Write(c, '3')
		s.Must(s.Stop(s.A, true))
		s.Isolate(true, s.Named("g")...) // so would they
		rewind()
		s.Restart(deputy)
		s.Isolate(false, s.B, deputy)
		s.Isolate(true, s.Named("g")...)
		time.Sleep(15 * time.Second)
		s.GiveUpDisk(s.A)
		time.Sleep(5 * time.Second)
		s.Isolate(false, s.Named("g")...)
		time.Sleep(5 * time.Second)
		if u := s.Unit(); u.Copies[0] != s.B {
			s.Errorf("no relief was granted: %+v", u)
		}
		s.ExpectUnavailable(s.Connect("w2", "g2"))
	})
}

// The dropped copy relieves the primary and writes, and managers on old disks forget both. The deputy has restarted, and never heard of it.
func TestNoDismissalFollowsAReliefThatTheLogHasLost(t *testing.T) {
	tellOfADeputy(t, func(s *sim.Story, c *nbdclient.Client, deputy string) {
		for _, name := range s.Besides("s", s.A, s.B, deputy) {
			s.Must(s.Stop(name, true))
		}
		s.WithoutDeputies()
		time.Sleep(10 * time.Second)
		forget := forgetOnManagers(s)
		s.Must(s.Stop(s.A, true))
		s.Isolate(false, s.B)
		catalog := s.KeepFile(deputy, "catalog")
		s.Write(c, '3')
		s.Must(s.Stop(deputy, true))
		catalog()
		forget(s.B)
		s.Must(s.Start(s.A))
		s.Must(s.Start(deputy))
		time.Sleep(10 * time.Second)
		s.ExpectUnavailable(s.Connect("w2", "g2"))
		s.ExpectOneWayOut(s.B)
	})
}

// Its server answers pings, and so each partner must race it against a deputy.
func TestAHungDiskOrANarrowPortOfTwoCopiesIsBrief(t *testing.T) {
	t.Parallel()
	narrow := func(rate int64) fault {
		return func(s *sim.Story, server string) func() {
			s.Must(s.Throttle(server, rate<<20))
			return func() { s.Must(s.Throttle(server, 0)) }
		}
	}
	for name, begin := range map[string]fault{"hung disk": faults["hung disk"], "1 MiB a second": narrow(1), "10 MiB a second": narrow(10)} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, sim.Spread, func(s *sim.Story) {
				stop := ingest(s, time.Millisecond, 128)
				end := begin(s, s.A)
				time.Sleep(2 * time.Second)
				expectStall(s, stop(), 100*time.Millisecond)
				if drops := dropsBy(s); len(drops) != 1 || drops[s.A] == 0 {
					s.Errorf("%s is at fault, and the drops are %v", s.A, drops)
				}
				s.ExpectNoWriteOnOneDisk()
				end()
				s.Whole()
			})
		})
	}
}
