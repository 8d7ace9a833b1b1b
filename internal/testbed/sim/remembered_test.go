package sim

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

// These are stories of clients that keep a cache though they have no connection, or have said goodbye on one.

// eachSharedFront tells a story of a shared volume through a gateway, an attach's socket and an attach's port.
// restart stops whichever of them the client is connected to in order, and starts it again.
func eachSharedFront(t *testing.T, script func(s *story, dial load.Dialer, restart func())) {
	t.Parallel()
	for name, way := range map[string][2]string{"gateway": {"w1", "g1"}, "socket": {"w1", "w1"}, "port": {"w9", "w1"}} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{Shared: true}, func(s *story) {
				_, detach := s.socket("w1")
				defer func() { detach() }()
				script(s, s.Dial(way[0], way[1]), func() {
					detach()
					s.restart("g1")
					_, detach = s.socket("w1")
				})
			})
		})
	}
}

func (s *story) makeAgain(shared bool) {
	s.Helper()
	_, err := s.Admin().DeleteVolume(s.Context(), s.volume(), admin.DeleteOptions{Force: true})
	s.must(err)
	_, err = s.Admin().CreateVolume(s.Context(), admin.NewVolume{Name: "v", Size: 4 << 20, Shared: shared})
	s.must(err)
	time.Sleep(time.Second)
}

func TestAReleaseBarsASharedVolumesWriterThatHasLostItsConnection(t *testing.T) {
	eachSharedFront(t, func(s *story, dial load.Dialer, restart func()) {
		s.write(s.open(dial), '1')
		restart()
		s.takeTurn('2')
		other := s.connect("w1+b", "w1") // another process comes and goes
		s.write(other, '2')
		other.Disconnect(s.Context())
		if away := s.volume().Away; len(away) != 1 {
			s.Fatalf("those away are %q", away)
		}
		s.release(false)
		s.takeTurn('3')
		s.expectReadOnly(s.open(dial))
	})
}

func TestASharedVolumeForgetsThoseThatReturnAndSayGoodbye(t *testing.T) {
	eachSharedFront(t, func(s *story, dial load.Dialer, restart func()) {
		s.write(s.open(dial), '1')
		restart()
		s.takeTurn('2')
		c := s.open(dial)
		s.write(c, '3')
		c.Disconnect(s.Context())
		if v := s.volume(); len(v.Away)+len(v.Outdated)+len(v.Sharers) > 0 {
			s.Fatalf("the volume has %+v", v.Ownership)
		}
	})
}

func TestAClientOfASharedVolumeDoesNotWriteIntoItsNamesake(t *testing.T) {
	for name, shared := range map[string]bool{"with an owner": false, "shared": true} {
		t.Run(name, func(t *testing.T) {
			eachSharedFront(t, func(s *story, dial load.Dialer, restart func()) {
				s.write(s.open(dial), '1')
				restart()
				s.makeAgain(shared)
				s.takeTurn('2')
				s.expectReadOnly(s.open(dial))
			})
		})
	}
}

func TestAClientOfAnOwnedVolumeDoesNotWriteIntoASharedNamesake(t *testing.T) {
	everyWay(t, func(s *story, dial load.Dialer, restart func()) {
		s.write(s.open(dial), '1')
		restart()
		s.makeAgain(true)
		early := s.open(dial)
		s.takeTurn('2')
		s.expectRefused(early)
		s.expectReadOnly(s.open(dial))
	})
}

// A client that reconnects after an error may say goodbye first.
func TestAClientThatWasRefusedAsOutdatedIsNotClearedByItsGoodbye(t *testing.T) {
	everyWay(t, func(s *story, dial load.Dialer, _ func()) {
		c := s.open(dial)
		s.expect(c, 0)
		s.takeTurn('1')
		s.expectRefused(c)
		c.Disconnect(s.Context())
		s.expectReadOnly(s.open(dial))
	})
}

// The process has a second use for the volume, before its first has reconnected.
func TestAProcessThatReturnsOnlyToLookFreesNothing(t *testing.T) {
	everyWay(t, func(s *story, dial load.Dialer, restart func()) {
		s.write(s.open(dial), '1')
		restart()
		s.open(dial).Disconnect(s.Context())
		s.expectReadOnly(s.connect("w2", "g2"))
		c := s.open(dial)
		s.write(c, '2')
		c.Disconnect(s.Context())
		s.expectOwner("")
	})
}

func TestAViewerDoesNotKeepAReadmittedAttachFromWriting(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		dial, detach := s.socket("w1")
		defer detach()
		viewer, c := s.connect("w1+b", "w1"), s.open(dial)
		s.write(c, '1')
		s.release(false)
		s.expectRefused(c)
		c.Disconnect(s.Context())
		s.expectReadOnly(s.connect("w1+c", "w1"))
		_, err := s.Admin().Readmit(s.Context(), "v", "w1")
		s.must(err)
		next := s.connect("w1+c", "w1")
		s.write(next, '2')
		s.expectError("the viewer's write", viewer.Write(blockOf('x'), 0), nbd.EPERM)
		viewer.Disconnect(s.Context())
		s.write(next, '3')
		if v := s.volume(); len(v.Sharers) != 1 || slices.Contains(v.Away, "w1") {
			s.Fatalf("the volume has %+v", v.Ownership)
		}
	})
}

func TestAWriteBeforeAGoodbyeIsServedAfterANeedlessFence(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		owner := s.connect("w1", "g1")
		s.write(owner, '1')
		s.fenceByLooking()
		time.Sleep(3 * time.Second)
		written := s.begin(owner, nbdclient.Request{Command: load.Write, Data: blockOf('2')})
		owner.Disconnect(s.Context())
		s.must(written())
		s.expectOwner("")
	})
}
