package link

import (
	"net"
	"testing"
	"time"

	"causeway/internal/cluster"
)

// resending is a connection that has had to send some packets again.
type resending struct {
	net.Conn
	again uint32
}

func (c resending) Resent() (sent, again uint32) { return 2 + c.again, c.again }

func TestLossesInAnAcceptedHandshakeShortenTheRTO(t *testing.T) {
	for name, tc := range map[string]struct {
		again uint32
		queue time.Duration
		short bool
	}{
		"one":            {again: 1},
		"several":        {again: 2, short: true},
		"behind a queue": {again: 2, queue: time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			n := New(Config{Self: cluster.Identity{Name: "m1", Role: cluster.Manager}, Network: TCP{}})
			defer n.Close()
			l, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			n.Serve(l)
			n.allowance.extend(n.now(), tc.queue)

			n.noteHandshakeLosses(newSocket(resending{again: tc.again}))

			n.rto.mu.Lock()
			defer n.rto.mu.Unlock()
			if short := n.rto.timer != nil; short != tc.short {
				t.Errorf("the short time-out is %v", short)
			}
		})
	}
}
