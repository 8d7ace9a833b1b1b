package manager

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// A server waits for the end of a restore in the call that brought its inventory. If it stops, it may return on
// another disk, and a call can seem open for long after its caller has died. So FinishRestore calls the roll:
// it ends those calls, and goes by the servers that call again.

// rollCallWait is how long it waits for them. A server that is too late only makes it refuse.
const rollCallWait = 5 * time.Second

// report is the inventory that one call has brought.
type report struct {
	placement.Inventory
	// roll is how many roll calls had begun when it came. left means that its call is over, and no other has followed.
	roll int
	left bool
}

// Restoring says what an unfinished restore waits for, or is empty if there is none.
func (m *Manager) Restoring() (sentence string) {
	var heard, left []placement.Inventory
	if l := m.leader.Load(); l != nil {
		heard, left = l.inventoriesHeard(0)
	}
	m.View(func(s *placement.State) {
		if !s.Restoring() {
			return
		}
		sentence = fmt.Sprintf("The managers' log comes from a backup or from old disks, and they have seen the disks of %s.", words.Count(len(heard), "server"))
		awaited, err := s.Awaited(heard, left)
		if err != nil {
			sentence += fmt.Sprintf(" You must choose, since %v.", err)
		}
		var silent, emptied []string
		for _, name := range awaited {
			if slices.ContainsFunc(heard, func(in placement.Inventory) bool { return in.From.Name == name }) {
				emptied = append(emptied, name)
			} else {
				silent = append(silent, name)
			}
		}
		if len(silent) > 0 {
			sentence += fmt.Sprintf(" Restart %s.", words.And(silent))
		}
		if len(emptied) > 0 {
			sentence += fmt.Sprintf(" The disk in %s is not one that this cluster used: put the right one back, or give its data up with --gone.", words.And(emptied))
		}
		sentence += " Restart any server that was added since too, then run `causeway managers finish-restore`."
	})
	return sentence
}

// FinishRestore places every unit on its newest copy, and lets the nodes join.
// It is refused while a server is unheard, unless gone names it: the writes
// that only such a server has are lost. Only the leader can.
func (m *Manager) FinishRestore(ctx context.Context, request, key cluster.Nonce, operator string, gone []string) (placement.Result, error) {
	l := m.leader.Load()
	if l == nil {
		return placement.Result{}, ErrNotLeader
	}
	q := placement.RestoreRequest{Gone: gone, Spread: uint16(rand.Uint32()), Wall: time.Now().UnixNano()}
	if len(gone) > 0 {
		q.Leap = rand.N(cluster.Epoch(placement.MaxLeap))
	}
	if l.restoring() {
		q.Servers, q.Left = l.callRoll(ctx)
	}
	if err := cmp.Or(ctx.Err(), m.Confirm(ctx)); err != nil { // a refusal would stay on record
		return placement.Result{}, err
	}
	c := &placement.Command{Request: request, RequestKey: key, Operator: operator}
	var snapshot []byte
	m.View(func(s *placement.State) { snapshot = s.Snapshot() })
	plan, refusal := placement.PlanRestore(snapshot, q)
	c.Restored = plan
	if refusal != nil {
		c.Refusal = refusal.Error()
	}
	return m.Propose(l.ctx, c) // a large cluster's plan can outlast the operator's call
}

// callRoll returns the inventories of the servers that still wait, and of those that have left.
func (l *leader) callRoll(ctx context.Context) (heard, left []placement.Inventory) {
	l.mu.Lock()
	l.roll++
	roll := l.roll
	l.mu.Unlock()
	l.rollCalled.Fire()

	ctx, cancel := context.WithTimeout(ctx, rollCallWait)
	defer cancel()
	for !l.answered(roll, ctx.Err() != nil) {
		wait.Sleep(ctx, rollCallWait/100)
	}
	return l.inventoriesHeard(roll)
}

// answered reports whether every server has answered a roll call, or has left. Once it is over, all the rest have.
func (l *leader) answered(roll int, over bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, r := range l.inventories {
		if r.roll < roll && !r.left && !over {
			return false
		}
		r.left = r.left || r.roll < roll
	}
	return true
}

// inventoriesHeard returns, by name, the inventories whose calls are open and have come since a roll call, and the others.
func (l *leader) inventoriesHeard(roll int) (heard, left []placement.Inventory) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(l.inventories)) {
		if r := l.inventories[name]; r.left || r.roll < roll {
			left = append(left, r.Inventory)
		} else {
			heard = append(heard, r.Inventory)
		}
	}
	return heard, left
}

// inventory keeps a server's holdings for FinishRestore, and the server waiting until then.
func (l *leader) inventory(ctx context.Context, from cluster.Identity, part wire.InventoryPart) (taken bool, err error) {
	if part.Offset+len(part.Data) > wire.MaxInventory {
		return false, wire.Invalid
	}
	if l.isManager(from.Name) { // a Join would be refused for it too
		return false, wire.Denied
	}
	if !l.restoring() {
		return true, nil
	}
	whole, taken := l.assemble(from.Name, part)
	if !taken || !part.Last {
		return taken, nil
	}
	rollCalled := l.rollCalled.Next()
	r, err := l.keepReport(from, part.Boot, whole)
	if err != nil {
		return false, wire.Invalid
	}
	for next := l.announced.Next(); l.restoring(); next = l.announced.Next() {
		select {
		case <-next:
		case <-rollCalled:
			return false, wire.Busy
		case <-ctx.Done():
			l.mu.Lock()
			r.left = true
			l.mu.Unlock()
			return false, ctx.Err()
		case <-l.ctx.Done():
			return false, ErrNotLeader
		}
	}
	return true, nil
}

// keepReport decodes a process's inventory only once, so that a roll call of a large cluster is quick.
func (l *leader) keepReport(from cluster.Identity, boot cluster.Nonce, deflated []byte) (*report, error) {
	l.mu.Lock()
	last := l.inventories[from.Name]
	l.mu.Unlock()
	r := &report{Inventory: placement.Inventory{From: from}}
	if last != nil && last.Join.Boot == boot {
		r.Inventory = last.Inventory
	} else if err := wire.Inflate(deflated, &r.Inventory.Inventory); err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	r.roll, l.inventories[from.Name] = l.roll, r
	return r, nil
}

// assemble adds a part to those before it, if they are all here. A part may come twice.
func (l *leader) assemble(server string, part wire.InventoryPart) (sofar []byte, taken bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	have := l.arriving[server]
	if have.Boot != part.Boot {
		have = wire.InventoryPart{Boot: part.Boot}
	}
	if part.Offset == len(have.Data) {
		have.Data = append(have.Data, part.Data...)
		l.arriving[server] = have
	}
	return have.Data, part.Offset+len(part.Data) <= len(have.Data)
}

func (m *Manager) restoring() (restoring bool) {
	m.View(func(s *placement.State) { restoring = s.Restoring() })
	return restoring
}
