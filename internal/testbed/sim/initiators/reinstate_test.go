package initiators

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/cluster/iqn"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/iscsiclient"
	"causeway/internal/testbed/sim"
)

// In these stories an initiator gives a write up and logs in again. It writes nothing more, and a colleague then has the block.

// The old session's gateway is still trying to send the write when its links heal.
func TestALoginToASharedVolumeFencesTheSessionThatItsHostGaveUp(t *testing.T) {
	for name, session := range map[string]func(s *sim.Story, portal string) *iscsiclient.Client{
		"host":  func(s *sim.Story, portal string) *iscsiclient.Client { return logIn(s, "w1", portal) },
		"guest": func(s *sim.Story, portal string) *iscsiclient.Client { return logInAsGuest(s, portal, nameOf("guest")) },
		"bare":  func(s *sim.Story, portal string) *iscsiclient.Client { return logInAsGuest(s, portal, qemu) },
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
				c, other := session(s, "g1"), logIn(s, "w2", "g2")
				err := write(c, '1')
				if name != "bare" || err != writeProtected {
					s.Must(err)
				}
				s.Isolate(true, "g1")
				c.Write(0, sim.BlockOf('!')).Start()
				time.Sleep(time.Second)
				session(s, "g2")
				s.Must(write(other, '2'))
				s.Isolate(false, "g1")
				time.Sleep(20 * time.Second)
				expect(s, other, '2')
			})
		})
	}
}

func TestQEMUsBareNameOnlyReadsASharedVolume(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		_, detach := s.Socket("w1")
		defer detach()
		turn(s, logIn(s, "w2", "g2"), '2')
		for _, portal := range []string{"g1", "w1"} {
			c := logInAsGuest(s, portal, qemu)
			expect(s, c, '2')
			expectProtected(s, c)
		}
	})
}

// Its lost session stays the owner. So nobody writes until a release, and that fences it.
func TestAWriteUnderQEMUsBareNameNeverLandsOnTheNextOwners(t *testing.T) {
	for _, portal := range []string{"g1", "w1"} {
		t.Run(portal, func(t *testing.T) {
			sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
				_, detach := s.Socket("w1")
				defer detach()
				c := logInAsGuest(s, portal, qemu)
				s.Must(write(c, '1'))
				s.Isolate(true, portal)
				c.Write(0, sim.BlockOf('!')).Start()
				time.Sleep(time.Second)
				expectProtected(s, logInAsGuestOn(s, dial(s, "w3", "g2"), qemu))
				expectProtected(s, logIn(s, "w2", "g2"))
				s.Release(true)
				other := logIn(s, "w2", "g2")
				s.Must(write(other, '2'))
				s.Isolate(false, portal)
				time.Sleep(20 * time.Second)
				expect(s, other, '2')
			})
		})
	}
}

func TestAWriteHeldInARelayNeverLandsOnAColleaguesOnceItsHostHasLoggedIn(t *testing.T) {
	for _, portals := range [][2]string{{"g1", "g1"}, {"g1", "g2"}, {"w1", "w1"}} {
		t.Run(fmt.Sprint(portals), func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
				_, detach := s.Socket("w1")
				defer detach()
				other, r := logIn(s, "w2", "g2"), holdWrite(s, portals[0])
				c := logIn(s, "w1", portals[1])
				s.Must(write(other, '2'))
				s.Must(r.deliver())
				time.Sleep(time.Minute)
				expect(s, other, '2')
				turn(s, c, '3')
			})
		})
	}
}

// holdWrite leaves a write of w1's in a relay, on a session that has written before and now answers nothing.
func holdWrite(s *sim.Story, portal string) *relay {
	r := &relay{Conn: dial(s, "w1", portal)}
	c := logInOn(s, r, nameOf("w1"), false)
	s.Must(write(c, '1'))
	r.pause()
	c.Deaf.Store(true)
	c.Write(0, sim.BlockOf('!')).Start()
	return r
}

// tryLogIn reports whether w1's login was accepted.
func tryLogIn(s *sim.Story, portal string) bool {
	conn := dial(s, "w1", portal)
	s.Cleanup(func() { _ = conn.Close() })
	_, err := iscsiclient.Login(conn, nameOf("w1"), iqn.Target{Volume: "v"}.String())
	return err == nil
}

// The log has the fence, but the unit is cut off with both the old session and the colleague.
func TestALoginToASharedVolumeWaitsUntilItsUnitsHaveTheFence(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		other, r := logIn(s, "w2", "g1"), holdWrite(s, "g1")
		s.Isolate(true, "g1", s.A, s.B)
		accepted := tryLogIn(s, "g2")
		if accepted || tryLogIn(s, "g2") { // the second finds the old session already fenced in the log
			s.Must(write(other, '2'))
			s.Must(r.deliver())
			time.Sleep(time.Second)
			expect(s, other, '2')
		}
		s.Isolate(false, "g1", s.A, s.B)
		time.Sleep(30 * time.Second)
		c := logIn(s, "w1", "g2")
		s.Must(write(other, '3'))
		s.Must(r.deliver())
		time.Sleep(time.Minute)
		expect(s, other, '3')
		turn(s, c, '4')
	})
}

func TestALoginToASharedVolumeGoesOnWithoutADeadServer(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		s.Must(write(logIn(s, "w1", "g1"), '1'))
		s.Must(s.Kill("g1"))
		s.Must(s.Kill(s.A))
		s.Within(30*time.Second, "the login", func() { turn(s, logIn(s, "w1", "g2"), '2') })
	})
}

// The log names only so many sessions, so a silent one could hide behind them.
func TestALoginToASharedVolumeIsRefusedBesideTooManyOfItsName(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		var last *iscsiclient.Client
		for range wire.MaxBeside {
			last = logIn(s, "w1", "g1")
		}
		if tryLogIn(s, "g2") {
			s.Fatalf("it was let in")
		}
		last.Deaf.Store(true)
		logIn(s, "w1", "g2")
	})
}
