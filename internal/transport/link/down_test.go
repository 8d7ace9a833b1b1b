package link_test

import (
	"testing"
	"time"
)

func TestProbesOfAPausedPeerThatIsDownStartNoSearch(t *testing.T) {
	simulate(t, 2, 4, func(t *testing.T, f *fleet) {
		f.linkUp()
		p := f.peer("g1", "s1")
		f.Host("s1").Pause()
		defer f.Host("s1").Resume()
		p.SetDown(true)
		before := f.nodes["g1"].Stats().Searches
		p.Probe()
		time.Sleep(400 * ms)
		if searched := f.nodes["g1"].Stats().Searches - before; searched > 0 {
			t.Errorf("%d searches, though nobody waits", searched)
		}
	})
}
