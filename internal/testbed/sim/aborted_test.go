package sim

import (
	"context"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

func TestAGoodbyeEndsTheWaitOfAClientThatAskedToWait(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		open := func(host, gateway, export string) *nbdclient.Client {
			conn, err := s.Dial(host, gateway)(s.Context())
			s.must(err)
			c, err := nbdclient.Connect(s.Context(), conn, export, nbdclient.Options{})
			s.must(err)
			return c
		}
		first := open("w1", "g1", "v/desk/wait")
		s.write(first, '1')
		s.isolate(true, s.a, s.b)
		s.must(first.Start(&nbdclient.Request{Command: load.Write, Data: blockOf('2'), Done: func(error) {}}))
		time.Sleep(time.Minute)
		brief, cancel := context.WithTimeout(s.Context(), time.Second)
		defer cancel()
		first.Disconnect(brief)
		time.Sleep(time.Minute)

		next := open("w2", "g2", "v/other")
		defer next.Close()
		if next.Info().ReadOnly {
			s.Fatal("the volume is not free")
		}
		s.isolate(false, s.a, s.b)
		time.Sleep(time.Minute)
		s.write(next, '3')
		time.Sleep(time.Minute)
		s.expect(next, '3')
	})
}
