package owners

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// These are stories of clients that keep a cache though they have no connection, or have disconnected cleanly on one.

// eachSharedFront tells a story of a shared volume through a gateway, an attach's socket and an attach's port.
// restart stops whichever of them the client is connected to in order, and starts it again.
func eachSharedFront(t *testing.T, script func(s *sim.Story, dial load.Dialer, restart func())) {
	t.Parallel()
	for name, way := range map[string][2]string{"gateway": {"w1", "g1"}, "socket": {"w1", "w1"}, "port": {"w9", "w1"}} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
				_, detach := s.Socket("w1")
				defer func() { detach() }()
				script(s, s.Dial(way[0], way[1]), func() {
					detach()
					s.Restart("g1")
					_, detach = s.Socket("w1")
				})
			})
		})
	}
}

func makeAgain(s *sim.Story, shared bool) {
	s.Helper()
	_, err := s.Admin().DeleteVolume(s.Context(), s.Volume(), admin.DeleteOptions{Force: true})
	s.Must(err)
	_, err = s.Admin().CreateVolume(s.Context(), admin.NewVolume{Name: "v", Size: 4 << 20, Shared: shared})
	s.Must(err)
	time.Sleep(time.Second)
}

func TestAReleaseBarsASharedVolumesWriterThatHasLostItsConnection(t *testing.T) {
	eachSharedFront(t, func(s *sim.Story, dial load.Dialer, restart func()) {
		s.Write(s.Open(dial), '1')
		restart()
		s.TakeTurn('2')
		other := s.Connect("w1+b", "w1") // another process comes and goes
		s.Write(other, '2')
		other.Disconnect(s.Context())
		if away := s.Volume().Away; len(away) != 1 {
			s.Fatalf("those away are %q", away)
		}
		s.Release(false)
		s.TakeTurn('3')
		expectReadOnly(s, s.Open(dial))
	})
}

func TestASharedVolumeForgetsThoseThatReturnAndSayGoodbye(t *testing.T) {
	eachSharedFront(t, func(s *sim.Story, dial load.Dialer, restart func()) {
		s.Write(s.Open(dial), '1')
		restart()
		s.TakeTurn('2')
		c := s.Open(dial)
		s.Write(c, '3')
		c.Disconnect(s.Context())
		if v := s.Volume(); len(v.Away)+len(v.Outdated)+len(v.Sharers) > 0 {
			s.Fatalf("the volume has %+v", v.Ownership)
		}
	})
}

func TestAClientOfASharedVolumeDoesNotWriteIntoItsNamesake(t *testing.T) {
	t.Parallel()
	for name, shared := range map[string]bool{"with an owner": false, "shared": true} {
		t.Run(name, func(t *testing.T) {
			eachSharedFront(t, func(s *sim.Story, dial load.Dialer, restart func()) {
				s.Write(s.Open(dial), '1')
				restart()
				makeAgain(s, shared)
				s.TakeTurn('2')
				expectReadOnly(s, s.Open(dial))
			})
		})
	}
}

func TestAClientOfAnOwnedVolumeDoesNotWriteIntoASharedNamesake(t *testing.T) {
	everyWay(t, func(s *sim.Story, dial load.Dialer, restart func()) {
		s.Write(s.Open(dial), '1')
		restart()
		makeAgain(s, true)
		early := s.Open(dial)
		s.TakeTurn('2')
		s.ExpectRefused(early)
		expectReadOnly(s, s.Open(dial))
	})
}

// A client that reconnects after an error may disconnect cleanly first.
func TestAClientThatWasRefusedAsOutdatedIsNotClearedByItsGoodbye(t *testing.T) {
	everyWay(t, func(s *sim.Story, dial load.Dialer, _ func()) {
		c := s.Open(dial)
		s.Expect(c, 0)
		s.TakeTurn('1')
		s.ExpectRefused(c)
		c.Disconnect(s.Context())
		expectReadOnly(s, s.Open(dial))
	})
}

// The process has a second use for the volume, before its first has reconnected.
func TestAProcessThatReturnsOnlyToLookFreesNothing(t *testing.T) {
	everyWay(t, func(s *sim.Story, dial load.Dialer, restart func()) {
		s.Write(s.Open(dial), '1')
		restart()
		s.Open(dial).Disconnect(s.Context())
		expectReadOnly(s, s.Connect("w2", "g2"))
		c := s.Open(dial)
		s.Write(c, '2')
		c.Disconnect(s.Context())
		expectOwner(s, "")
	})
}

func TestAViewerDoesNotKeepAReadmittedAttachFromWriting(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		dial, detach := s.Socket("w1")
		defer detach()
		viewer, c := s.Connect("w1+b", "w1"), s.Open(dial)
		s.Write(c, '1')
		s.Release(false)
		s.ExpectRefused(c)
		c.Disconnect(s.Context())
		expectReadOnly(s, s.Connect("w1+c", "w1"))
		_, err := s.Admin().Readmit(s.Context(), "v", "w1")
		s.Must(err)
		next := s.Connect("w1+c", "w1")
		s.Write(next, '2')
		s.ExpectError("the viewer's write", viewer.Write(sim.BlockOf('x'), 0), nbd.EPERM)
		viewer.Disconnect(s.Context())
		s.Write(next, '3')
		if v := s.Volume(); len(v.Sharers) != 1 || slices.Contains(v.Away, "w1") {
			s.Fatalf("the volume has %+v", v.Ownership)
		}
	})
}

func TestAWriteBeforeAGoodbyeIsServedAfterANeedlessFence(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		owner := s.Connect("w1", "g1")
		s.Write(owner, '1')
		fenceByLooking(s)
		time.Sleep(3 * time.Second)
		written := s.Begin(owner, nbdclient.Request{Command: load.Write, Data: sim.BlockOf('2')})
		owner.Disconnect(s.Context())
		s.Must(written())
		expectOwner(s, "")
	})
}
