package link

import (
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

func TestOurOwnPauseIsNotThePeersSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := New(Config{Self: cluster.Identity{Name: "g1", Role: cluster.Gateway}})
		defer n.Close()
		p := n.Peer("s1", Main) // has no address, so never answers
		p.Call(wire.KindIO, nil, buf.Buf{}, nil)
		time.Sleep(100 * time.Millisecond)

		// To the peer's clock, this is ten seconds in which no timer fired.
		p.mu.Lock()
		p.readAt -= 10 * time.Second
		p.mu.Unlock()
		time.Sleep(50 * time.Millisecond)
		if s := p.Silent(); s >= noRouteAfter {
			t.Fatalf("silent for %v after 150ms awake", s)
		}
		time.Sleep(time.Second)
		if s := p.Silent(); s < noRouteAfter {
			t.Fatalf("silent for only %v a second later", s)
		}
	})
}
