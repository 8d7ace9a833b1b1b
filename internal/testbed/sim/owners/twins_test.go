package owners

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// These are stories of twins: attaches with one credential, on a shared volume.
// A write that a relay has held reaches its attach just as one does that is sent late, so that is what the tests do.

func TestAWriteThatARelayHeldPastTheFenceUndoesNoneOfATwins(t *testing.T) {
	t.Parallel()
	for _, renewed := range []bool{false, true} {
		t.Run(fmt.Sprint("renewed=", renewed), func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
				c, _, detach := s.AttachWatched(time.Hour)
				defer detach()
				s.Write(c, '1')
				s.Isolate(true, "w1")
				twin, detachTwin := s.ConnectByAttach("w1+b")
				defer detachTwin()
				s.Write(twin, '3')
				s.Isolate(false, "w1")
				time.Sleep(5 * time.Second)
				if renewed {
					s.Must(s.Reopen(c).Write(sim.BlockOf('4'), 4096))
				}
				s.ExpectHungUpOn(c, c.Write(sim.BlockOf('2'), 0))
				s.Expect(twin, '3')
				s.Write(s.Reopen(c), '5')
				s.Expect(twin, '5')
				s.Write(twin, '6')
			})
		})
	}
}

// Behind a relay, the write looks like one that a second program, or the same one, has only just sent.
func TestAWriteThatARelayHeldOnAnAttachThatAnswersUndoesNoneOfATwins(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		s.Write(c, '1')
		twin, detachTwin := s.ConnectByAttach("w1+b")
		defer detachTwin()
		s.Write(twin, '3')
		known.Bug(s, known.Always, c.Write(sim.BlockOf('2'), 0) == nil, "the write was carried out, as a second program's must be")
	})
}

// The twin has lost a connection, so it goes on from a stored token.
func TestAFencedWriteIsNotRepeatedAfterATwinHasReturned(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		twin, detachTwin := s.ConnectByAttach("w1+b")
		defer detachTwin()
		twin.Close()
		time.Sleep(time.Second)
		c, _, detach := s.AttachWatched(time.Hour)
		defer detach()
		s.Write(c, '1')
		s.Isolate(true, "w1")
		outcome := s.BeginWrite(c, 0, 4096, '2')
		s.Write(s.Reopen(twin), '3')
		s.Isolate(false, "w1")
		if !s.GaveEIO(outcome()) {
			s.Error("the write was repeated")
		}
		s.Expect(c, '3')
	})
}

// The first attach has gone on, because the twin had only looked.
func TestATwinsFirstWriteFencesTheAttachThatOutwaitedIt(t *testing.T) {
	t.Parallel()
	for _, fenced := range []bool{false, true} {
		t.Run(fmt.Sprint("fenced=", fenced), func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
				c, _, detach := s.AttachWatched(time.Hour)
				defer detach()
				s.Write(c, '0')
				s.Isolate(true, "w1")
				twin, detachTwin := s.ConnectByAttach("w1+c")
				defer detachTwin()
				s.Isolate(false, "w1")
				s.Write(c, '1')
				s.Isolate(true, "w1")
				outcome := s.BeginWrite(c, 0, 4096, '2')
				if fenced {
					s.Unplug(true, "w1+c")
					s.FenceAttach()
					s.Unplug(false, "w1+c")
					time.Sleep(5 * time.Second)
					s.ExpectHungUpOn(twin, twin.Write(sim.BlockOf('x'), 0))
					twin = s.Reopen(twin)
				}
				s.Write(twin, '3')
				s.Isolate(false, "w1")
				if !s.GaveEIO(outcome()) {
					s.Error("the write landed late")
				}
				s.Expect(twin, '3')
			})
		})
	}
}

// In the backup the twin has only looked.
func TestARestoreHidesNoTwinsFirstWrite(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		c, _, detach := s.AttachWatched(time.Hour)
		defer detach()
		s.Write(c, '1')
		s.Isolate(true, "w1")
		twin, detachTwin := s.ConnectByAttach("w1+b")
		defer detachTwin()
		backup := s.BackUpManagers()
		s.Write(twin, '3')
		s.CrashAndRestore(backup)
		s.Isolate(false, "w1")
		if c.Write(sim.BlockOf('2'), 0) == nil {
			s.Error("the write was carried out")
		}
		s.Expect(twin, '3')
	})
}

func TestAWriteToASharedVolumeOutwaitsManyLooksAtOnce(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		c, _, detach := s.AttachWatched(time.Hour)
		defer detach()
		s.Write(c, '1')
		s.Isolate(true, "w1")
		outcome := s.BeginWrite(c, 0, 4096, '2')
		var looks []*nbdclient.Client
		for i := range 12 {
			look, detachLook := s.ConnectByAttach(fmt.Sprint("w1+", i))
			defer detachLook()
			looks = append(looks, look)
		}
		for _, look := range looks {
			look.Disconnect(s.Context())
		}
		s.Isolate(false, "w1")
		s.Must(outcome())
		s.Expect(c, '2')
	})
}
