package replica_test

import (
	"testing"
	"time"

	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
)

// B says that its next write is overtaken before any tick has seen its answer to the last.
func TestTheWaitsForSeveralOvertakenWritesDoNotAddUp(t *testing.T) {
	s := &script{t: t}
	s.play("create 2", "write A 0 1", "hang B unnoticed", "write A 0 2", "write A 1 2", "write A 2 2", "write A 3 2")
	b := s.servers[2]
	b.disk.overtaken = time.Second
	for range 4 {
		s.play("wait 700ms")
		b.hung = false
		b.sync()
		b.hung = true
		s.settle()
		s.play("read A 5") // whose confirmation brings that word
	}
	if s.log.record.Alone() {
		t.Errorf("B was dropped, though it answered within each second\n%s", &s.out)
	}
}

func TestASecondaryLeavesTimeForItsOwnSyncsAfterAStuckPrimary(t *testing.T) {
	for sync, wait := range map[time.Duration]time.Duration{
		time.Millisecond:       6500 * time.Millisecond,
		500 * time.Millisecond: 5500 * time.Millisecond,
		800 * time.Millisecond: 5 * time.Second,
		3 * time.Second:        6500 * time.Millisecond, // a healthy primary may be as slow
	} {
		s := &script{t: t}
		s.play("create 2", "write A 0 1")
		b := s.servers[2]
		s.patience, b.disk.syncTime = 7500*time.Millisecond, sync
		session, _ := b.process.replica.Following()
		for _, waited := range []time.Duration{wait - time.Millisecond, wait} {
			b.process.do(func(r *replica.Replica) { r.PrimaryIsStuck(s.now, "A", wire.Stuck{Session: session, For: waited}) })
			if s.settle(); s.log.record.Alone() != (waited == wait) {
				t.Errorf("with syncs of %v, after %v:\n%s", sync, waited, &s.out)
			}
		}
	}
}
