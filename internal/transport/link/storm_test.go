package link_test

import (
	"flag"
	"testing"
	"time"
)

var stormServers = flag.Int("storm-servers", 60, "servers in TestStormWorkIsBounded")

// Half of the links flap while idle. What a node does about it must not grow with its links.
func TestStormWorkIsBounded(t *testing.T) {
	simulate(t, *stormServers*3/10, *stormServers, func(t *testing.T, f *fleet) {
		f.monitorAll()
		time.Sleep(15 * time.Second)
		flap := func(times int) (frames, handshakes float64) {
			count := func() (frames uint64) {
				for _, n := range f.nodes {
					frames += n.Stats().Frames
				}
				return frames
			}
			framesBefore, handshakesBefore := count(), f.handshakes()
			for range times {
				for _, g := range f.gateways[:len(f.gateways)*71/100] {
					for _, s := range f.servers[:len(f.servers)*71/100] {
						f.cut(g, s)
					}
				}
				time.Sleep(time.Second)
				f.HealAll()
				time.Sleep(time.Second)
			}
			nodeSeconds := float64(2 * times * len(f.nodes))
			return float64(count()-framesBefore) / nodeSeconds, float64(f.handshakes()-handshakesBefore) / nodeSeconds
		}
		frames, handshakes := flap(2)
		t.Logf("first 4 s: %.0f frames and %.1f handshakes a second for each node", frames, handshakes)
		frames, handshakes = flap(4)
		t.Logf("next 8 s: %.0f frames and %.1f handshakes", frames, handshakes)
		if frames > 400 || handshakes > 20 {
			t.Error("the storm costs too much")
		}
	})
}
