package member

import (
	"testing"
	"time"

	"causeway/internal/cluster/wire"
)

func TestALeaseNeedsTheLeaderAndMostManagers(t *testing.T) {
	start := time.Now()
	var l lease
	answer := func(from string, a wire.Reported, sent time.Duration) { l.note(from, &a, start.Add(sent), 3) }
	expect := func(what string, at time.Duration, want bool) {
		t.Helper()
		if l.holds(start.Add(at)) != want {
			t.Errorf("%s: the lease holds is %v at %v", what, !want, at)
		}
	}
	answer("m2", wire.Reported{Leader: "m1"}, 0)
	answer("m3", wire.Reported{Leader: "m1"}, 0)
	expect("the followers alone", 0, false)
	answer("m1", wire.Reported{Leader: "m1"}, 0)
	expect("the leader too", wire.Lease-1, true)
	answer("m1", wire.Reported{Leader: "m1"}, time.Second)
	expect("a leader that may be deposed", wire.Lease, false)
	answer("m1", wire.Reported{Leader: "m1", Behind: true}, 2*time.Second)
	answer("m2", wire.Reported{Leader: "m1"}, 2*time.Second)
	expect("a leader that denies it", wire.Lease, false)
	answer("m1", wire.Reported{Leader: "m1"}, 3*time.Second)
	expect("a renewal", 2*time.Second+wire.Lease-1, true)
	expect("the renewal's end", 2*time.Second+wire.Lease, false)
}
