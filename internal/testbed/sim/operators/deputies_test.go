package operators

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/sim"
)

var logged = map[int64]byte{0: '2', sim.MiB: '1'}

// logAWrite stops B, and leaves a write that only A and the deputy have. It returns the deputy.
func logAWrite(s *sim.Story) string {
	s.WriteTo("v", map[int64]byte{0: '1', sim.MiB: '1'})
	s.Must(s.Stop(s.B, true))
	s.WriteTo("v", map[int64]byte{0: '2'})
	return s.Deputy()
}

// tellAtBothLevels is for the refusals and advice that need no new level.
func tellAtBothLevels(t *testing.T, shape sim.Shape, script func(s *sim.Story)) {
	t.Parallel()
	for _, level := range []cluster.Level{cluster.OldestLevel, cluster.NewestLevel} {
		t.Run(fmt.Sprint("level ", level), func(t *testing.T) { sim.TellOn(t, shape.AtLevel(level), sim.OneUnit, script) })
	}
}

// expectOnlyWait checks that status has one wait, with a command, and that it names a server.
func expectOnlyWait(s *sim.Story, command, named string) {
	s.Helper()
	if w := s.Status().Waits; len(w) != 1 || w[0].Command != command || !strings.Contains(w[0].Reason, named) {
		s.Fatalf("the waits are %+v, want one that names %s and has the command %q", w, named, command)
	}
}

func TestADeputyIsNotRemovedUntilItsUnitHasTwoCopies(t *testing.T) {
	tellAtBothLevels(t, sim.Shapes[0], func(s *sim.Story) {
		deputy := logAWrite(s)
		_, err := s.Admin().ForceRemove(s.Context(), deputy)
		s.ExpectRefusal(err, "is the deputy of 1 unit")

		s.Must(s.Stop(s.A, true))
		time.Sleep(10 * time.Second)
		risks, err := s.Admin().OnlyCopies(s.Context(), deputy)
		s.ExpectRisk(risks, err, "log may be the last")
		risks, err = s.Admin().OnlyCopies(s.Context(), s.A)
		s.ExpectRisk(risks, err, "from the log of the deputy "+deputy)

		s.Must(s.Start(s.B))
		s.AwaitRelief(s.B)
		s.ExpectIn("v", logged)
	})
}

func TestMaintenanceOfADeputyAsksItsPrimary(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		deputy := logAWrite(s)
		unready, err := s.Admin().UnreadyPartners(s.Context(), []string{deputy})
		if s.Must(err); len(unready) > 0 {
			s.Errorf("with its primary running, the deputy waits for %+v", unready)
		}
		s.Must(s.Stop(s.A, true))
		unready, err = s.Admin().UnreadyPartners(s.Context(), []string{deputy})
		if s.Must(err); len(unready) != 1 || unready[0].Name != s.A {
			s.Errorf("just after its primary's death, the deputy waits for %+v", unready)
		}
	})
}

func TestNoLossIsAdvisedOrAcceptedWhileADeputyIsAway(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(s *sim.Story){
		"dead":  func(s *sim.Story) { s.Must(s.Stop(s.A, true)) },
		"empty": func(s *sim.Story) { s.ChangeDisk(s.A, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			tellAtBothLevels(t, sim.Shapes[0], func(s *sim.Story) {
				deputy := logAWrite(s)
				lose(s)
				s.Isolate(true, deputy)
				s.Must(s.Start(s.B))
				time.Sleep(20 * time.Second)
				expectOnlyWait(s, "", "bring back "+deputy)
				_, err := s.Admin().Stuck(s.Context(), s.B)
				s.ExpectRefusal(err, "bring "+deputy+" back")

				s.Isolate(false, deputy)
				s.AwaitRelief(s.B)
				s.ExpectIn("v", logged)
			})
		})
	}
}

func TestAnEmptyPrimaryIsNotAcceptedWhileTheDroppedCopyIsAway(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		deputy := logAWrite(s)
		s.ChangeDisk(s.A, nil)
		expectOnlyWait(s, "", "keep "+deputy+" running")
		_, err := s.Admin().Stuck(s.Context(), s.A)
		s.ExpectRefusal(err, "bring "+s.B+" back")
	})
}

func TestALossIsOfferedOnceTheDeputysLogIsGone(t *testing.T) {
	t.Parallel()
	for name, endLog := range map[string]func(s *sim.Story, deputy string){
		"declared lost": func(s *sim.Story, deputy string) {
			s.Must(s.Stop(deputy, true))
			time.Sleep(10 * time.Second)
			s.GiveUpDisk(deputy)
		},
		"emptied": func(s *sim.Story, deputy string) { s.ChangeDisk(deputy, nil); s.GiveUpDisk(s.A) },
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
				deputy := logAWrite(s)
				s.Must(s.Stop(s.A, true))
				endLog(s, deputy)
				s.Must(s.Start(s.B))
				time.Sleep(20 * time.Second)
				expectOnlyWait(s, "causeway node accept-loss "+s.B, s.B)
				risks, err := s.Admin().Stuck(s.Context(), s.B)
				s.ExpectRisk(risks, err, "the log of the deputy "+deputy)
				s.AcceptLoss(s.B)
				s.ExpectIn("v", map[int64]byte{0: '1'})
			})
		})
	}
}

// The last release never says that a copy can take more, so its answer shows nothing.
func TestNoLossIsAcceptedOnTheWordOfACopyOfTheLastRelease(t *testing.T) {
	sim.TellOn(t, sim.Shapes[0].AtLevel(cluster.OldestLevel), sim.OneUnit, func(s *sim.Story) {
		deputy := logAWrite(s)
		s.Must(s.Stop(s.A, true))
		s.ChangeDisk(deputy, nil)
		s.Must(s.Start(s.B))
		time.Sleep(20 * time.Second)
		_, err := s.Admin().Stuck(s.Context(), s.B)
		s.ExpectRefusal(err, "upgrade "+s.B)
	})
}

func TestRecoverGivesUpThePrimaryOfARestartedDeputy(t *testing.T) {
	tellAtBothLevels(t, sim.Shapes[0], func(s *sim.Story) {
		logAWrite(s)
		s.PowerCut(s.A, func() {})
		s.ExpectOneWayOut(s.A)
		if a := goOnWithout(s, s.A); len(a.Stranded) > 0 {
			s.Errorf("it lists %v as stranded", a.Stranded)
		}
		s.AwaitRelief(s.B)
		s.ExpectIn("v", logged)
	})
}

func TestAPrimaryThatAwaitsItsDeputyIsNotAccepted(t *testing.T) {
	tellAtBothLevels(t, sim.Shapes[0], func(s *sim.Story) {
		deputy := logAWrite(s)
		revert := s.Snapshot(s.A)
		s.WriteTo("v", map[int64]byte{0: '3'})
		s.Must(s.Stop(deputy, true))
		s.Must(s.Stop(s.A, true))
		revert()
		time.Sleep(10 * time.Second)
		_, err := s.Admin().Stuck(s.Context(), s.A)
		s.ExpectRefusal(err, "bring "+deputy+" back")

		s.Must(s.Start(deputy))
		s.Must(s.Start(s.B))
		time.Sleep(10 * time.Second)
		s.ExpectIn("v", map[int64]byte{0: '3'})
	})
}

// Other units wait for the deputy's server, so `recover` goes on without it.
func TestRecoverGivesNoDeputysLogUp(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]func(s *sim.Story, deputy string){
		"it returns": func(s *sim.Story, deputy string) {
			s.Must(s.Start(deputy))
			time.Sleep(10 * time.Second)
			s.GiveUpDisk(s.A)
			s.AwaitRelief(s.B)
			s.ExpectIn("v", logged)
		},
		"it is declared lost": func(s *sim.Story, deputy string) {
			s.GiveUpDisk(deputy)
			s.AcceptLoss(s.B)
			s.ExpectIn("v", map[int64]byte{0: '1'})
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
				deputy := logAWrite(s)
				time.Sleep(10 * time.Second)
				s.Create(admin.NewVolume{Name: "other", Size: 40 * sim.MiB, UnitSize: sim.MiB}) // five servers cannot form fixed pairs
				cutPower(s, func() {}, s.A, deputy)
				time.Sleep(time.Minute)
				goOnWithout(s, slices.Sorted(slices.Values([]string{s.A, deputy}))...)
				time.Sleep(10 * time.Second)
				if !slices.ContainsFunc(s.Status().Waits, func(w admin.Wait) bool { return strings.Contains(w.Reason, "bring back "+deputy) }) {
					s.Errorf("the waits are %+v", s.Status().Waits)
				}
				risks, _ := s.Admin().Stuck(s.Context(), s.B)
				if slices.ContainsFunc(risks, func(r admin.Risk) bool { return r.Unit == s.Record().ID }) {
					s.Fatal("the dropped copy may be accepted")
				}
				then(s, deputy)
			})
		})
	}
}

func TestADeputyThatWasDeclaredLostCountsOnceItsDiskTurnsUp(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		deputy := logAWrite(s)
		s.Must(s.Stop(s.A, true))
		s.Must(s.Stop(deputy, true))
		time.Sleep(10 * time.Second)
		s.GiveUpDisk(deputy)
		s.Must(s.Start(deputy))
		s.Must(s.Start(s.B))
		time.Sleep(20 * time.Second)
		if s.Record().Deputy.GivenUp {
			s.Error("a restarted primary would not wait for the deputy")
		}
		s.ExpectOneWayOut(s.A)
	})
}

func TestADeclarationEndsWhenThePrimarysDiskTurnsUp(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.PauseMoves(true)
		logAWrite(s)
		s.Must(s.Stop(s.A, true))
		time.Sleep(10 * time.Second)
		s.GiveUpDisk(s.A)
		s.Must(s.Start(s.A))
		s.ExpectIn("v", logged)
		s.Isolate(true, s.A)
		s.Must(s.Start(s.B))
		s.AwaitRelief(s.B)
		if u := s.Record(); len(u.Quarantined) > 0 {
			s.Errorf("the relief has quarantined %+v", u.Quarantined)
		}
	})
}

func TestADeputyIsDismissedOnceNoCopyCouldTakeItsLog(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.PauseMoves(true)
		logAWrite(s)
		s.GiveUpDisk(s.B)
		time.Sleep(time.Second)
		s.WriteTo("v", map[int64]byte{0: '3'})
		if u, alone := s.Unit(), s.Total("causeway_server_degraded_writes_total"); u.Deputy != "" || alone == 0 {
			s.Errorf("%d writes count as on one disk, and the unit is %+v", alone, u)
		}
	})
}

func TestNoServerThatWasDeclaredLostIsChosenAsADeputy(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		for _, name := range s.Named("s") {
			if rack := s.Address(name).Rack; rack != s.Address(s.A).Rack && rack != s.Address(s.B).Rack {
				s.GiveUpDisk(name)
			}
		}
		time.Sleep(5 * time.Second)
		logAWrite(s)
		s.ExpectNoWriteOnOneDisk()
	})
}

func TestAMoveWithinARackDoesNotEndADeputysTerm(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]func(s *sim.Story){
		"its primary dies": func(s *sim.Story) {
			s.Must(s.Stop(s.Unit().Copies[0], true))
			s.Must(s.Start(s.B))
		},
		"its copy returns": func(s *sim.Story) { s.Must(s.Start(s.B)); awaitDrained(s) },
		"nothing happens":  awaitDrained,
	} {
		t.Run(name, func(t *testing.T) {
			tellAtBothLevels(t, sim.Shapes[2], func(s *sim.Story) {
				c := s.Connect("w1", "g1")
				s.Fill(c, 4, '1')
				c.Disconnect(s.Context())
				s.MoveSlowly(s.A)
				s.Must(s.Stop(s.B, true))
				s.WriteTo("v", map[int64]byte{0: '2'})
				s.Deputy()
				s.CopyRate("1GiB")
				for range 50 {
					s.WriteTo("v", map[int64]byte{0: '2'})
					if time.Sleep(100 * time.Millisecond); s.Record().Paused {
						break
					}
				}
				s.ExpectNoWriteOnOneDisk()
				then(s)
				s.ExpectIn("v", logged)
			})
		})
	}
}

func awaitDrained(s *sim.Story) {
	s.Await("the drain", func() bool { u := s.Unit(); return u.Current == 2 && !slices.Contains(u.Copies, s.A) })
	s.ExpectNoWriteOnOneDisk()
}

func TestAPrimaryMayNotRestartInItsDeputysRack(t *testing.T) {
	tellAtBothLevels(t, sim.Shapes[0], func(s *sim.Story) {
		deputy, own := logAWrite(s), s.Address(s.A).Rack
		s.Rerack(s.A, s.Address(deputy).Rack)
		s.View(func(state *placement.State) {
			if rack := state.Named(s.A).Rack; rack != own {
				s.Errorf("%s was let into its deputy's rack %s", s.A, rack)
			}
		})
		s.Rerack(s.A, own)
		s.ExpectIn("v", logged)
	})
}

func TestNoLossIsAdvisedAfterARestoreWhileTheDeputyIsAway(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		deputy := logAWrite(s)
		restore := s.BackUp()
		s.Must(s.Stop(s.A, true))
		restore(true, s.A)
		s.FinishRestore(s.A)
		s.Must(s.Stop(deputy, true))
		time.Sleep(20 * time.Second)
		expectOnlyWait(s, "", "bring back "+deputy)
	})
}

func TestADeputyThatKeptRunningGivesReliefAfterTheManagersRestart(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		logAWrite(s)
		s.Must(s.Stop(s.A, true))
		s.EachManager(s.Kill)
		s.EachManager(s.Start)
		s.Must(s.Start(s.B))
		if losses := followAdvice(s, []string{s.A}); len(losses) > 0 {
			s.Errorf("status advised %q", losses)
		}
		s.ExpectIn("v", logged)
	})
}

// A copy that is being refilled has no head, but still has all that it had.
func TestNoOlderDiskIsOfferedOverACopyThatIsBeingRefilled(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.FailDeputies()
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		revert := s.Snapshot(s.A)
		s.Must(c.Write(sim.BlockOf('2'), 15*sim.MiB))
		s.Must(s.Stop(s.B, true))
		s.Fill(c, 8, '3')
		c.Disconnect(s.Context())
		s.CopyRate("1MiB")
		s.Must(s.Start(s.B))
		s.Await("the refill", func() bool { return s.Copied(s.A) > 2*sim.MiB })
		revert()
		followAdvice(s, nil)
		s.ExpectIn("v", map[int64]byte{15 * sim.MiB: '2'})
	})
}
