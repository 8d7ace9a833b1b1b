package copies

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// cutWorkstation cuts a workstation off from every node, or heals that.
func cutWorkstation(s *sim.Story, on bool, workstation string) {
	for _, name := range s.Names {
		s.Must(s.Cut([][2]string{{workstation, name}, {name, workstation}}, on))
	}
}

// revertUnseen reverts some servers while w1 is cut off and every gateway restarts. Then only w1's attach knows better.
func revertUnseen(s *sim.Story, revert func(), servers ...string) {
	cutWorkstation(s, true, "w1")
	for _, name := range slices.Concat(servers, s.Named("g")) {
		s.Must(s.Kill(name))
	}
	revert()
	for _, name := range s.Named("g") {
		s.Must(s.Start(name))
	}
}

// The attach that remembers is away until the copies that were reverted have been written, and their primary's term is over.
func TestAReceiptOutlastsLaterTerms(t *testing.T) {
	t.Parallel()
	for name, endTerm := range map[string]func(s *sim.Story){
		"restart": func(s *sim.Story) { s.Restart(s.A, s.B) },
		"swap":    func(s *sim.Story) { swapRoles(s) },
		"move": func(s *sim.Story) {
			s.DrainAway(s.B)
			s.DrainAway(s.A)
			s.Must(s.Kill(s.A))
			s.Must(s.Kill(s.B))
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
				c, detach := s.ConnectByAttach("w1")
				defer detach()
				s.Write(c, '1')
				revert := s.Snapshot(s.A, s.B)
				s.WithoutManagers(func() {
					s.Write(c, '2')
					revertUnseen(s, revert, s.A, s.B)
				})
				time.Sleep(10 * time.Second)
				other := s.Connect("w2", "g2")
				for range 5 {
					s.Write(other, '3')
				}
				endTerm(s)
				s.Write(other, '4')
				cutWorkstation(s, false, "w1")
				s.ExpectUnavailable(c)
				s.ExpectUnavailable(other)
				if record := s.Record(); !record.Forked() {
					s.Errorf("the floor is %v, though no disk has every write", record.Floor)
				}
			})
		})
	}
}

// A term that only moved the head has forked nothing, so the right disks are still welcome.
func TestTheRightDisksFollowATermThatWroteNothing(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		s.Write(c, '1')
		revert := s.Snapshot(s.A, s.B)
		var rightDisks func()
		s.WithoutManagers(func() {
			for range 3 {
				s.Write(c, '2')
			}
			rightDisks = s.Snapshot(s.A, s.B)
			revertUnseen(s, revert, s.A, s.B)
		})
		time.Sleep(10 * time.Second)
		other := s.Connect("w2", "g2")
		s.Expect(other, '1') // nothing in reach can tell
		swapRoles(s)
		cutWorkstation(s, false, "w1")
		s.ExpectUnavailable(c)
		rightDisks()
		s.Expect(other, '2')
	})
}

// Every gateway has forgotten, and the attach that remembers sends no request.
func TestAnIdleAttachExposesCopiesThatWerePutBack(t *testing.T) {
	t.Parallel()
	for name, late := range map[string]bool{"in reach": false, "late": true} {
		t.Run(name, func(t *testing.T) {
			sim.PairOrAlone(t, func(s *sim.Story, alone bool) {
				c, detach := s.ConnectByAttach("w1")
				defer detach()
				s.Write(c, '1')
				servers := s.CurrentCopies(c, alone)
				revert := s.Snapshot(servers...)
				s.WithoutManagers(func() {
					s.Write(c, '2')
					time.Sleep(time.Second)
					for _, name := range append(s.Named("g"), servers...) {
						s.Must(s.Kill(name))
					}
				})
				var cut [][2]string
				for _, name := range s.Names {
					cut = append(cut, [2]string{"w1", name}, [2]string{name, "w1"})
				}
				s.Must(s.Cut(cut, late))
				for _, name := range s.Named("g") {
					s.Must(s.Start(name))
				}
				s.Await("a gateway", func() bool {
					conn, err := s.Dial("w2", "g2")(s.Context())
					return err == nil && conn.Close() == nil
				})
				revert()
				if late {
					time.Sleep(10 * time.Second)
					s.Must(s.Cut(cut, false))
					time.Sleep(10 * time.Second)
				}
				s.ExpectUnavailable(s.Connect("w2", "g2"))
			})
		})
	}
}
