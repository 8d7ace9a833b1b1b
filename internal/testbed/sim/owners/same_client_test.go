package owners

import (
	"context"
	"fmt"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// In these stories one client of a shared volume gives a write up, and writes the block again by another way in.
// The sockets of attaches whose names end in "@p" all have one process as their client.

const firstAttach = "w1+a@p"

// otherAttaches have the first one's credential, and another.
var otherAttaches = []string{"w1+b@p", "w2+b@p"}

func tellShared(t *testing.T, name string, script func(s *sim.Story)) {
	t.Run(name, func(t *testing.T) { sim.Tell(t, admin.NewVolume{Shared: true}, script) })
}

// patientSocket runs an attach whose requests wait for an hour.
func patientSocket(s *sim.Story, workstation string) (dial load.Dialer, detach func()) {
	ctx, detach := context.WithCancel(s.Context())
	dial, err := s.AttachPatiently(ctx, workstation, "v")
	s.Must(err)
	return dial, detach
}

// writeAgain writes '3', and repeats that on a new connection if it is hung up on, as the manual asks.
func writeAgain(s *sim.Story, c *nbdclient.Client) *nbdclient.Client {
	s.Helper()
	if err := c.Write(sim.BlockOf('3'), 0); err != nil {
		s.ExpectHungUpOn(c, err)
		c = s.Reopen(c)
		s.Write(c, '3')
	}
	return c
}

// strand leaves a write waiting behind a cut. Its connection stays open, as if its close had yet to be seen.
func strand(s *sim.Story, c *nbdclient.Client, behind string) {
	s.Unplug(true, behind)
	sim.StartWrite(s, c, '2')
}

// expectNoLateWrite heals that cut.
func expectNoLateWrite(s *sim.Story, behind string) {
	s.Helper()
	s.Unplug(false, behind)
	time.Sleep(20 * time.Second)
	s.Expect(s.Tagged(s.Dial("w7", "g3"), "reader"), '3')
}

func TestATagOrdersItsWritesUnderAnyCertificate(t *testing.T) {
	t.Parallel()
	for _, to := range [][2]string{{"w2", "w2"}, {"w9", "w2"}, {"w9", "g2"}} { // a socket, a port and a gateway
		for _, early := range []bool{false, true} {
			tellShared(t, fmt.Sprint(to, " early=", early), func(s *sim.Story) {
				first, detach := patientSocket(s, "w1")
				defer detach()
				_, detachOther := s.Socket("w2")
				defer detachOther()
				old := s.Tagged(first, "vm")
				var next *nbdclient.Client
				if early {
					next = s.Tagged(s.Dial(to[0], to[1]), "vm")
				}
				s.Write(old, '1')
				strand(s, old, "w1")
				if !early {
					next = s.Tagged(s.Dial(to[0], to[1]), "vm")
				}
				writeAgain(s, next)
				expectNoLateWrite(s, "w1")
			})
		}
	}
}

// Neither attach is ever silent. The last write stands for one that a relay has held.
func TestATagsHeldWriteIsRefusedUnderItsFormerCertificate(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		first, detach := s.Socket("w1")
		defer detach()
		old := s.Tagged(first, "vm")
		s.Write(old, '1')
		next := writeAgain(s, s.Tagged(s.Dial("w2", "g2"), "vm"))
		s.ExpectRefused(old)
		s.Expect(next, '3')
	})
}

func TestAProcessOrdersItsWritesOnTwoSockets(t *testing.T) {
	t.Parallel()
	for _, other := range otherAttaches {
		for _, history := range []string{"onward", "onward and open already", "back"} {
			tellShared(t, other+" "+history, func(s *sim.Story) {
				first, detach := patientSocket(s, firstAttach)
				defer detach()
				second, detachOther := patientSocket(s, other)
				defer detachOther()
				old, behind := s.Untagged(first), firstAttach
				s.Write(old, '1')
				var next *nbdclient.Client
				if history != "onward" {
					next = s.Untagged(second)
					for range 2 { // it may use both in turn
						s.Write(next, '0')
						s.Write(old, '1')
					}
				}
				if history == "back" {
					old, next, behind = next, old, other
				}
				strand(s, old, behind)
				if next == nil {
					next = s.Untagged(second)
				}
				writeAgain(s, next)
				expectNoLateWrite(s, behind)
			})
		}
	}
}

func TestAProcessWritesOnTwoSocketsAtOnce(t *testing.T) {
	t.Parallel()
	for _, other := range otherAttaches {
		tellShared(t, other, func(s *sim.Story) {
			first, detach := s.Socket(firstAttach)
			defer detach()
			second, detachOther := s.Socket(other)
			defer detachOther()
			both := []*nbdclient.Client{s.Untagged(first), s.Untagged(second)}
			s.Within(5*time.Second, "200 writes", func() {
				_, errs := sim.Flood(200, func(i int) error { return both[i%2].Write(sim.BlockOf('1'), int64(i)*4096) })
				for _, err := range errs {
					s.Must(err)
				}
			})
		})
	}
}

// The second socket's writer stays, and the log still lists the process there.
func TestAProcessThatHasLeftASocketWaitsForItNoMore(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		first, detach := s.Socket(firstAttach)
		defer detach()
		second, detachOther := s.Socket("w2+b@p")
		defer detachOther()
		c, look := s.Untagged(first), s.Untagged(second)
		s.Write(c, '1')
		look.Disconnect(s.Context())
		s.Write(c, '2')
		s.Within(time.Second, "20 writes", func() {
			for range 20 {
				s.Write(c, '3')
			}
		})
	})
}

func TestAProcessThatHasLeftASocketWritesWithNoLeader(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		first, second, detach := twoSockets(s, "w2+b@p")
		defer detach()
		c := s.Untagged(first)
		s.Write(c, '1')
		s.Untagged(second).Disconnect(s.Context())
		time.Sleep(5 * time.Second)
		s.EachManager(s.Kill)
		s.Write(c, '2')
	})
}

func TestAProcessOnTwoSocketsWritesWithNoLeader(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		first, second, detach := twoSockets(s, "w2+b@p")
		defer detach()
		c := s.Untagged(first)
		s.Write(c, '1')
		s.Untagged(second)
		time.Sleep(5 * time.Second)
		s.EachManager(s.Kill)
		known.Bug(s, known.Always, c.Write(sim.BlockOf('2'), 0) != nil, "the connected client's write failed")
	})
}

func TestAnIdleProcessKeepsASocketThatWasSilent(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		first, second, detach := twoSockets(s, "w2+b@p")
		defer detach()
		s.Write(s.Untagged(first), '1')
		c := s.Untagged(second)
		s.CutBetween(true, []string{"w2+b@p"}, s.Named("g"))
		time.Sleep(8 * time.Second)
		s.CutBetween(false, []string{"w2+b@p"}, s.Named("g"))
		time.Sleep(5 * time.Second)
		s.Write(c, '2')
	})
}

func TestOtherProcessesNeverWaitForASilentAttach(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		first, detach := patientSocket(s, firstAttach)
		defer detach()
		second, detachOther := s.Socket("w2+b@q")
		defer detachOther()
		c := s.Untagged(first)
		s.Write(c, '1')
		s.Unplug(true, firstAttach)
		outcome := s.BeginWrite(c, 0, 4096, '2')
		s.Within(time.Second, "another's write", func() { s.Write(s.Untagged(second), '3') })
		s.Unplug(false, firstAttach)
		s.Must(outcome())
	})
}

func TestAProcessOrdersItsWritesThoughItsAttachRestarts(t *testing.T) {
	t.Parallel()
	for _, other := range otherAttaches {
		tellShared(t, other, func(s *sim.Story) {
			first, detach := s.Socket(firstAttach)
			second, detachOther := patientSocket(s, other)
			defer detachOther()
			s.Write(s.Untagged(first), '0')
			detach()
			time.Sleep(10 * time.Second)
			next := s.Untagged(second)
			s.Write(next, '0')
			first, detach = patientSocket(s, firstAttach)
			defer detach()
			old := s.Untagged(first)
			s.Write(old, '1')
			strand(s, old, firstAttach)
			writeAgain(s, next)
			expectNoLateWrite(s, firstAttach)
		})
	}
}

// Its attach answers throughout. The write has left it, and may be anywhere in the network.
func TestAProcessFencesAWriteThatItGaveUpOnAnotherSocket(t *testing.T) {
	t.Parallel()
	for _, other := range otherAttaches {
		tellShared(t, other, func(s *sim.Story) {
			first, detach := patientSocket(s, firstAttach)
			defer detach()
			second, detachOther := patientSocket(s, other)
			defer detachOther()
			old, _, next := s.Untagged(first), s.Untagged(first), s.Untagged(second)
			s.Write(next, '0')
			s.Write(old, '1')
			used := s.Ownership().Writers[0].Generation
			s.Isolate(true, s.A, s.B)
			sim.StartWrite(s, old, '2')
			time.Sleep(time.Second)
			old.Close()
			outcome := s.BeginWrite(next, 0, 4096, '3')
			time.Sleep(3 * time.Second)
			expectFenced(s, used)
			s.Isolate(false, s.A, s.B)
			s.Must(outcome())
		})
	}
}

// The first attach is cut off together with the unit, so it hears neither the question nor the fence.
func TestAProcessWritesToNoUnitThatStillServesItsFencedSocket(t *testing.T) {
	t.Parallel()
	for _, other := range otherAttaches {
		tellShared(t, other, func(s *sim.Story) {
			first, detach := patientSocket(s, firstAttach)
			defer detach()
			second, detachOther := patientSocket(s, other)
			defer detachOther()
			earliest := s.Untagged(first)
			s.Write(earliest, '0')
			s.Isolate(true, firstAttach, "g1", s.A, s.B)
			s.CutBetween(true, []string{other}, []string{"g1"})
			later := s.Untagged(second)
			held := s.BeginWrite(later, 0, 4096, 'x')
			s.Write(earliest, '1')
			s.Isolate(false, firstAttach, "g1", s.A, s.B)
			s.ExpectHungUpOn(later, held())
			s.Expect(s.Reopen(later), '1')
		})
	}
}

// The backup has neither socket.
func TestAProcessOrdersItsWritesAfterARestore(t *testing.T) {
	t.Parallel()
	for _, other := range otherAttaches {
		tellShared(t, other, func(s *sim.Story) {
			backup := s.BackUpManagers()
			first, detach := patientSocket(s, firstAttach)
			defer detach()
			second, detachOther := patientSocket(s, other)
			defer detachOther()
			old := s.Untagged(first)
			s.Write(old, '1')
			strand(s, old, firstAttach)
			s.CrashAndRestore(backup)
			writeAgain(s, s.Untagged(second))
			expectNoLateWrite(s, firstAttach)
		})
	}
}

func TestAClientWithNoTagOrdersItsWritesFromASocketToATwinsPort(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		socket, detach := patientSocket(s, "w1")
		defer detach()
		_, detachTwin := s.Socket("w1+b")
		defer detachTwin()
		old := s.Untagged(socket)
		s.Write(old, '1')
		strand(s, old, "w1")
		writeAgain(s, s.Untagged(s.Dial("w9", "w1+b")))
		expectNoLateWrite(s, "w1")
	})
}

// A bystander has made the socket's writer the older of the two, so that no first write replaces the other.
func TestAClientWithNoTagOrdersItsWritesFromAPortToATwinsSocket(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		_, detach := patientSocket(s, "w1")
		defer detach()
		socket, detachTwin := s.Socket("w1+b")
		defer detachTwin()
		s.Write(s.Untagged(socket), '0')
		old := s.Untagged(s.Dial("w9", "w1"))
		s.Write(old, '1')
		strand(s, old, "w1")
		writeAgain(s, s.Untagged(socket))
		expectNoLateWrite(s, "w1")
	})
}
