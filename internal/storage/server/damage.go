package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/storage/disk"
	"causeway/internal/storage/replica"
	"causeway/internal/storage/store"
)

// A store whose journal or index has rotted cannot say which of its blocks are
// current. Its files are renamed, and the server joins as one with an empty
// disk, so that its partners refill it. They may hold an only copy, so they stay
// until every unit that the log has here is known to be served without them.

const damagedPrefix = "damaged-"

func isDamaged(name string) bool { return strings.HasPrefix(name, damagedPrefix) }

// openStore treats a store as damaged only if what it has read is wrong. An I/O
// error is tried again, and in the end stops the start.
func openStore(ctx context.Context, cfg Config) (*store.Store, error) {
	options := store.Options{Log: cfg.Log, Capacity: cfg.Capacity, Procs: cfg.Procs}
	st, err := store.Open(cfg.FS, options)
	for attempts, settings := (retries{}), cluster.DefaultSettings(); errors.Is(err, syscall.EIO); {
		if pause, again := attempts.next(retryFor(&settings)); !again || !wait.Sleep(ctx, pause) {
			return nil, fmt.Errorf("%w: check the disk and start again, or start on an empty folder to be refilled from the other copies", err)
		}
		st, err = store.Open(cfg.FS, options)
	}
	if !errors.Is(err, store.ErrDamaged) {
		return st, err
	}
	if failure := setAside(cfg.FS, cfg.Self.Name); failure != nil {
		return nil, fmt.Errorf("%w; and it cannot be set aside: %w", err, failure)
	}
	cfg.Log.Error("the store's files were renamed to "+damagedPrefix+"*, and its units will be refilled from their other copies", "error", err)
	return store.Open(cfg.FS, options)
}

// setAside renames the store's files, and replaces none from an earlier time.
// What a crash leaves of the store is still damaged, so the next start carries on.
func setAside(fsys disk.FS, server string) error {
	lock, err := fsys.Lock()
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }()
	if _, err := readBoots(fsys, "", server); err != nil {
		return err
	}
	names, err := fsys.List()
	if err != nil {
		return err
	}
	// The list of starts is durably gone first, or an empty store could pass for the last one's.
	ours := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !store.Owns(name) })
	for _, name := range []string{bootsFile, bootsCopy} {
		if slices.Contains(names, name) {
			ours = slices.Insert(ours, 0, name)
		}
	}
	n := 1
	aside := func(name string) string { return fmt.Sprintf("%s%d.%s", damagedPrefix, n, name) }
	for slices.ContainsFunc(ours, func(name string) bool { return slices.Contains(names, aside(name)) }) {
		n++
	}
	for _, name := range ours {
		if err := fsys.Rename(name, aside(name)); err != nil {
			return err
		}
		if err := fsys.SyncDir(); err != nil {
			return err
		}
	}
	return nil
}

// clearDamaged deletes the files that were set aside, once no unit may need them.
func (s *Server) clearDamaged(cfg Config) {
	names, err := cfg.FS.List()
	if names = slices.DeleteFunc(names, func(name string) bool { return !isDamaged(name) }); err != nil || len(names) == 0 {
		return
	}
	for _, name := range names {
		prefix, isBoots := strings.CutSuffix(name, bootsFile)
		if !isBoots {
			continue
		}
		if b, err := readBoots(cfg.FS, prefix, cfg.Self.Name); err != nil || b.Cluster != 0 && b.Cluster != s.member.Joined().Cluster {
			s.log.Warn("the files "+damagedPrefix+"* may be another server's or cluster's, so they are kept", "error", err)
			return
		}
	}
	for slices.ContainsFunc(s.allUnits(), func(u *unit) bool { return look(u, (*replica.Replica).InDoubt) }) {
		if !wait.Sleep(s.ctx, time.Second) {
			return
		}
	}
	if s.ctx.Err() != nil { // a server that has retired lists no units
		return
	}
	for _, name := range names {
		err = errors.Join(err, cfg.FS.Remove(name))
	}
	s.log.Info("deleted the files "+damagedPrefix+"*, since every unit is served without them", "error", err)
}
