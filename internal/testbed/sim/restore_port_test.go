package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/known"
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
		ctx, detach := context.WithCancel(s.Context())
		defer detach()
		dial, err := s.Attach(ctx, "w1", "v")
		s.must(err)
		c := s.connectGuest(dial)
		s.write(c, '1')
		time.Sleep(3 * time.Second) // for the servers to save who owns the volume
		s.crashAndRestore(backup)
		err = c.Write(blockOf('2'), 0)
		var reply nbd.Errno
		if errors.As(err, &reply) && reply != nbd.EPERM {
			s.Fatalf("its write gave %v", err)
		}
		known.Bug(s, known.Always, reply == nbd.EPERM, "the guest got EPERM on a connection that stays open, so it never reconnects")
		c.Close()
		c = s.connectGuest(dial)
		s.write(c, '3')
		s.expect(c, '3')
	})
}

func (s *story) connectGuest(dial load.Dialer) *nbdclient.Client {
	conn, err := dial(s.Context())
	s.must(err)
	c, err := nbdclient.Connect(s.Context(), conn, "v/vm/own/first", nbdclient.Options{})
	s.must(err)
	s.Cleanup(c.Close)
	return c
}
