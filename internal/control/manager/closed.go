package manager

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"causeway/internal/base/wait"
	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// Some commands must not act on a volume that is open. Only the gateways know of clients that have
// not written, so each is asked, and one that does not answer may have any number, whatever its verdict.
//
// Nor may a client slip in between their answers and the commit. Every handshake looks its volume up
// with the leader, which holds those look-ups back meanwhile. And a gateway counts a client from before its
// look-up. So each client is either counted, or sees the command's outcome. A later leader has applied it, or never will.

// OpenError refuses a command because a volume is open, or may be.
type OpenError struct {
	Volume string
	// Users have it open, and Silent are the gateways that did not say. Both are sorted.
	Users, Silent []string
}

func (e *OpenError) Error() string {
	if len(e.Users) > 0 {
		return fmt.Sprintf("volume %s is in use by %s", e.Volume, words.And(e.Users))
	}
	return fmt.Sprintf("%s did not say whether volume %s is open there", words.And(e.Silent), e.Volume)
}

// ProposeIfClosed is Propose, but fails with an *OpenError unless nobody has any of the volumes open.
func (m *Manager) ProposeIfClosed(ctx context.Context, c *placement.Command, volumes []cluster.Volume) (placement.Result, error) {
	l := m.leader.Load()
	if l == nil {
		return placement.Result{}, ErrNotLeader
	}
	l.doors.shut(volumes, 1)
	defer l.doors.shut(volumes, -1)
	for _, v := range volumes {
		if open := m.users(ctx, v); len(open.Users)+len(open.Silent) > 0 {
			return placement.Result{}, open
		}
	}
	result, err := l.propose(l.ctx, c) // its outcome must be known before the doors open, even if the operator has gone
	if err == nil {
		err = result.Err
	}
	return result, err
}

// users asks the log and the gateways who has a volume open.
func (m *Manager) users(ctx context.Context, v cluster.Volume) *OpenError {
	open := &OpenError{Volume: v.Name}
	m.View(func(s *placement.State) { open.Users = s.Users(v.ID) })
	w := m.askAboutClients(ctx, wire.Clients{Volume: v.ID, Name: v.Name})
	open.Users, open.Silent = slices.Concat(open.Users, w.clients, leftOpen(w.lastWords)), w.silent
	slices.Sort(open.Users)
	slices.Sort(open.Silent)
	open.Users, open.Silent = slices.Compact(open.Users), slices.Compact(open.Silent)
	return open
}

// doors holds back the look-ups of some volumes' names.
type doors struct {
	mu      sync.Mutex
	holders map[string]int
	moved   wait.Broadcast
}

func (d *doors) shut(volumes []cluster.Volume, by int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.holders == nil {
		d.holders = map[string]int{}
	}
	for _, v := range volumes {
		d.holders[v.Name] += by
		if d.holders[v.Name] == 0 {
			delete(d.holders, v.Name)
		}
	}
	d.moved.Fire()
}

// pass waits until no command holds a name's door.
func (d *doors) pass(ctx context.Context, name string) error {
	for {
		d.mu.Lock()
		shut, moved := d.holders[name] > 0, d.moved.Next()
		d.mu.Unlock()
		if !shut {
			return nil
		}
		select {
		case <-moved:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
