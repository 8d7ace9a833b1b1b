package sim

import (
	"context"
	"errors"
	"testing"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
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
		connect := func() *nbdclient.Client {
			conn, err := dial(s.Context())
			s.must(err)
			c, err := nbdclient.Connect(s.Context(), conn, "v/vm/own/first", nbdclient.Options{})
			s.must(err)
			s.Cleanup(c.Close)
			return c
		}
		c := connect()
		s.write(c, '1')
		for _, b := range []byte("23") {
			s.crashAndRestore(backup)
			s.expect(c, b-1)
			var reply nbd.Errno
			if err := c.Write(blockOf(b), 0); err == nil || errors.As(err, &reply) {
				s.Fatalf("its write ended with %v, and not with the connection", err)
			}
			c = connect()
			s.write(c, b)
			s.expect(c, b)
		}
	})
}
