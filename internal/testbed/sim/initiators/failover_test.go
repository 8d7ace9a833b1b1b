package initiators

import (
	"errors"
	"testing"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster/iqn"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/iscsiclient"
	"causeway/internal/testbed/sim"
)

const movedTemporarily, unavailable = iscsiclient.Refused(0x0101), iscsiclient.Refused(0x0301)

// withPortals restarts some gateways, which then state their portals.
func withPortals(s *sim.Story, gateways ...string) {
	s.Portals.Store(true)
	s.Restart(gateways...)
	s.Whole()
}

func trySession(s *sim.Story, host, gateway string, number byte) (*iscsiclient.Client, error) {
	c := iscsiclient.New(dial(s, host, gateway))
	c.IDNumber = number
	s.Cleanup(c.Drop)
	return c, c.Finish("InitiatorName="+nameOf(host), "TargetName="+iqn.Target{Volume: "v"}.String())
}

// followRedirect logs in at a gateway that must name another, and then there.
func followRedirect(s *sim.Story, host, from string) (_ *iscsiclient.Client, to string) {
	s.Helper()
	c, err := trySession(s, host, from, 0)
	for _, name := range s.Besides("g", from) {
		if errors.Is(err, movedTemporarily) && c.Redirect == sim.PortalOf(name).String()+",1" {
			return logIn(s, host, name), name
		}
	}
	s.Fatalf("the login at %s gave %v, and named %q", from, err, c.Redirect)
	return nil, ""
}

func drain(s *sim.Story, gateway string) {
	_, err := s.Admin().Drain(s.Context(), gateway, true)
	s.Must(err)
}

func ownedAndShared(t *testing.T, story func(s *sim.Story)) {
	for name, shared := range map[string]bool{"owned": false, "shared": true} {
		t.Run(name, func(t *testing.T) { sim.Tell(t, admin.NewVolume{Shared: shared}, story) })
	}
}

func TestADrainSendsASessionToAGatewayThatStays(t *testing.T) {
	ownedAndShared(t, func(s *sim.Story) {
		withPortals(s, s.Named("g")...)
		c := logIn(s, "w1", "g1")
		s.Must(write(c, '1'))
		drain(s, "g2")
		drain(s, "g1")
		s.Within(200*time.Millisecond, "the move", func() {
			<-c.Closed()
			moved, to := followRedirect(s, "w1", "g1")
			if s.Must(write(moved, '2')); to != "g3" {
				s.Errorf("it was sent to %s, which is draining too", to)
			}
			expect(s, moved, '2')
		})
	})
}

// The write that the gateway still holds is released when its links heal, after the initiator has written again elsewhere.
func TestAGatewayThatIsCutOffSendsAWaitingSessionAway(t *testing.T) {
	ownedAndShared(t, func(s *sim.Story) {
		withPortals(s, s.Named("g")...)
		c, idle := logIn(s, "w1", "g1"), logInOn(s, dial(s, "w2", "g1"), nameOf("w2"), true)
		s.Must(write(c, '1'))
		s.Isolate(true, "g1")
		held := c.Write(0, sim.BlockOf('!')).Start()
		var moved *iscsiclient.Client
		s.Within(7*time.Second, "the move", func() {
			if err := held.Wait(); !errors.Is(err, iscsiclient.ErrClosed) {
				s.Fatalf("the write gave %v", err)
			}
			moved, _ = followRedirect(s, "w1", "g1")
			s.Must(write(moved, '2'))
		})
		if s.Process("g1").Gateway.Serves() == nil || wait.Happened(idle.Closed()) {
			s.Error("the gateway would keep its address, or has hung up on a session that asked for nothing")
		}
		s.Isolate(false, "g1")
		time.Sleep(20 * time.Second)
		expect(s, moved, '2')
		expect(s, idle, '2')
		s.Must(s.Process("g1").Gateway.Serves())
	})
}

func TestGatewaysThatAreCutOffKeepNoInitiatorBetweenThem(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		withPortals(s, s.Named("g")...)
		cut := []string{"g1", "g2"}
		s.CutBetween(true, cut, s.Besides("", cut...))
		time.Sleep(10 * time.Second)
		const logins = 40 // so that chance fails this once in 10^11 runs
		for _, host := range []string{"w1", "w2", "w3", "w4"} {
			sentOn := false
			for range logins {
				c, err := trySession(s, host, "g1", 0)
				sentOn = sentOn || errors.Is(err, movedTemporarily) && c.Redirect == sim.PortalOf("g3").String()+",1"
			}
			if !sentOn {
				s.Errorf("%s was never sent to the gateway that serves", host)
			}
		}
	})
}

func TestASessionStaysIfItHasNowhereBetterToGo(t *testing.T) {
	for name, trouble := range map[string]func(s *sim.Story){
		"no other has a portal": func(s *sim.Story) { s.Portals.Store(false); s.Restart("g2", "g3"); s.Whole(); drain(s, "g1") },
		"the managers are dead": func(s *sim.Story) { s.EachManager(s.Kill) },
		"its links are detours": func(s *sim.Story) { s.CutBetween(true, []string{"g1"}, s.Named("s")) },
		"both": func(s *sim.Story) {
			s.CutBetween(true, []string{"g1"}, s.Named("s"))
			time.Sleep(10 * time.Second)
			s.EachManager(s.Kill)
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				withPortals(s, s.Named("g")...)
				c := logIn(s, "w1", "g1")
				s.Must(write(c, '1'))
				trouble(s)
				for range 5 {
					time.Sleep(2 * time.Second)
					s.Must(s.Process("g1").Gateway.Serves())
					s.Must(write(c, '2'))
				}
			})
		})
	}
}

// Only the session that owned the volume may free it. Another of that machine may be a look, while the first is still mounted.
func TestAnOwnerThatHasChangedGatewaysFreesItsVolumeWithoutWriting(t *testing.T) {
	for name, number := range map[string]byte{"the same session": 1, "a second session": 2} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				c, err := trySession(s, "w1", "g1", 1)
				s.Must(err)
				s.Must(write(c, '1'))
				s.Must(s.Kill("g1"))
				c, err = trySession(s, "w1", "g2", number)
				s.Must(err)
				expect(s, c, '1')
				s.Must(c.Logout())
				protected, err := logIn(s, "w2", "g3").WriteProtected()
				if s.Must(err); protected != (number != 1) {
					s.Errorf("for the next machine, write-protected is %v", protected)
				}
			})
		})
	}
}

func TestADrainLeavesASessionThatWouldLoseItsRights(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		withPortals(s, s.Named("g")...)
		untagged := logInAsGuest(s, "g1", qemu)
		s.Must(write(untagged, '1'))
		waiting := logIn(s, "w2", "g1")
		drain(s, "g1")
		time.Sleep(3 * time.Second)
		s.Must(write(untagged, '2'))
		expect(s, waiting, '2')
	})
}

func TestADrainLeavesASharedWriterWhoseWriteWaits(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		withPortals(s, s.Named("g")...)
		c := logIn(s, "w1", "g1")
		s.Must(write(c, '1'))
		s.Isolate(true, s.A, s.B)
		held := c.Write(0, sim.BlockOf('2')).Start()
		time.Sleep(time.Second)
		drain(s, "g1")
		time.Sleep(2 * time.Second)
		s.Isolate(false, s.A, s.B)
		s.Must(held.Wait())
		s.Within(time.Second, "the move after that write", func() { <-c.Closed() })
	})
}

func TestADrainLeavesASharedWriterWhileAnyUnitIsNotServed(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		withPortals(s, s.Named("g")...)
		c := logIn(s, "w1", "g1")
		s.Must(write(c, '1'))
		s.Isolate(true, s.A, s.B)
		drain(s, "g1")
		time.Sleep(5 * time.Second)
		if wait.Happened(c.Closed()) {
			s.Error("it was sent away, though no login could succeed")
		}
		s.Isolate(false, s.A, s.B)
		s.Within(10*time.Second, "the move", func() { <-c.Closed() })
	})
}

func TestASessionOutlastsABriefCutWhileThereIsNoLeader(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		withPortals(s, s.Named("g")...)
		c := logIn(s, "w1", "g1")
		s.Must(write(c, '1'))
		s.EachManager(s.Kill)
		time.Sleep(10 * time.Second)
		s.Must(write(c, '2'))
		s.Isolate(true, "g1")
		held := c.Write(0, sim.BlockOf('3')).Start()
		time.Sleep(3 * time.Second)
		s.Isolate(false, "g1")
		s.Must(held.Wait())
	})
}
