package operators

import (
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

var sixteenUnits = admin.NewVolume{Size: 16 << 20, UnitSize: 1 << 20}

// cutPower restarts everything but the absent nodes.
func cutPower(s *sim.Story, meanwhile func(), absent ...string) {
	for _, name := range s.Names {
		s.Must(s.Stop(name, true))
	}
	meanwhile()
	for _, name := range s.Names {
		if !slices.Contains(absent, name) {
			s.Must(s.Start(name))
		}
	}
	time.Sleep(time.Second)
}

func awaitAbsentees(s *sim.Story, want ...string) admin.Absentees {
	s.Helper()
	a, err := s.Admin().AwaitAbsentees(s.Context(), 10*time.Second, func(admin.Absentees) {})
	s.Must(err)
	if !slices.Equal(a.Names(), want) {
		s.Fatalf("got %+v, want %v to be absent", a, want)
	}
	return a
}

func goOnWithout(s *sim.Story, want ...string) admin.Absentees {
	s.Helper()
	a := awaitAbsentees(s, want...)
	if len(a.Doubts) > 0 {
		s.Fatalf("a plain power cut has doubts: %q", a.Doubts)
	}
	_, err := s.Admin().GoOnWithout(s.Context(), a)
	s.Must(err)
	return a
}

func expectDoubt(s *sim.Story, a admin.Absentees, words string) {
	s.Helper()
	if !slices.ContainsFunc(a.Doubts, func(d string) bool { return strings.Contains(d, words) }) {
		s.Fatalf("no doubt says %q: %+v", words, a)
	}
}

// writeEachUnit returns what it wrote, once the log has the floors.
func writeEachUnit(s *sim.Story, b byte) map[int64]byte {
	blocks := map[int64]byte{}
	for i := range int64(16) {
		blocks[i<<20] = b
	}
	s.WriteTo("v", blocks)
	time.Sleep(3 * time.Second)
	return blocks
}

func TestRecoverGoesOnWithoutAManagerAGatewayAndAServer(t *testing.T) {
	for name, shape := range map[string]sim.Shape{"newest": sim.Shapes[0], "in an upgrade": sim.Shapes[0].AtLevel(cluster.OldestLevel)} {
		t.Run(name, func(t *testing.T) {
			sim.TellOn(t, shape, sixteenUnits, func(s *sim.Story) {
				written := writeEachUnit(s, '1')
				cutPower(s, func() {}, "m3", "g3", s.A)
				time.Sleep(time.Minute)
				if !s.Noted(admin.RecoverCommand) {
					s.Errorf("with no leader, status does not offer the command: %q", s.Status().Notes)
				}
				goOnWithout(s, "m3")
				if a := goOnWithout(s, "g3", s.A); len(a.Stranded) > 0 || a.Waiting != 16 {
					s.Errorf("got %+v", a)
				}
				if a := awaitAbsentees(s); a.Unavailable > 0 {
					s.Fatalf("units still wait: %+v", s.Status().Waits)
				}
				s.ExpectIn("v", written)

				for _, name := range []string{"m3", "g3", s.A} {
					s.Must(s.Start(name))
				}
				s.Await("all are back", func() bool { st := s.Status(); return st.Gateways.Reporting == 3 && st.Servers.Reporting == 6 })
				s.Whole()
				s.ExpectIn("v", written)
			})
		})
	}
}

// The first list must also name the server, though with three copies the others report only their wait for the gateway.
func TestRecoverNamesAllThatThreeCopiesWaitFor(t *testing.T) {
	sim.TellOfThree(t, sim.Shapes[0], sixteenUnits, func(s *sim.Story) {
		written := writeEachUnit(s, '1')
		cutPower(s, func() {}, "g3", s.B)
		goOnWithout(s, "g3", s.B)
		awaitAbsentees(s)
		s.ExpectIn("v", written)
	})
}

// The managers miss a write, one disk is reverted to before it, and the other stays away. Nothing that runs can know.
func TestRecoverKeepsTheDiskThatWasLastToKnow(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.Set("rebuild-after", "20s")
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		time.Sleep(3 * time.Second)
		revert := s.CopyDisks(s.A)
		s.EachManager(s.Kill)
		s.Write(c, '2')
		time.Sleep(time.Minute)
		cutPower(s, revert, s.B)
		time.Sleep(time.Minute)
		s.ExpectIn("v", map[int64]byte{0: sim.Failing}) // by default it waits, even past rebuild-after

		goOnWithout(s, s.B)
		s.Await("the unit is rebuilt", func() bool { return s.Unit().Current == 2 })
		s.ExpectIn("v", map[int64]byte{0: '1'}) // the risk that the command states
		s.Must(s.Start(s.B))
		time.Sleep(time.Minute)
		s.ExpectStoppedFor(s.B)
		s.Release(false) // its writer was lost in the cut
		s.ExpectQuarantinedOn(s.B, '2')
	})
}

// One unit's floor shows that the disk is old. Another unit's last write is in no floor, and is saved by that doubt.
func TestRecoverDoubtsADiskThatIsBelowAFloor(t *testing.T) {
	sim.Tell(t, sixteenUnits, func(s *sim.Story) {
		s.Set("recover-after", "10s")
		writeEachUnit(s, '1')
		revert := s.CopyDisks(s.A)
		written := writeEachUnit(s, '2')
		cutPower(s, revert, s.B)
		time.Sleep(time.Minute)
		a := awaitAbsentees(s, s.B) // so the setting has not given it up
		expectDoubt(s, a, "the disk of "+s.A+" lacks writes")

		a.Doubts = nil
		_, err := s.Admin().GoOnWithout(s.Context(), a)
		s.ExpectRefusal(err, "a doubt that was not listed")
		s.Must(s.Start(s.B))
		s.Whole()
		s.ExpectIn("v", written)
	})
}

func TestRecoverDoubtsAMinority(t *testing.T) {
	sim.Tell(t, sixteenUnits, func(s *sim.Story) {
		writeEachUnit(s, '1')
		cutPower(s, func() {}, "m2", "m3", "g2", "g3")
		expectDoubt(s, awaitAbsentees(s, "m2", "m3"), "majority of the managers")
		s.Must(s.Start("m2"))
		s.Must(s.Start("m3"))
		expectDoubt(s, awaitAbsentees(s, "g2", "g3"), "majority of the gateways")
	})
}

func TestRecoverDoubtsAManagerWithAnEmptyDisk(t *testing.T) {
	sim.Tell(t, sixteenUnits, func(s *sim.Story) {
		s.Set("recover-after", "10s")
		cutPower(s, func() { s.Must(s.Wipe("m2")) }, "m3")
		time.Sleep(time.Minute)
		expectDoubt(s, awaitAbsentees(s, "m3"), "the log on m2 is empty")
	})
}

func TestRecoverActsOnlyOnWhatItShowed(t *testing.T) {
	sim.Tell(t, sixteenUnits, func(s *sim.Story) {
		writeEachUnit(s, '1')
		cutPower(s, func() {}, "g3", s.A)
		shown := awaitAbsentees(s, "g3", s.A)
		expectNothingDone := func(words string) {
			s.Helper()
			_, err := s.Admin().GoOnWithout(s.Context(), shown)
			s.ExpectRefusal(err, words)
			if n := s.Decided("disk-lost") + s.Decided("remove"); n > 0 {
				s.Fatalf("%d nodes were given up", n)
			}
		}

		s.Must(s.Kill(s.B))
		time.Sleep(15 * time.Second)
		expectNothingDone("more units lack a current copy")
		s.Must(s.Start(s.B))
		s.Must(s.Start("g3"))
		time.Sleep(15 * time.Second)
		expectNothingDone("g3 is back")
	})
}

// Both copies of some units stay away. The rest are served, and no loss need be accepted whichever server returns.
func TestRecoverLeavesStrandedUnitsToTheirServers(t *testing.T) {
	for name, returning := range map[string][]int{"both": {0, 1}, "the first": {0}, "the second": {1}} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, sixteenUnits, func(s *sim.Story) {
				written := writeEachUnit(s, '1')
				absent := slices.Sorted(slices.Values([]string{s.A, s.B}))
				cutPower(s, func() {}, absent...)
				a := goOnWithout(s, absent...)
				if left := awaitAbsentees(s); len(a.Stranded) == 0 || left.Unavailable != len(a.Stranded) {
					s.Fatalf("%d units were said to be stranded, and %d are unavailable", len(a.Stranded), left.Unavailable)
				}
				s.ExpectIn("v", map[int64]byte{0: sim.Failing})
				if waits := s.Status().Waits; len(waits) != 1 || strings.Contains(waits[0].Reason, "accept") {
					s.Errorf("the waits are %+v, want one that asks for the servers", waits)
				}
				for _, i := range returning {
					s.Must(s.Start(absent[i]))
				}
				if len(returning) == 1 {
					time.Sleep(15 * time.Second)
					goOnWithout(s, absent[1-returning[0]])
				}
				s.Await("every unit is served", func() bool { return s.Status().Units.Unavailable == 0 })
				s.ExpectIn("v", written)
			})
		})
	}
}

func TestStatusSaysServedOnlyOnceAGatewaysRemovalHasTakenEffect(t *testing.T) {
	sim.Tell(t, sixteenUnits, func(s *sim.Story) {
		writeEachUnit(s, '1')
		cutPower(s, func() {}, "g3")
		a := awaitAbsentees(s, "g3")
		for _, name := range s.Named("s") {
			s.Net.Delay(name, 20*time.Millisecond)
		}
		done := make(chan error)
		go func() { _, err := s.Admin().GoOnWithout(s.Context(), a); done <- err }()
		served := false
		for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(5 * time.Millisecond) {
			n := s.Status().Units.Unavailable
			if served && n > 0 {
				s.Errorf("every unit was said to be served, and now %d are not", n)
			}
			served = n == 0
		}
		if s.Must(<-done); !served {
			s.Error("units still wait")
		}
	})
}

// The power fails while a deputy logs a unit's writes. Whoever stays away, no write is missed, and no loss need be accepted.
func TestRecoverWhileADeputyLogs(t *testing.T) {
	for away, served := range map[string]bool{"primary": true, "stale": true, "deputy": true, "stale deputy": true, "primary stale": false, "primary deputy": false} {
		t.Run(away, func(t *testing.T) {
			sim.Tell(t, sixteenUnits, func(s *sim.Story) {
				written := writeEachUnit(s, '1')
				s.Must(s.Kill(s.B))
				written[0] = '2'
				s.WriteTo("v", map[int64]byte{0: '2'})
				absent := []string{"g3"}
				for _, role := range strings.Fields(away) {
					absent = append(absent, map[string]string{"primary": s.A, "stale": s.B, "deputy": s.Deputy()}[role])
				}
				cutPower(s, func() {}, absent...)
				for range 3 {
					a, err := s.Admin().AwaitAbsentees(s.Context(), 10*time.Second, func(admin.Absentees) {})
					s.Must(err)
					if len(a.Names()) > 0 {
						_, err = s.Admin().GoOnWithout(s.Context(), a)
						s.Must(err)
					}
				}
				s.ExpectIn("v", map[int64]byte{0: map[bool]byte{true: '2', false: sim.Failing}[served]})
				for _, name := range absent {
					s.Must(s.Start(name))
				}
				s.Await("every unit is served", func() bool { return s.Status().Units.Unavailable == 0 })
				s.ExpectIn("v", written)
			})
		})
	}
}

func TestRecoverAfterRunsTheCommandUnattended(t *testing.T) {
	sim.Tell(t, sixteenUnits, func(s *sim.Story) {
		s.Set("recover-after", "1m")
		written := writeEachUnit(s, '1')
		cutPower(s, func() {}, "m1", "g3", s.A)
		time.Sleep(50 * time.Second)
		if !s.Status().Stale {
			s.Fatal("the managers did not wait for the absent one")
		}
		time.Sleep(time.Minute)
		if st := s.Status(); st.Stale || st.Units.Unavailable != 16 {
			s.Fatalf("want a leader that still waits for the absent nodes: %+v", st.Units)
		}
		s.AwaitWithin(45*time.Second, "every unit is served", func() bool { return s.Status().Units.Unavailable == 0 })
		s.ExpectIn("v", written)
	})
}

// A server or a gateway that dies by itself holds nothing up, so the setting must leave it alone.
func TestRecoverAfterGivesUpNobodyWhileUnitsAreServed(t *testing.T) {
	sim.Tell(t, sixteenUnits, func(s *sim.Story) {
		s.Set("recover-after", "10s")
		writeEachUnit(s, '1')
		s.Must(s.Kill(s.A))
		s.Must(s.Kill("g3"))
		time.Sleep(time.Minute)
		if n := s.Decided("disk-lost") + s.Decided("remove"); n > 0 {
			s.Fatalf("%d nodes were given up", n)
		}
	})
}

func TestStatusPromisesOnlyMovesThatCanBegin(t *testing.T) {
	promised := func(s *sim.Story) bool {
		s.Await("a verdict", func() bool { return len(s.Status().Verdicts) > 0 })
		time.Sleep(5 * time.Second)
		return s.Status().Verdicts[0].MovesInSeconds > 0
	}
	for name, c := range map[string]struct {
		shape sim.Shape
		fault func(*sim.Story)
		want  bool
	}{
		"a death":           {sim.Shapes[0], func(s *sim.Story) { s.Must(s.Kill(s.A)) }, true},
		"a power cut":       {sim.Shapes[0], func(s *sim.Story) { cutPower(s, func() {}, s.A) }, false},
		"paused moves":      {sim.Shapes[0], func(s *sim.Story) { s.PauseMoves(true); s.Must(s.Kill(s.A)) }, false},
		"nowhere to put it": {sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 3}, func(s *sim.Story) { s.Must(s.Kill(s.A)) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			sim.TellOn(t, c.shape, sixteenUnits, func(s *sim.Story) {
				writeEachUnit(s, '1')
				if c.fault(s); promised(s) != c.want {
					s.Errorf("the verdict is %+v", s.Status().Verdicts[0])
				}
			})
		})
	}
}
