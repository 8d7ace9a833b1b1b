package server

import (
	"testing"

	"causeway/internal/storage/replica"
)

// The unit has no replica, so to carry out its outputs would be a second panic.
func TestAReplicaThatPanicsIsNeverHeardAgain(t *testing.T) {
	u := &unit{}
	defer func() {
		if got := recover(); got != "broken" || u.mu.TryLock() {
			t.Errorf("the panic came out as %v, or the unit was unlocked", got)
		}
	}()
	u.do(func(*replica.Replica) { panic("broken") })
}
