package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

// These are stories of what must not make the cluster forget a client's cache.

func TestAGoodbyeAfterADeletionDoesNotOpenTheNamesake(t *testing.T) {
	for name, use := range map[string]func(*nbdclient.Client) error{
		"writes": func(c *nbdclient.Client) error { return c.Write(blockOf('1'), 0) },
		"reads":  func(c *nbdclient.Client) error { return c.Read(make([]byte, 4096), 0) },
	} {
		script := func(s *story, dial load.Dialer, _ func()) {
			c := s.open(dial)
			s.must(use(c))
			s.makeAgain(false)
			s.takeTurn('2')
			s.expectError("a request to the deleted volume", use(c), nbd.EIO)
			c.Disconnect(s.Context())
			time.Sleep(time.Second)
			s.expectReadOnly(s.open(dial))
		}
		t.Run(name, func(t *testing.T) { everyWay(t, script) })
		t.Run(name+", shared", func(t *testing.T) { eachSharedFront(t, script) })
	}
}

func TestAGoodbyeAfterABarDoesNotCount(t *testing.T) {
	everyWay(t, func(s *story, dial load.Dialer, _ func()) {
		c := s.open(dial)
		s.write(c, '1')
		s.release(false)
		s.expectRefused(c)
		c.Disconnect(s.Context())
		s.makeAgain(false) // which has no bars
		s.takeTurn('2')
		s.expectReadOnly(s.open(dial))
	})
}

func TestAnIdleConnectionsGoodbyeDoesNotSpeakForALostOne(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		dial, detach := s.socket("w1")
		defer detach()
		writing, idle := s.open(dial), s.open(dial)
		s.write(writing, '1')
		writing.Close()
		time.Sleep(time.Second)
		idle.Disconnect(s.Context())
		s.expectOwner("w1")

		writing, idle = s.open(dial), s.open(dial)
		idle.Close()
		time.Sleep(time.Second)
		s.write(writing, '2')
		writing.Disconnect(s.Context())
		s.expectOwner("")
	})
}

func TestAnOutdatedProcessStaysSoOnceTheVolumeIsShared(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		dial, detach := s.socket("w1")
		s.expect(s.open(dial), 0)
		detach()
		s.takeTurn('1')
		time.Sleep(10 * time.Second)
		_, err := s.Admin().SetShared(s.Context(), "v", true)
		s.must(err)
		dial, detach = s.socket("w1")
		defer detach()
		s.expectReadOnly(s.open(dial))
		s.connect("w1+b", "w1").Close()
		s.write(s.connect("w1+b", "w1"), '2')
	})
}

func TestAGuestThatWasTakenForCrashedIsOutdatedByItsNextRun(t *testing.T) {
	for name, noBar := range map[string]bool{"no bar": true, "readmitted": false} {
		t.Run(name, func(t *testing.T) {
			everyWay(t, func(s *story, dial load.Dialer, restart func()) {
				for _, start := range []string{"first", "second"} {
					s.write(s.boot(dial, start), '1')
					identity := s.ownership().Owner.Identity
					restart()
					if s.release(noBar); !noBar {
						_, err := s.Admin().Readmit(s.Context(), "v", identity)
						s.must(err)
					}
				}
				third := s.boot(dial, "third")
				s.write(third, '2')
				third.Disconnect(s.Context())
				s.expectReadOnly(s.boot(dial, "second"))
				if noBar { // a readmission also clears the runs that are outdated by then
					s.expectReadOnly(s.boot(dial, "first"))
				}
				s.write(s.boot(dial, "fourth"), '3')
			})
		})
	}
}

func TestTheGoodbyeOfAReplacedRunDoesNotShutItsSuccessorOut(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		dial := s.Dial("w1", "g1")
		first := s.boot(dial, "first")
		s.release(true)
		second := s.boot(dial, "second")
		first.Disconnect(s.Context())
		second.Close()
		s.write(s.boot(dial, "second"), '1')
	})
}

func TestAGuestWithAStartIsNoReturnOfOneWithout(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		s.write(s.openToOwn(s.Dial("w1", "g1")), '1')
		s.restart("g1")
		s.expectReadOnly(s.boot(s.Dial("w2", "g2"), "second"))
		s.write(s.openToOwn(s.Dial("w1", "g1")), '2')
	})
}

func TestASavedGuestIsOutdatedByAToolWithItsTag(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		dial := s.Dial("w1", "g1")
		s.boot(dial, "first").Disconnect(s.Context())
		for range 2 {
			tool := s.tagged(dial, "guest")
			s.write(tool, '1')
			tool.Disconnect(s.Context())
		}
		s.expectReadOnly(s.boot(dial, "second"))
	})
}

func TestAMigrationsTargetIsHungUpOnWithoutOwnToo(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		target := s.tagged(s.Dial("w2", "g2"), "guest")
		s.write(s.tagged(s.Dial("w1", "g1"), "guest"), '1')
		s.expectHungUpOn(target, target.Write(blockOf('2'), 0))
		s.write(s.tagged(s.Dial("w2", "g2"), "guest"), '2')
	})
}

func TestTheFirstWriteOfAClosedConnectionReplacesNobody(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		earlier := s.connect("w1", "g1")
		later, conn := s.slowConnect("w1", "g1")
		conn.latency = 5 * time.Second
		startWrite(s, later, 'x')
		time.Sleep(time.Second)
		s.slowly(time.Minute, later.Close)
		s.write(earlier, '1')
		time.Sleep(10 * time.Second)
		s.expect(earlier, '1')
		s.write(earlier, '2')
	})
}

func TestASavedGuestOnASocketIsOutdatedWithoutAStart(t *testing.T) {
	for name, other := range map[string][2]string{"another machine": {"w2", "g2"}, "another process": {"w1+x", "w1"}} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				_, detach := s.socket("w1")
				defer detach()
				s.openToOwn(s.Dial("w1", "w1")).Close() // after a crash it needs no operator
				for _, process := range []string{"w1+b", "w1+c"} {
					c := s.openToOwn(s.Dial(process, "w1"))
					s.write(c, '1')
					c.Disconnect(s.Context())
				}
				c := s.connect(other[0], other[1])
				s.write(c, '2')
				c.Disconnect(s.Context())
				s.expectReadOnly(s.openToOwn(s.Dial("w1+d", "w1")))
				_, err := s.Admin().Readmit(s.Context(), "v", "w1")
				s.must(err)
				s.write(s.openToOwn(s.Dial("w1+d", "w1")), '3')
			})
		})
	}
}
