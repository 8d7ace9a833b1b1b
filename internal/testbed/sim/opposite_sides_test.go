package sim

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
)

// Opposite restores leave s1 and s2 each with a copy of every unit. Which has the higher epochs is chance, so each case is run both ways.
var sideServers = [2][]string{{"s1", "s3"}, {"s2", "s4"}}

// A use says what each side does with each unit of a volume. It leaves it waiting (-), accepts it (a), and writes (w), empties (e) or reads it (r) as well.
type use [2]string

// view returns what the side last had in the volume. A unit that waits gives errors.
func (u use) view(side int) map[int64]byte {
	view := map[int64]byte{}
	for i, did := range u[side] {
		view[int64(i)*mib] = map[rune]byte{'-': 'o', 'a': 'o', 'r': 'o', 'w': '1' + byte(side), 'e': 0}[did]
	}
	return view
}

func (u use) name() string { return "v" + u[0] + "x" + u[1] + "x" }

// partSides makes a volume for each use, and has both sides go through them. It returns the backup that they started from.
func (s *story) partSides(uses []use, then ...func(side int)) admin.Backup {
	for _, name := range []string{"s3", "s4"} {
		s.must(s.Stop(name, true))
	}
	time.Sleep(30 * time.Second)
	for _, u := range uses {
		s.create(admin.NewVolume{Name: u.name(), Size: int64(len(u[0])) * mib, UnitSize: mib, Shared: true})
		s.writeTo(u.name(), use{strings.Repeat("a", len(u[0]))}.view(0))
	}
	for _, name := range []string{"s3", "s4"} {
		s.must(s.Start(name))
	}
	time.Sleep(30 * time.Second)
	backup := s.backUpManagers()
	for side := range sideServers {
		s.crashAndRestore(backup, sideServers[1-side]...)
		for _, u := range uses {
			s.goThrough(u, side)
		}
		time.Sleep(10 * time.Second)
		for _, do := range then {
			do(side)
		}
	}
	return backup
}

func (s *story) goThrough(u use, side int) {
	server := sideServers[side][0]
	risks, err := s.Admin().Stuck(s.Context(), server)
	s.must(err)
	_, err = s.Admin().AcceptLoss(s.Context(), server, slices.DeleteFunc(risks, func(r admin.Risk) bool {
		return r.Volume != u.name() || u[side][r.Unit.Index()] == '-'
	}))
	s.must(err)
	time.Sleep(5 * time.Second)
	c, err := s.tryToOpen(u.name())
	s.must(err)
	for i, did := range u[side] {
		switch offset := int64(i) * mib; did {
		case 'w':
			s.must(c.Write(blockOf(u.view(side)[offset]), offset))
		case 'e':
			s.must(c.Zero(offset, mib))
		case 'r':
			s.byteAt(c, offset)
		}
	}
	c.Disconnect(s.Context())
}

// followStatus runs each command that status prints, once.
func (s *story) followStatus() {
	var servers []string
	for _, w := range s.status().Waits {
		if server, is := strings.CutPrefix(w.Command, "causeway node accept-loss "); is && !slices.Contains(servers, server) {
			servers = append(servers, server)
		}
	}
	for _, server := range servers {
		s.acceptLoss(server)
	}
	time.Sleep(10 * time.Second)
}

// expectOneSide checks that a volume is as one of the sides that wrote it had it.
func (s *story) expectOneSide(u use) {
	s.Helper()
	c, err := s.tryToOpen(u.name())
	s.must(err)
	defer c.Disconnect(s.Context())
	got := map[int64]byte{}
	for offset := range u.view(0) {
		got[offset] = s.byteAt(c, offset)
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
	uses := bothWays(use{"wewe", "aaaa"}, use{"wwww", "a-a-"}, use{"w-w-", "-w-w"}, use{"wwaa", "awwa"}, use{"ewaa", "aawa"})
	for name, restores := range map[string][][]string{
		"a third":                 {nil},
		"a fourth":                {nil, nil},
		"one side again, and all": {sideServers[0], nil},
	} {
		t.Run(name, func(t *testing.T) {
			tellOn(t, shapes[3], oneUnit, func(s *story) {
				backup := s.partSides(uses)
				for _, gone := range restores {
					s.crashAndRestore(backup, gone...)
				}
				s.followStatus()
				for _, u := range uses {
					s.expectOneSide(u)
				}
			})
		})
	}
}

// A read brings its client's fence into the unit's table of writers.
func TestASideThatOnlyReadAVolumeIsNotOfferedOverTheOneThatWroteIt(t *testing.T) {
	tellOn(t, shapes[3], oneUnit, func(s *story) {
		uses := bothWays(use{"ww", "rr"})
		s.crashAndRestore(s.partSides(uses))
		s.followStatus()
		for _, u := range uses {
			s.expectOneSide(u)
		}
	})
}

// The writing side's second server misses its last writes, and the third restore has only that one.
func TestStatusOffersTheChosenSidesNewerCopyWhenItReturns(t *testing.T) {
	for side, servers := range sideServers {
		t.Run(servers[0], func(t *testing.T) {
			tellOn(t, shapes[3], oneUnit, func(s *story) {
				u, late := bothWays(use{"ww", "aa"})[side], map[int64]byte{0: 'l', mib: 'l'}
				backup := s.partSides([]use{u}, func(now int) {
					if now == side {
						s.must(s.Stop(servers[1], true))
						time.Sleep(30 * time.Second)
						s.writeTo(u.name(), late)
					}
				})
				s.crashAndRestore(backup, servers[0])
				time.Sleep(10 * time.Second)
				s.crashAndRestore(backup)
				s.followStatus()
				s.expectIn(u.name(), late)
			})
		})
	}
}

func TestAServerOfTheChosenSideThatReturnsEmptyIsNotOfferedOverItsPartner(t *testing.T) {
	tellOn(t, shapes[3], oneUnit, func(s *story) {
		uses := bothWays(use{"ww", "aa"})
		s.crashAndRestore(s.partSides(uses))
		for _, servers := range sideServers {
			s.must(s.Stop(servers[0], true))
			s.must(s.Wipe(servers[0]))
			s.must(s.Start(servers[0]))
		}
		time.Sleep(30 * time.Second)
		s.followStatus()
		for _, u := range uses {
			s.expectOneSide(u)
		}
	})
}

// The other side's copies are at hand, but would make a mix with the units that have been accepted.
func TestStatusOffersNothingWhileTheChosenSideIsAway(t *testing.T) {
	tellOn(t, shapes[3], oneUnit, func(s *story) {
		u := use{"ww", "aa"}
		s.crashAndRestore(s.partSides([]use{u}))
		for _, name := range sideServers[0] {
			s.must(s.Stop(name, true))
		}
		time.Sleep(30 * time.Second)
		s.followStatus()
		for _, name := range sideServers[0] {
			s.must(s.Start(name))
		}
		time.Sleep(30 * time.Second)
		s.followStatus()
		s.expectOneSide(u)
	})
}

// The idle side has two copies of the units that it accepted, and one of the others. One server has all four.
func TestUseAsideBringsBackAllOfASideThatWroteNothing(t *testing.T) {
	tellOn(t, shapes[3], oneUnit, func(s *story) {
		uses := bothWays(use{"a-a-", "wwww"})
		s.crashAndRestore(s.partSides(uses))
		s.followStatus()
		for idle, u := range uses {
			server := sideServers[idle][0]
			risks, err := s.Admin().Aside(s.Context(), server)
			s.must(err)
			_, err = s.Admin().UseAside(s.Context(), server, slices.DeleteFunc(risks, func(r admin.Risk) bool { return r.Volume != u.name() || r.Second }))
			s.must(err)
			time.Sleep(10 * time.Second)
			s.expectIn(u.name(), u.view(idle))
		}
	})
}

// Each server is offered for one volume, and is the idle side of the other.
func TestTheSideThatIsNotOfferedCanBeAcceptedAfterTheOneThatIs(t *testing.T) {
	tellOn(t, shapes[3], oneUnit, func(s *story) {
		uses := bothWays(use{"ww", "aa"})
		s.crashAndRestore(s.partSides(uses))
		for _, u := range uses {
			risks, err := s.Admin().Stuck(s.Context(), "s1")
			s.must(err)
			risks = slices.DeleteFunc(risks, func(r admin.Risk) bool { return r.Volume == "v" })
			if len(risks) != 2 || risks[0].Volume != u.name() || risks[1].Volume != u.name() {
				s.Fatalf("s1 would be accepted for %+v, want %s", risks, u.name())
			}
			s.acceptLoss("s1")
			time.Sleep(10 * time.Second)
			s.expectIn(u.name(), u.view(0))
		}
	})
}
