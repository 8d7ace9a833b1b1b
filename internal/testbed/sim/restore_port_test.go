package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

// A client connects again when its connection ends, and never because of an error in a reply.
func TestAttachHangsUpOnAPlainSharerThatARestoreHasFenced(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		backup := s.backUpManagers()
		ctx, detach := context.WithCancel(s.Context())
		defer detach()
		dial, err := s.Attach(ctx, "w1", "v")
		s.must(err)
		c := s.connectGuest(dial)
		s.write(c, '1')
		for _, b := range []byte("23") {
			s.crashAndRestore(backup)
			s.expect(c, b-1)
			var reply nbd.Errno
			if err := c.Write(blockOf(b), 0); err == nil || errors.As(err, &reply) {
				s.Fatalf("its write ended with %v, and not with the connection", err)
			}
			c = s.connectGuest(dial)
			s.write(c, b)
			s.expect(c, b)
		}
	})
}

func TestAttachHangsUpOnAPlainOwnerThatARestoreHasFenced(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		backup := s.backUpManagers()
		dial, detach := s.socket("w1")
		defer detach()
		c := s.connectGuest(dial)
		s.write(c, '1')
		for _, b := range []byte("23") {
			time.Sleep(3 * time.Second) // for the servers to save who owns the volume
			s.crashAndRestore(backup)
			s.expect(c, b-1)
			var reply nbd.Errno
			if err := c.Write(blockOf(b), 0); err == nil || errors.As(err, &reply) {
				s.Fatalf("its write ended with %v, and not with the connection", err)
			}
			c = s.connectGuest(dial)
			s.write(c, b)
			s.expect(c, b)
		}
	})
}

// In both histories a new connection would be let in, so a hang-up would have the client write from its old cache.
func TestAttachDoesNotHangUpAfterARestoreOnAClientThatIsNotTheOwner(t *testing.T) {
	for name, released := range map[string]bool{"it was released": true, "another with its tag has written": false} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				backup := s.backUpManagers()
				_, detach := s.socket("w1")
				defer detach()
				port := s.Dial("w9", "w1")
				c := s.tagged(port, "desk")
				if released {
					s.write(c, '1')
				} else {
					s.write(s.tagged(port, "desk"), '2')
				}
				time.Sleep(3 * time.Second)
				s.crashAndRestore(backup)
				if released {
					_, err := s.Admin().ReleaseVolume(s.Context(), s.volume(), admin.Releasing{NoBar: true, Force: true})
					s.must(err)
					s.takeTurn('2')
				}
				s.expectRefused(c)
				s.expect(c, '2')
			})
		})
	}
}

// QEMU holds every request, reads too, for as long as its return gets a read-only export.
func TestAttachDoesNotHangUpAfterARestoreOnAnOwnerThatCouldNotReturn(t *testing.T) {
	for name, export := range map[string]string{"a guest had its tag": "v/vm", "it has no tag": "v"} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				_, detach := s.socket("w1")
				defer detach()
				port := s.Dial("w9", "w1")
				if export != "v" {
					guest := s.connectGuest(port)
					s.write(guest, '1')
					guest.Disconnect(s.Context())
				}
				conn, err := port(s.Context())
				s.must(err)
				c, err := nbdclient.Connect(s.Context(), conn, export, nbdclient.Options{})
				s.must(err)
				defer c.Close()
				s.write(c, '2')
				time.Sleep(3 * time.Second)
				s.crashAndRestore(s.backUpManagers())
				s.expectRefused(c)
				s.expect(c, '2')
			})
		})
	}
}

func (s *story) connectGuest(dial load.Dialer) *nbdclient.Client {
	conn, err := dial(s.Context())
	s.must(err)
	c, err := nbdclient.Connect(s.Context(), conn, "v/vm/own/first", nbdclient.Options{})
	s.must(err)
	s.Cleanup(c.Close)
	return c
}
