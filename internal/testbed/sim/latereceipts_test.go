package sim

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
)

// cutWorkstation cuts a workstation off from every node, or heals that.
func (s *story) cutWorkstation(on bool, workstation string) {
	for _, name := range s.names {
		s.must(s.Cut([][2]string{{workstation, name}, {name, workstation}}, on))
	}
}

// putBackUnseen puts some servers back while w1 is cut off and every gateway restarts. Then only w1's attach knows better.
func (s *story) putBackUnseen(putBack func(), servers ...string) {
	s.cutWorkstation(true, "w1")
	for _, name := range slices.Concat(servers, s.named("g")) {
		s.must(s.kill(name))
	}
	putBack()
	for _, name := range s.named("g") {
		s.must(s.Start(name))
	}
}

// The attach that remembers is away until the copies that were put back have been written, and their primary's term is over.
func TestAReceiptOutlastsLaterTerms(t *testing.T) {
	for name, endTerm := range map[string]func(s *story){
		"restart": func(s *story) { s.restart(s.a, s.b) },
		"swap":    func(s *story) { s.swapRoles() },
		"move": func(s *story) {
			s.drainAway(s.b)
			s.drainAway(s.a)
			s.must(s.kill(s.a))
			s.must(s.kill(s.b))
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{Shared: true}, func(s *story) {
				c, detach := s.attach("w1")
				defer detach()
				s.write(c, '1')
				putBack := s.snapshot(s.a, s.b)
				s.withoutManagers(func() {
					s.write(c, '2')
					s.putBackUnseen(putBack, s.a, s.b)
				})
				time.Sleep(10 * time.Second)
				other := s.connect("w2", "g2")
				for range 5 {
					s.write(other, '3')
				}
				endTerm(s)
				s.write(other, '4')
				s.cutWorkstation(false, "w1")
				s.expectUnavailable(c)
				s.expectUnavailable(other)
				if record := s.record(); !record.Forked() {
					s.Errorf("the floor is %v, though no disk has every write", record.Floor)
				}
			})
		})
	}
}

// A term that only moved the head has forked nothing, so the right disks are still welcome.
func TestTheRightDisksFollowATermThatWroteNothing(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		c, detach := s.attach("w1")
		defer detach()
		s.write(c, '1')
		putBack := s.snapshot(s.a, s.b)
		var rightDisks func()
		s.withoutManagers(func() {
			for range 3 {
				s.write(c, '2')
			}
			rightDisks = s.snapshot(s.a, s.b)
			s.putBackUnseen(putBack, s.a, s.b)
		})
		time.Sleep(10 * time.Second)
		other := s.connect("w2", "g2")
		s.expect(other, '1') // nothing in reach can tell
		s.swapRoles()
		s.cutWorkstation(false, "w1")
		s.expectUnavailable(c)
		rightDisks()
		s.expect(other, '2')
	})
}

// Every gateway has forgotten, and the attach that remembers sends no request.
func TestAnIdleAttachExposesCopiesThatWerePutBack(t *testing.T) {
	for name, late := range map[string]bool{"in reach": false, "late": true} {
		t.Run(name, func(t *testing.T) {
			pairOrAlone(t, func(s *story, alone bool) {
				c, detach := s.attach("w1")
				defer detach()
				s.write(c, '1')
				servers := s.currentCopies(c, alone)
				putBack := s.snapshot(servers...)
				s.withoutManagers(func() {
					s.write(c, '2')
					time.Sleep(time.Second)
					for _, name := range append(s.named("g"), servers...) {
						s.must(s.kill(name))
					}
				})
				var cut [][2]string
				for _, name := range s.names {
					cut = append(cut, [2]string{"w1", name}, [2]string{name, "w1"})
				}
				s.must(s.Cut(cut, late))
				for _, name := range s.named("g") {
					s.must(s.Start(name))
				}
				s.await("a gateway", func() bool {
					conn, err := s.Dial("w2", "g2")(s.Context())
					return err == nil && conn.Close() == nil
				})
				putBack()
				if late {
					time.Sleep(10 * time.Second)
					s.must(s.Cut(cut, false))
					time.Sleep(10 * time.Second)
				}
				s.expectUnavailable(s.connect("w2", "g2"))
			})
		})
	}
}
