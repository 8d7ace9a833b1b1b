package consensus

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"causeway/internal/testbed/known"
)

// After a stall Raft probes the follower, and sends the probe's entries again at each answer to a heartbeat.
// Those answers do not wait for the follower's disk, while the answer that ends the probing does.
func TestALateFollowerIsSentAnEntryOnlyOnce(t *testing.T) {
	const size = 256 << 10
	const allowed = 5 << 20 // the link's own padding after a stall counts too, up to about 3 MB
	if sent := sentToSlowFollower(t, 1, size, 0); sent < size || sent > 2*size {
		t.Errorf("with no stall, the follower was sent %d bytes for an entry of %d", sent, size)
	}
	var sent int64
	for try := 0; try < 3 && sent <= allowed; try++ { // a rare schedule shows no repeats
		sent = sentToSlowFollower(t, uint64(1+try), size, 4*maxSilence)
	}
	known.Bug(t, known.Always, sent > allowed, fmt.Sprintf("after a stall, the follower was sent %d bytes for an entry of %d", sent, size))
}

// sentToSlowFollower commits one entry at the end of a stall of the link to a follower whose disk is slow.
// It returns the bytes that the leader sends there until the follower has caught up.
func sentToSlowFollower(t *testing.T, seed uint64, size int, stall time.Duration) (sent int64) {
	simulate(t, 3, seed, func(g *group) {
		leader := g.converge()
		late := g.others(leader.name)[0]
		time.Sleep(time.Second)
		g.mu.Lock()
		g.encodingTakes = 20 * time.Second // so that no snapshot takes the entry's place
		g.mu.Unlock()
		g.disks[late].SetLatency(400 * time.Millisecond)
		before := g.net.Sent(leader.name, late)
		if stall > 0 {
			g.isolate(late, g.others(late)...) // from all, or the link would take a detour
			time.Sleep(stall)
		}
		if _, err := leader.Propose(g.t.Context(), leader.Status().Term, bytes.Repeat([]byte("x"), size)); err != nil {
			g.t.Fatal(err)
		}
		g.net.HealAll()
		for range 600 { // each confirmation sends a heartbeat
			time.Sleep(5 * time.Millisecond)
			if err := leader.Confirm(g.t.Context(), leader.Status().Term); err != nil {
				g.t.Fatal(err)
			}
		}
		g.eventually(10*time.Second, "the follower applies the entry", func() bool {
			return g.process(late).Status().Applied >= leader.Status().Applied
		})
		sent = g.net.Sent(leader.name, late) - before
	})
	return sent
}
