package manager

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/consensus"
	"causeway/internal/control/placement"
	"causeway/internal/storage/disk"
)

// A backup is this line, the state's snapshot, and the SHA-256 of both.
// placement/restore.go says why restoring an old one is safe.
const backupHeader = "causeway managers' backup 1\n"

// Backup returns the state as this manager has applied it, and its epoch.
func (m *Manager) Backup() (backup []byte, epoch cluster.Epoch) {
	m.View(func(s *placement.State) { backup, epoch = append([]byte(backupHeader), s.Snapshot()...), s.Epoch() })
	sum := sha256.Sum256(backup)
	return append(backup, sum[:]...), epoch
}

// Restore writes a backup into the empty folder of one stopped manager. The
// other managers must start on empty folders. The cluster then serves nothing
// until every server has been restarted and FinishRestore has been called.
func Restore(fs disk.FS, managers []cluster.Address, backup []byte) error {
	end := len(backup) - sha256.Size
	if end < len(backupHeader) || !bytes.HasPrefix(backup, []byte(backupHeader)) {
		return errors.New("this is not a backup that this version of causeway can read; check the file's name")
	}
	if sha256.Sum256(backup[:end]) != [sha256.Size]byte(backup[end:]) {
		return errors.New("the backup is damaged or cut short; use another")
	}
	s := placement.New()
	if err := s.Restore(backup[len(backupHeader):end]); err != nil {
		return fmt.Errorf("cannot read the backup: %w", err)
	}
	if s.Cluster() == 0 {
		return errors.New("this backup was taken from a manager that had no log; use another")
	}
	s.BeginRestore()
	return consensus.Seed(fs, managers, s.Snapshot())
}

// Restoring says what an unfinished restore waits for, or is empty if there is none.
func (m *Manager) Restoring() (sentence string) {
	var heard []placement.Inventory
	if l := m.leader.Load(); l != nil {
		heard = l.inventoriesHeard()
	}
	m.View(func(s *placement.State) {
		if !s.Restoring() {
			return
		}
		sentence = fmt.Sprintf("The managers' log comes from a backup or from old disks, and they have seen the disks of %s.", words.Count(len(heard), "server"))
		var silent, emptied []string
		for _, name := range s.Awaited(heard, s.MergeCatalogs(heard)) {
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
	r := &placement.Rebuild{Servers: l.inventoriesHeard(), Gone: gone, Spread: uint16(rand.Uint32())}
	if len(gone) > 0 {
		r.Leap = rand.N(cluster.Epoch(placement.MaxLeap))
	}
	m.View(func(s *placement.State) { r.Catalog = s.MergeCatalogs(r.Servers) })
	for i := range r.Servers {
		if in := &r.Servers[i]; in.Catalog != nil {
			in.Catalog = &wire.Catalog{} // the entry needs each description only once
		}
	}
	return m.Propose(ctx, &placement.Command{Request: request, RequestKey: key, Operator: operator, Rebuild: r})
}

func (l *leader) inventoriesHeard() []placement.Inventory {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.SortedFunc(maps.Values(l.inventories), func(a, b placement.Inventory) int { return strings.Compare(a.From.Name, b.From.Name) })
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
	var q wire.Inventory
	if wire.Inflate(whole, &q) != nil {
		return false, wire.Invalid
	}
	for next := l.announced.Next(); l.restoring(); next = l.announced.Next() {
		l.mu.Lock()
		l.inventories[from.Name] = placement.Inventory{From: from, Inventory: q}
		l.mu.Unlock()
		select {
		case <-next:
		case <-ctx.Done():
			return false, ctx.Err()
		case <-l.ctx.Done():
			return false, ErrNotLeader
		}
	}
	return true, nil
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
