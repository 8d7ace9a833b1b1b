package link_test

import (
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster/wire"
)

// No direct link to the other gateway has shown the queue, since there is none. The large call would have its probes padded.
func TestASearchBehindAFullPortLeavesThePortToTheCalls(t *testing.T) {
	const mib = 1 << 20
	simulate(t, 2, 6, func(t *testing.T, f *fleet) {
		f.Host("g2").Crash()
		f.linkUp()
		f.Choke("g1", mib)
		defer f.Choke("g1", 0)
		call := func(to string) {
			f.peer("g1", to).Call(wire.KindIO, nil, buf.Buf{B: make([]byte, mib)}, func(wire.Code, []byte, buf.Buf) {})
		}
		busy, idle := f.servers[:2], f.servers[2:]
		for i := range 40 {
			call(busy[i%len(busy)])
		}
		time.Sleep(15 * time.Second)
		if f.nodes["g1"].QueueAllowance() == 0 {
			t.Fatal("the port is not full")
		}
		toRelays := func() (bytes int64) {
			for _, s := range idle {
				bytes += f.Sent("g1", s)
			}
			return bytes
		}
		before := toRelays()
		call("g2")
		time.Sleep(5 * time.Second)
		sent := toRelays() - before
		if sent == 0 || sent > mib/4 {
			t.Errorf("%d bytes went to the relays in 5s", sent)
		}
	})
}
