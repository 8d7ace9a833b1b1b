package restore

import (
	"context"
	"errors"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// A client connects again when its connection ends, and never because of an error in a reply.
func TestAttachHangsUpOnAPlainSharerThatARestoreHasFenced(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		backup := s.BackUpManagers()
		ctx, detach := context.WithCancel(s.Context())
		defer detach()
		dial, err := s.Attach(ctx, "w1", "v")
		s.Must(err)
		c := connectGuest(s, dial)
		s.Write(c, '1')
		for _, b := range []byte("23") {
			s.CrashAndRestore(backup)
			s.Expect(c, b-1)
			var reply nbd.Errno
			if err := c.Write(sim.BlockOf(b), 0); err == nil || errors.As(err, &reply) {
				s.Fatalf("its write ended with %v, and not with the connection", err)
			}
			c = connectGuest(s, dial)
			s.Write(c, b)
			s.Expect(c, b)
		}
	})
}

func TestAttachHangsUpOnAPlainOwnerThatARestoreHasFenced(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		backup := s.BackUpManagers()
		dial, detach := s.Socket("w1")
		defer detach()
		c := connectGuest(s, dial)
		s.Write(c, '1')
		for _, b := range []byte("23") {
			time.Sleep(3 * time.Second) // for the servers to save who owns the volume
			s.CrashAndRestore(backup)
			s.Expect(c, b-1)
			var reply nbd.Errno
			if err := c.Write(sim.BlockOf(b), 0); err == nil || errors.As(err, &reply) {
				s.Fatalf("its write ended with %v, and not with the connection", err)
			}
			c = connectGuest(s, dial)
			s.Write(c, b)
			s.Expect(c, b)
		}
	})
}

// In both histories a new connection would be let in, so a hang-up would have the client write from its old cache.
func TestAttachDoesNotHangUpAfterARestoreOnAClientThatIsNotTheOwner(t *testing.T) {
	t.Parallel()
	for name, released := range map[string]bool{"it was released": true, "another with its tag has written": false} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				backup := s.BackUpManagers()
				_, detach := s.Socket("w1")
				defer detach()
				port := s.Dial("w9", "w1")
				c := s.Tagged(port, "desk")
				if released {
					s.Write(c, '1')
				} else {
					s.Write(s.Tagged(port, "desk"), '2')
				}
				time.Sleep(3 * time.Second)
				s.CrashAndRestore(backup)
				if released {
					_, err := s.Admin().ReleaseVolume(s.Context(), s.Volume(), admin.Releasing{NoBar: true, Force: true})
					s.Must(err)
					s.TakeTurn('2')
				}
				s.ExpectRefused(c)
				s.Expect(c, '2')
			})
		})
	}
}

// QEMU holds every request, reads too, for as long as its return gets a read-only export.
func TestAttachDoesNotHangUpAfterARestoreOnAnOwnerThatCouldNotReturn(t *testing.T) {
	t.Parallel()
	for name, export := range map[string]string{"a guest had its tag": "v/vm", "it has no tag": "v"} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				_, detach := s.Socket("w1")
				defer detach()
				port := s.Dial("w9", "w1")
				if export != "v" {
					guest := connectGuest(s, port)
					s.Write(guest, '1')
					guest.Disconnect(s.Context())
				}
				conn, err := port(s.Context())
				s.Must(err)
				c, err := nbdclient.Connect(s.Context(), conn, export, nbdclient.Options{})
				s.Must(err)
				defer c.Close()
				s.Write(c, '2')
				time.Sleep(3 * time.Second)
				s.CrashAndRestore(s.BackUpManagers())
				s.ExpectRefused(c)
				s.Expect(c, '2')
			})
		})
	}
}

func connectGuest(s *sim.Story, dial load.Dialer) *nbdclient.Client {
	conn, err := dial(s.Context())
	s.Must(err)
	c, err := nbdclient.Connect(s.Context(), conn, "v/vm/own/first", nbdclient.Options{})
	s.Must(err)
	s.Cleanup(c.Close)
	return c
}
