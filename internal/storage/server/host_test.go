package server

import "testing"

// A resync skips a chunk whose version is the same on both copies, so a process that is reverted must repeat none.
func TestTwoProcessesWithTheSameMemoryGiveDifferentVersions(t *testing.T) {
	if forgotten, repeated := (host{new(Server)}).NewVersion(), (host{new(Server)}).NewVersion(); forgotten == repeated {
		t.Errorf("both gave %d", repeated)
	}
}
