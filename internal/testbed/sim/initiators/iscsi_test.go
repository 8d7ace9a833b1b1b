// Package initiators has stories of iSCSI initiators as owners.
package initiators

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"causeway/internal/cluster/iqn"
	"causeway/internal/control/admin"
	"causeway/internal/frontend/iscsi/pdu"
	"causeway/internal/frontend/scsi"
	"causeway/internal/testbed/iscsiclient"
	"causeway/internal/testbed/sim"
)

const qemu = "iqn.2008-11.org.linux-kvm"

var writeProtected = iscsiclient.Check(scsi.WriteProtected)

func nameOf(host string) string { return "iqn.1991-05.com.microsoft:" + host }

func dial(s *sim.Story, host, portal string) net.Conn {
	s.Helper()
	conn, err := s.Net.Host(host).Dial(s.Context(), portal+":iscsi")
	s.Must(err)
	return conn
}

func logInOn(s *sim.Story, conn net.Conn, name string, readOnly bool) *iscsiclient.Client {
	s.Helper()
	c, err := iscsiclient.Login(conn, name, iqn.Target{Volume: "v", ReadOnly: readOnly}.String())
	s.Must(err)
	s.Cleanup(c.Drop)
	return c
}

func logIn(s *sim.Story, host, portal string) *iscsiclient.Client {
	s.Helper()
	return logInOn(s, dial(s, host, portal), nameOf(host), false)
}

// logInAsGuest logs in from w1 as QEMU does.
func logInAsGuest(s *sim.Story, portal, name string) *iscsiclient.Client {
	return logInAsGuestOn(s, dial(s, "w1", portal), name)
}

func logInAsGuestOn(s *sim.Story, conn net.Conn, name string) *iscsiclient.Client {
	c := iscsiclient.New(conn)
	c.IDType = pdu.RandomID
	s.Must(c.Finish("InitiatorName="+name, "TargetName="+iqn.Target{Volume: "v"}.String()))
	s.Cleanup(c.Drop)
	return c
}

func write(c *iscsiclient.Client, b byte) error { return c.Write(0, sim.BlockOf(b)).Do() }

func expect(s *sim.Story, c *iscsiclient.Client, b byte) {
	s.Helper()
	read := c.Read(0, 4096)
	s.Must(read.Do())
	if !bytes.Equal(read.In, sim.BlockOf(b)) {
		s.Fatalf("read %q, want %q", read.In[0], b)
	}
}

func expectProtected(s *sim.Story, c *iscsiclient.Client) {
	s.Helper()
	protected, err := c.WriteProtected()
	s.Must(err)
	if err := write(c, '!'); !protected || err != writeProtected {
		s.Fatalf("the disk's being write-protected is %v, and a write got %v", protected, err)
	}
	s.Must(c.Logout())
}

// turn is a whole session that writes.
func turn(s *sim.Story, c *iscsiclient.Client, b byte) {
	s.Helper()
	s.Must(write(c, b))
	s.Must(c.Logout())
}

// logInAgain is for an initiator that has had the volume before another wrote. It needs an operator.
func logInAgain(s *sim.Story, host, portal string) *iscsiclient.Client {
	s.Helper()
	expectProtected(s, logIn(s, host, portal))
	for _, identity := range s.Volume().Outdated {
		if strings.Contains(identity, "/iscsi-"+host) {
			s.Readmit(identity)
		}
	}
	return logIn(s, host, portal)
}

func TestAVolumeIsHandedOverAndBack(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		_, detach := s.Socket("w2")
		defer detach()
		take := logIn
		for round := range byte(3) {
			owner := take(s, "w1", fmt.Sprint("g", 1+round%2))
			expect(s, owner, 2*round)
			s.Must(write(owner, 2*round+1))
			expectProtected(s, logIn(s, "w2", "w2"))
			expectProtected(s, logIn(s, "w3", "g1"))
			s.Must(owner.Logout())
			turn(s, take(s, "w2", "w2"), 2*round+2)
			take = logInAgain
		}
		s.TakeTurn('n') // over NBD
		turn(s, logInAgain(s, "w1", "g1"), '1')
	})
}

func TestAViewerTakesNothingAndIsNeverOutdated(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		_, detach := s.Socket("w1")
		defer detach()
		for _, way := range [][2]string{{"w3", "g1"}, {"w1", "w1"}} {
			host, portal := way[0], way[1]
			expectProtected(s, logInOn(s, dial(s, host, portal), nameOf(host), true))
			viewer := logInOn(s, dial(s, host, portal), nameOf(host), true)
			turn(s, logInOn(s, dial(s, "w2", "g2"), nameOf("before-"+host), false), '2')
			expect(s, viewer, '2')
			viewer.Drop()
			turn(s, logIn(s, host, portal), '1')
		}
	})
}

func TestTheOwnerGoesOnAtAnyGateway(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.Must(write(logIn(s, "w1", "g1"), '1'))
		s.Must(s.Kill("g1"))
		expectProtected(s, logIn(s, "w2", "g2"))
		hung := logIn(s, "w1", "g2")
		s.Must(write(hung, '2'))
		expectProtected(s, logIn(s, "w1", "g2")) // a clone, or a second path
		hung.Deaf.Store(true)
		turn(s, logIn(s, "w1", "g2"), '3')
		turn(s, logIn(s, "w2", "g2"), '4')
		turn(s, logInAgain(s, "w1", "g2"), '5')
	})
}

func TestASecondInitiatorReadsWhileTheOwnerAnswersNoPing(t *testing.T) {
	for _, portal := range []string{"g1", "w1"} {
		t.Run(portal, func(t *testing.T) {
			sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
				_, detach := s.Socket("w1")
				defer detach()
				owner := logIn(s, "w1", portal)
				s.Must(write(owner, '1'))
				owner.Deaf.Store(true)
				second := logIn(s, "w2", "g2")
				expect(s, second, '1')
				expectProtected(s, second)
			})
		})
	}
}

func TestAnInitiatorThatWasCutOffWhileAnotherWroteOnlyReads(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		loggedIn := logIn(s, "w3", "g1")
		logIn(s, "w1", "g1").Drop()
		turn(s, logIn(s, "w2", "g2"), '2')
		s.Must(loggedIn.Logout())
		expectProtected(s, logIn(s, "w1", "g2"))
		expectProtected(s, logIn(s, "w1", "g1"))
		outdated := s.Volume().Outdated
		if len(outdated) != 2 {
			s.Fatalf("%v are outdated", outdated)
		}
		turn(s, logInAgain(s, "w1", "g1"), '1')
		turn(s, logInAgain(s, "w3", "g1"), '3')
	})
}

func TestALogoutDoesNotEndAGuestsCache(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		as := func(name string) *iscsiclient.Client { return logInAsGuest(s, "g1", name) }
		turn(s, as(nameOf("w1")), '0')
		turn(s, logIn(s, "w1", "g1"), '0') // the host whose name that guest has
		expectProtected(s, as(nameOf("w1")))

		turn(s, as(qemu+":saved"), '1')
		turn(s, as(qemu+":saved"), '2')
		turn(s, as(qemu), '3')
		expectProtected(s, as(qemu+":saved"))
		turn(s, as(qemu+":fresh"), '4')

		expectProtected(s, as(qemu))
		s.Release(true)
		tool := as(qemu)
		s.Must(write(tool, '5'))
		tool.Drop()
		expectProtected(s, as(qemu)) // it may be any other QEMU
	})
}

func TestAnOutageGivesBusy(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := logIn(s, "w1", "g1")
		s.Must(write(c, '1'))
		s.Isolate(true, s.A, s.B)
		tasks := []*iscsiclient.Task{c.Write(0, sim.BlockOf('2')).Start(), c.Read(0, 512).Start()}
		s.Must(c.Ping().Do())
		for _, task := range tasks {
			if err := task.Wait(); err != (iscsiclient.Failure{Status: scsi.Busy}) {
				s.Fatalf("got %v", err)
			}
		}
		s.Isolate(false, s.A, s.B)
		s.Await("the write", func() bool { return write(c, '3') == nil })
		time.Sleep(time.Minute)
		expect(s, c, '3')
	})
}

func TestAnAbortedWriteThatHadNoRouteNeverLandsOnALaterOne(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := logIn(s, "w1", "g1")
		s.Must(write(c, '1'))
		for _, outage := range []time.Duration{50 * time.Millisecond, 3 * time.Second, 20 * time.Second} {
			s.Isolate(true, "g1")
			time.AfterFunc(outage, func() { s.Isolate(false, "g1") })
			err := c.Manage(iscsiclient.AbortTask, c.Write(0, sim.BlockOf('!')).Start()).Do()
			if failed := outage > 15*time.Second; failed && errors.Is(err, iscsiclient.ErrClosed) {
				c, err = logIn(s, "w1", "g1"), nil
			}
			s.Must(err)
			s.Await("the write", func() bool { return write(c, '2') == nil })
			time.Sleep(time.Minute)
			expect(s, c, '2')
		}
	})
}

// The network between the gateway and the primary still has the write when the gateway gives it up.
func TestNothingLandsOnceAnAbortOrTheNextLoginIsAnswered(t *testing.T) {
	t.Parallel()
	for _, shared := range []bool{false, true} {
		t.Run(fmt.Sprint(shared), func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Shared: shared}, func(s *sim.Story) {
				c, other := logIn(s, "w1", "g1"), logIn(s, "w2", "g2")
				want := byte('1')
				s.Must(write(c, want))
				s.Isolate(true, "g1")
				err := c.Manage(iscsiclient.AbortTask, c.Write(0, sim.BlockOf('!')).Start()).Do()
				if err != nil {
					logIn(s, "w1", "g2")
				}
				if shared {
					want = '2'
					s.Must(write(other, want))
				}
				expect(s, other, want)
				time.Sleep(10 * time.Second)
				s.Isolate(false, "g1")
				time.Sleep(time.Minute)
				expect(s, other, want)
			})
		})
	}
}

func TestTheAbortOfAWriteThatWasNeverSentKeepsTheSession(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := logIn(s, "w1", "g1")
		s.Isolate(true, "g1") // so its claim to the volume gets no answer
		s.Must(c.Manage(iscsiclient.AbortTask, c.Write(0, sim.BlockOf('!')).Start()).Do())
		s.Isolate(false, "g1")
		time.Sleep(time.Minute)
		expect(s, c, 0)
	})
}

func TestAResizeReachesAnOpenSession(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		_, detach := s.Socket("w1")
		defer detach()
		for _, portal := range []string{"g1", "w1"} {
			c, size := logIn(s, "w1", portal), s.Volume().Size
			_, err := s.Admin().ResizeVolume(s.Context(), "v", 5*size)
			s.Must(err)
			time.Sleep(time.Second)
			if err := write(c, '1'); err != iscsiclient.Check(scsi.CapacityChanged) {
				s.Fatalf("got %v", err)
			}
			s.Must(c.Write(5*size-512, make([]byte, 512)).Do())
			s.Must(c.Logout())
		}
	})
}

// relay stands between an initiator and a portal. While it is paused it keeps what the initiator
// sends, and even its close. It goes on taking all that the target sends, so TCP shows nothing.
type relay struct {
	net.Conn
	mu     sync.Mutex
	paused bool
	kept   []byte
}

func (r *relay) pause() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.paused = true
}

func (r *relay) Write(p []byte) (int, error) {
	r.mu.Lock()
	paused := r.paused
	if paused {
		r.kept = append(r.kept, p...)
	}
	r.mu.Unlock()
	if paused {
		return len(p), nil
	}
	return r.Conn.Write(p)
}

// deliver sends what was kept. The initiator has given the session up, so nothing follows.
func (r *relay) deliver() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, err := io.Copy(r.Conn, bytes.NewReader(r.kept))
	return err
}

func TestAWriteHeldInARelayNeverLandsOnALaterOne(t *testing.T) {
	t.Parallel()
	for _, portals := range [][2]string{{"g1", "g1"}, {"g1", "g2"}, {"w1", "w1"}} {
		for variant := range 16 {
			shared, ownedBefore, logsOut, heldLogout := variant&1 != 0, variant&2 != 0, variant&4 != 0, variant&8 != 0
			t.Run(fmt.Sprint(portals, variant), func(t *testing.T) {
				sim.Tell(t, admin.NewVolume{Shared: shared}, func(s *sim.Story) {
					_, detach := s.Socket("w1")
					defer detach()
					r := &relay{Conn: dial(s, "w1", portals[0])}
					old := logInOn(s, r, nameOf("w1"), false)
					if ownedBefore {
						s.Must(write(old, '1'))
					}
					r.pause()
					old.Deaf.Store(true)
					old.Write(0, sim.BlockOf('!')).Start()
					if heldLogout {
						go func() { _ = old.Logout() }() // it is never waited for
					}

					c := logIn(s, "w1", portals[1])
					s.Must(write(c, '2'))
					if logsOut {
						s.Must(c.Logout())
					}
					s.Must(r.deliver())
					time.Sleep(time.Minute)
					expect(s, logInOn(s, dial(s, "w2", "g2"), nameOf("w2"), true), '2')
					if !logsOut {
						s.Must(write(c, '3'))
					}
				})
			})
		}
	}
}

func TestAWriteHeldInARelayDoesNotTakeTheVolumeFromTheNextSession(t *testing.T) {
	t.Parallel()
	for variant := range 8 {
		shared, ownedBefore, heldLogout := variant&1 != 0, variant&2 != 0, variant&4 != 0
		t.Run(fmt.Sprint(variant), func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Shared: shared}, func(s *sim.Story) {
				r := &relay{Conn: dial(s, "w1", "g1")}
				old := logInOn(s, r, nameOf("w1"), false)
				if ownedBefore {
					s.Must(write(old, '1'))
				}
				r.pause()
				old.Deaf.Store(true)
				old.Write(0, sim.BlockOf('!')).Start()
				if heldLogout {
					go func() { _ = old.Logout() }() // it is never waited for
				}
				c := logIn(s, "w1", "g2")
				s.Must(r.deliver())
				time.Sleep(time.Second)
				s.Must(write(c, '2'))
				time.Sleep(time.Minute)
				expect(s, c, '2')
			})
		})
	}
}
