package placement

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/owners"
)

// asSocketOf is a shared volume's socket, as the first of some processes connects to it.
func asSocketOf(listing uint64, processes ...cluster.Nonce) func(*wire.Register) {
	return func(q *wire.Register) {
		asProcess(q)
		q.Process, q.Processes, q.Listing = processes[0], processes, listing
	}
}

func TestOnlyASocketThatHasTheProcessIsAsked(t *testing.T) {
	f := withVolume(t, true, 1)
	f.arrive("a", asSocketOf(1, 7))
	both := f.arrive("b", asSocketOf(1, 8, 9))
	if asked := f.arrive("c", asSocketOf(1, 9)).answer.Earlier; len(asked) != 1 || !asked[0].Same(both.Writer) {
		t.Errorf("it must ask %v", asked)
	}
}

func TestALateCopyOfARegistrationHidesNoProcess(t *testing.T) {
	f := withVolume(t, true, 1)
	socket := f.arrive("a", asSocketOf(1, 7))
	first, join := socket.Register, socket.Register
	join.Since = socket.Writer.Generation
	asSocketOf(2, 8, 7)(&join)
	f.must(Command{Register: &join})
	f.must(Command{Register: &first})
	if asked := f.arrive("b", asSocketOf(1, 8)).answer.Earlier; len(asked) != 1 {
		t.Errorf("it must ask %v", asked)
	}
}

func TestOnlyAWritersOwnClientCanHaveItFenced(t *testing.T) {
	for identity, same := range map[string]bool{"b/vm": true, "/vm": true, "a/other": false, "a": false} {
		f := withVolume(t, true, 1)
		old := f.arrive("a/vm", asTool)
		f.arrive(identity, func(q *wire.Register) { q.Fence = []cluster.Generation{old.Writer.Generation} })
		if o := f.Ownership(1); o.Fence.Refuses(old.Writer.Generation) != same {
			t.Errorf("after %s asked: %+v", identity, o.Fence)
		}
	}
}

func TestASocketWithTooManyProcessesIsRefused(t *testing.T) {
	f := withVolume(t, true, 1)
	crowd := make([]cluster.Nonce, owners.MaxProcesses+1)
	f.expect("one too many", f.arrive("a", asSocketOf(1, crowd...)).answer.Refusal, wire.Crowded)
	f.expect("the most", f.arrive("a", asSocketOf(1, crowd[1:]...)).answer.Refusal, 0)
}
