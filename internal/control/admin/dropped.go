package admin

import (
	"slices"
	"sync"

	"causeway/internal/cluster"
)

// droppedKept is how many calls' dropped entries a leader remembers.
const droppedKept = 64

// droppedEntries remembers what the latest calls took off a list by replacing it. A repeat finds them
// gone, and would not warn of those that can still get in.
type droppedEntries struct {
	mu    sync.Mutex
	calls []droppedBy
}

type droppedBy struct {
	call    cluster.Nonce
	entries []string
}

// first returns what a call's first attempt found.
func (d *droppedEntries) first(c Call, found []string) []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	at := slices.IndexFunc(d.calls, func(by droppedBy) bool { return by.call == c.ID })
	if at >= 0 {
		return d.calls[at].entries
	}
	d.calls = append(d.calls[max(len(d.calls)+1-droppedKept, 0):], droppedBy{c.ID, found})
	return found
}
