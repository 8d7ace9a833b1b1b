package restore

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// Opposite restores leave s1 and s2 each with a copy of every unit. Which has the higher epochs is chance, so each case is run both ways.
var sideServers = [2][]string{{"s1", "s3"}, {"s2", "s4"}}

// A use says what each side does with each unit of a volume. It leaves it waiting (-), accepts it (a), and writes (w), empties (e) or reads it (r) as well.
type use [2]string

// view returns what the side last had in the volume. A unit that waits gives errors.
func (u use) view(side int) map[int64]byte {
	view := map[int64]byte{}
	for i, did := range u[side] {
		view[int64(i)*sim.MiB] = map[rune]byte{'-': 'o', 'a': 'o', 'r': 'o', 'w': '1' + byte(side), 'e': 0}[did]
	}
	return view
}

func (u use) name() string { return "v" + u[0] + "x" + u[1] + "x" }

// partSides makes a volume for each use, and has both sides go through them. It returns the backup that they started from.
func partSides(s *sim.Story, uses []use, then ...func(side int)) admin.Backup {
	for _, name := range []string{"s3", "s4"} {
		s.Must(s.Stop(name, true))
	}
	time.Sleep(30 * time.Second)
	for _, u := range uses {
		s.Create(admin.NewVolume{Name: u.name(), Size: int64(len(u[0])) * sim.MiB, UnitSize: sim.MiB, Shared: true})
		s.WriteTo(u.name(), use{strings.Repeat("a", len(u[0]))}.view(0))
	}
	for _, name := range []string{"s3", "s4"} {
		s.Must(s.Start(name))
	}
	time.Sleep(30 * time.Second)
	backup := s.BackUpManagers()
	for side := range sideServers {
		s.CrashAndRestore(backup, sideServers[1-side]...)
		for _, u := range uses {
			goThrough(s, u, side)
		}
		time.Sleep(10 * time.Second)
		for _, do := range then {
			do(side)
		}
	}
	return backup
}

func goThrough(s *sim.Story, u use, side int) {
	server := sideServers[side][0]
	risks, err := s.Admin().Stuck(s.Context(), server)
	s.Must(err)
	_, err = s.Admin().AcceptLoss(s.Context(), server, slices.DeleteFunc(risks, func(r admin.Risk) bool {
		return r.Volume != u.name() || u[side][r.Unit.Index()] == '-'
	}))
	s.Must(err)
	time.Sleep(5 * time.Second)
	c, err := s.TryToOpen(u.name())
	s.Must(err)
	for i, did := range u[side] {
		switch offset := int64(i) * sim.MiB; did {
		case 'w':
			s.Must(c.Write(sim.BlockOf(u.view(side)[offset]), offset))
		case 'e':
			s.Must(c.Zero(offset, sim.MiB))
		case 'r':
			s.ByteAt(c, offset)
		}
	}
	c.Disconnect(s.Context())
}

// followStatus runs each command that status prints, once.
func followStatus(s *sim.Story) {
	var servers []string
	for _, w := range s.Status().Waits {
		if server, is := strings.CutPrefix(w.Command, "causeway node accept-loss "); is && !slices.Contains(servers, server) {
			servers = append(servers, server)
		}
	}
	for _, server := range servers {
		s.AcceptLoss(server)
	}
	time.Sleep(10 * time.Second)
}

// expectOneSide checks that a volume is as one of the sides that wrote it had it.
func expectOneSide(s *sim.Story, u use) {
	s.Helper()
	c, err := s.TryToOpen(u.name())
	s.Must(err)
	defer c.Disconnect(s.Context())
	got := map[int64]byte{}
	for offset := range u.view(0) {
		got[offset] = s.ByteAt(c, offset)
	}
	for side := range sideServers {
		if strings.ContainsAny(u[side], "we") && maps.Equal(got, u.view(side)) {
			return
		}
	}
	s.Errorf("after %q the volume has %v", u, got)
}

func bothWays(uses ...use) (all []use) {
	for _, u := range uses {
		all = append(all, u, use{u[1], u[0]})
	}
	return all
}

func TestAfterOppositeRestoresStatusGivesOneSideOfEachVolume(t *testing.T) {
	t.Parallel()
	uses := bothWays(use{"wewe", "aaaa"}, use{"wwww", "a-a-"}, use{"w-w-", "-w-w"}, use{"wwaa", "awwa"}, use{"ewaa", "aawa"})
	for name, restores := range map[string][][]string{
		"a third":                 {nil},
		"a fourth":                {nil, nil},
		"one side again, and all": {sideServers[0], nil},
	} {
		t.Run(name, func(t *testing.T) {
			sim.TellOn(t, sim.Shapes[3], sim.OneUnit, func(s *sim.Story) {
				backup := partSides(s, uses)
				for _, gone := range restores {
					s.CrashAndRestore(backup, gone...)
				}
				followStatus(s)
				for _, u := range uses {
					expectOneSide(s, u)
				}
			})
		})
	}
}

// A read brings its client's fence into the unit's table of writers.
func TestASideThatOnlyReadAVolumeIsNotOfferedOverTheOneThatWroteIt(t *testing.T) {
	sim.TellOn(t, sim.Shapes[3], sim.OneUnit, func(s *sim.Story) {
		uses := bothWays(use{"ww", "rr"})
		s.CrashAndRestore(partSides(s, uses))
		followStatus(s)
		for _, u := range uses {
			expectOneSide(s, u)
		}
	})
}

// The writing side's second server misses its last writes, and the third restore has only that one.
func TestStatusOffersTheChosenSidesNewerCopyWhenItReturns(t *testing.T) {
	t.Parallel()
	for side, servers := range sideServers {
		t.Run(servers[0], func(t *testing.T) {
			sim.TellOn(t, sim.Shapes[3], sim.OneUnit, func(s *sim.Story) {
				u, late := bothWays(use{"ww", "aa"})[side], map[int64]byte{0: 'l', sim.MiB: 'l'}
				backup := partSides(s, []use{u}, func(now int) {
					if now == side {
						s.Must(s.Stop(servers[1], true))
						time.Sleep(30 * time.Second)
						s.WriteTo(u.name(), late)
					}
				})
				s.CrashAndRestore(backup, servers[0])
				time.Sleep(10 * time.Second)
				s.CrashAndRestore(backup)
				followStatus(s)
				s.ExpectIn(u.name(), late)
			})
		})
	}
}

func TestAServerOfTheChosenSideThatReturnsEmptyIsNotOfferedOverItsPartner(t *testing.T) {
	sim.TellOn(t, sim.Shapes[3], sim.OneUnit, func(s *sim.Story) {
		uses := bothWays(use{"ww", "aa"})
		s.CrashAndRestore(partSides(s, uses))
		for _, servers := range sideServers {
			s.Must(s.Stop(servers[0], true))
			s.Must(s.Wipe(servers[0]))
			s.Must(s.Start(servers[0]))
		}
		time.Sleep(30 * time.Second)
		followStatus(s)
		for _, u := range uses {
			expectOneSide(s, u)
		}
	})
}

// The other side's copies are at hand, but would make a mix with the units that have been accepted.
func TestStatusOffersNothingWhileTheChosenSideIsAway(t *testing.T) {
	sim.TellOn(t, sim.Shapes[3], sim.OneUnit, func(s *sim.Story) {
		u := use{"ww", "aa"}
		s.CrashAndRestore(partSides(s, []use{u}))
		for _, name := range sideServers[0] {
			s.Must(s.Stop(name, true))
		}
		time.Sleep(30 * time.Second)
		followStatus(s)
		for _, name := range sideServers[0] {
			s.Must(s.Start(name))
		}
		time.Sleep(30 * time.Second)
		followStatus(s)
		expectOneSide(s, u)
	})
}

// The idle side has two copies of the units that it accepted, and one of the others. One server has all four.
func TestUseAsideBringsBackAllOfASideThatWroteNothing(t *testing.T) {
	sim.TellOn(t, sim.Shapes[3], sim.OneUnit, func(s *sim.Story) {
		uses := bothWays(use{"a-a-", "wwww"})
		s.CrashAndRestore(partSides(s, uses))
		followStatus(s)
		for idle, u := range uses {
			server := sideServers[idle][0]
			risks, err := s.Admin().Aside(s.Context(), server)
			s.Must(err)
			_, err = s.Admin().UseAside(s.Context(), server, slices.DeleteFunc(risks, func(r admin.Risk) bool { return r.Volume != u.name() || r.Second }))
			s.Must(err)
			time.Sleep(10 * time.Second)
			s.ExpectIn(u.name(), u.view(idle))
		}
	})
}

// Each server is offered for one volume, and is the idle side of the other.
func TestTheSideThatIsNotOfferedCanBeAcceptedAfterTheOneThatIs(t *testing.T) {
	sim.TellOn(t, sim.Shapes[3], sim.OneUnit, func(s *sim.Story) {
		uses := bothWays(use{"ww", "aa"})
		s.CrashAndRestore(partSides(s, uses))
		for _, u := range uses {
			risks, err := s.Admin().Stuck(s.Context(), "s1")
			s.Must(err)
			risks = slices.DeleteFunc(risks, func(r admin.Risk) bool { return r.Volume == "v" })
			if len(risks) != 2 || risks[0].Volume != u.name() || risks[1].Volume != u.name() {
				s.Fatalf("s1 would be accepted for %+v, want %s", risks, u.name())
			}
			s.AcceptLoss("s1")
			time.Sleep(10 * time.Second)
			s.ExpectIn(u.name(), u.view(0))
		}
	})
}
