package owners

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// These are stories of what must not make the cluster forget a client's cache.

func TestAGoodbyeAfterADeletionDoesNotOpenTheNamesake(t *testing.T) {
	t.Parallel()
	for name, use := range map[string]func(*nbdclient.Client) error{
		"writes": func(c *nbdclient.Client) error { return c.Write(sim.BlockOf('1'), 0) },
		"reads":  func(c *nbdclient.Client) error { return c.Read(make([]byte, 4096), 0) },
	} {
		script := func(s *sim.Story, dial load.Dialer, _ func()) {
			c := s.Open(dial)
			s.Must(use(c))
			makeAgain(s, false)
			s.TakeTurn('2')
			s.ExpectError("a request to the deleted volume", use(c), nbd.EIO)
			c.Disconnect(s.Context())
			time.Sleep(time.Second)
			expectReadOnly(s, s.Open(dial))
		}
		t.Run(name, func(t *testing.T) { everyWay(t, script) })
		t.Run(name+", shared", func(t *testing.T) { eachSharedFront(t, script) })
	}
}

func TestAGoodbyeAfterABarDoesNotCount(t *testing.T) {
	everyWay(t, func(s *sim.Story, dial load.Dialer, _ func()) {
		c := s.Open(dial)
		s.Write(c, '1')
		s.Release(false)
		s.ExpectRefused(c)
		c.Disconnect(s.Context())
		makeAgain(s, false) // which has no bars
		s.TakeTurn('2')
		expectReadOnly(s, s.Open(dial))
	})
}

func TestAnIdleConnectionsGoodbyeDoesNotSpeakForALostOne(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		dial, detach := s.Socket("w1")
		defer detach()
		writing, idle := s.Open(dial), s.Open(dial)
		s.Write(writing, '1')
		writing.Close()
		time.Sleep(time.Second)
		idle.Disconnect(s.Context())
		expectOwner(s, "w1")

		writing, idle = s.Open(dial), s.Open(dial)
		idle.Close()
		time.Sleep(time.Second)
		s.Write(writing, '2')
		writing.Disconnect(s.Context())
		expectOwner(s, "")
	})
}

func TestAnOutdatedProcessStaysSoOnceTheVolumeIsShared(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		dial, detach := s.Socket("w1")
		s.Expect(s.Open(dial), 0)
		detach()
		s.TakeTurn('1')
		time.Sleep(10 * time.Second)
		_, err := s.Admin().SetShared(s.Context(), "v", true)
		s.Must(err)
		dial, detach = s.Socket("w1")
		defer detach()
		expectReadOnly(s, s.Connect("w1+b", "w1")) // it may be that process's client, behind a relay
		s.Readmit("w1")
		expectReadOnly(s, s.Open(dial))
		s.Connect("w1+b", "w1").Close()
		s.Write(s.Connect("w1+b", "w1"), '2')
	})
}

func TestAGuestThatWasTakenForCrashedIsOutdatedByItsNextRun(t *testing.T) {
	t.Parallel()
	for name, noBar := range map[string]bool{"no bar": true, "readmitted": false} {
		t.Run(name, func(t *testing.T) {
			everyWay(t, func(s *sim.Story, dial load.Dialer, restart func()) {
				for _, start := range []string{"first", "second"} {
					s.Write(s.Boot(dial, start), '1')
					identity := s.Ownership().Owner.Identity
					restart()
					if s.Release(noBar); !noBar {
						_, err := s.Admin().Readmit(s.Context(), "v", identity)
						s.Must(err)
					}
				}
				third := s.Boot(dial, "third")
				s.Write(third, '2')
				third.Disconnect(s.Context())
				expectReadOnly(s, s.Boot(dial, "second"))
				if noBar { // a readmission also clears the runs that are outdated by then
					expectReadOnly(s, s.Boot(dial, "first"))
				}
				s.Write(s.Boot(dial, "fourth"), '3')
			})
		})
	}
}

func TestTheGoodbyeOfAReplacedRunDoesNotShutItsSuccessorOut(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		dial := s.Dial("w1", "g1")
		first := s.Boot(dial, "first")
		s.Release(true)
		second := s.Boot(dial, "second")
		first.Disconnect(s.Context())
		second.Close()
		s.Write(s.Boot(dial, "second"), '1')
	})
}

func TestAGuestWithAStartIsNoReturnOfOneWithout(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.Write(s.OpenToOwn(s.Dial("w1", "g1")), '1')
		s.Restart("g1")
		expectReadOnly(s, s.Boot(s.Dial("w2", "g2"), "second"))
		s.Write(s.OpenToOwn(s.Dial("w1", "g1")), '2')
	})
}

func TestASavedGuestIsOutdatedByAToolWithItsTag(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		dial := s.Dial("w1", "g1")
		s.Boot(dial, "first").Disconnect(s.Context())
		for range 2 {
			tool := s.Tagged(dial, "guest")
			s.Write(tool, '1')
			tool.Disconnect(s.Context())
		}
		expectReadOnly(s, s.Boot(dial, "second"))
	})
}

func TestAMigrationsTargetIsHungUpOnWithoutOwnToo(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		target := s.Tagged(s.Dial("w2", "g2"), "guest")
		s.Write(s.Tagged(s.Dial("w1", "g1"), "guest"), '1')
		s.ExpectHungUpOn(target, target.Write(sim.BlockOf('2'), 0))
		s.Write(s.Tagged(s.Dial("w2", "g2"), "guest"), '2')
	})
}

func TestTheFirstWriteOfAClosedConnectionReplacesNobody(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		earlier := s.Connect("w1", "g1")
		later, conn := s.SlowConnect("w1", "g1")
		conn.Latency = 5 * time.Second
		sim.StartWrite(s, later, 'x')
		time.Sleep(time.Second)
		s.Slowly(time.Minute, later.Close)
		s.Write(earlier, '1')
		time.Sleep(10 * time.Second)
		s.Expect(earlier, '1')
		s.Write(earlier, '2')
	})
}

func TestASavedGuestOnASocketIsOutdatedThoughItKeepsItsStart(t *testing.T) {
	t.Parallel()
	for name, other := range map[string][2]string{"another machine": {"w2", "g2"}, "another process": {"w1+x", "w1"}} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				_, detach := s.Socket("w1")
				defer detach()
				s.OpenToOwn(s.Dial("w1", "w1")).Close() // after a crash it needs no operator
				for _, process := range []string{"w1+b", "w1+c"} {
					c := s.OpenToOwn(s.Dial(process, "w1"))
					s.Write(c, '1')
					c.Disconnect(s.Context())
				}
				c := s.Connect(other[0], other[1])
				s.Write(c, '2')
				c.Disconnect(s.Context())
				expectReadOnly(s, s.OpenToOwn(s.Dial("w1+d", "w1")))
				_, err := s.Admin().Readmit(s.Context(), "v", "w1/guest")
				s.Must(err)
				s.Write(s.OpenToOwn(s.Dial("w1+d", "w1")), '3')
			})
		})
	}
}
