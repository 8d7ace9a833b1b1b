package link_test

import (
	"testing"
	"time"

	"causeway/internal/transport/link"
)

func TestCallsPassThroughStreams(t *testing.T) {
	simulate(t, 2, 2, func(t *testing.T, f *fleet) {
		f.nodes["g1"].Knock("s1") // as monitorAll, but the gateways stay strangers
		for _, link := range [][2]string{{"g1", "s2"}, {"g2", "s1"}, {"g2", "s2"}} {
			f.nodes[link[0]].Knock(link[1])
		}
		time.Sleep(2 * time.Second)
		for _, c := range []struct {
			to         int
			relays     []string
			handshakes uint64
		}{{2, []string{"s2", "g2"}, 0}, {1, []string{"s1"}, 1}} {
			to := f.addresses[c.to]
			f.cut("g1", to.Name)
			p, before, relayed := f.nodes["g1"].Peer(to.Name, link.Main), f.handshakes(), f.nodes[c.relays[0]].Stats().BytesRelayed
			if err := p.Detour(t.Context(), to.Identity, c.relays...); err != nil {
				t.Fatal(err)
			}
			tr := drive(t, p, ms, 300<<10)
			time.Sleep(100 * ms)
			tr.finish(10 * ms)
			if made, passed := f.handshakes()-before, f.nodes[c.relays[0]].Stats().BytesRelayed-relayed; made != c.handshakes || passed < 50<<20 {
				t.Errorf("to %s: %d handshakes, and %d bytes relayed", to.Name, made, passed)
			}
			f.Heal("g1", to.Name)
			f.Heal(to.Name, "g1")
			time.Sleep(2 * time.Second)
		}
	})
}
