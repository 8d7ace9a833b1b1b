package server

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"causeway/internal/base/chores"
	"causeway/internal/base/disk"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/control/member"
	"causeway/internal/storage/replica"
	"causeway/internal/storage/store"
)

// A store whose journal or index has rotted cannot say which of its blocks are
// current. Its files are renamed, and the server joins as one with an empty
// disk, so that its partners refill it. They may hold an only copy, so they stay
// until every unit that the log has here has two whole copies without them.

const (
	damagedPrefix = "damaged-"
	// damagedForGood marks them as an operator's to delete. It is written once an accepted loss or a restore has gone on without what they may hold.
	damagedForGood = damagedPrefix + "keep"
)

// damagedStore is what the directory has of such a store.
type damagedStore struct {
	s      *Server
	server string // its name
	// kept is set while there are files, and wentOnWithout once those are an operator's to delete.
	kept, wentOnWithout atomic.Bool
	clearing            chores.Chore
}

var damagedNumber = regexp.MustCompile(`^` + damagedPrefix + `[1-9][0-9]*\.`)

// undamaged returns the name that a file had before it was set aside.
func undamaged(name string) string { return strings.TrimPrefix(name, damagedNumber.FindString(name)) }

func isDamaged(name string) bool {
	was := undamaged(name)
	return was != name && (store.Owns(was) || was == bootsFile || was == bootsCopy)
}

// openStore treats a store as damaged only if what it has read is wrong, or lies in a bad sector.
// Any other I/O error is tried again, and in the end stops the start.
func openStore(ctx context.Context, cfg Config) (*store.Store, error) {
	if err := checkDirectory(cfg.FS); err != nil {
		return nil, err
	}
	options := store.Options{Log: cfg.Log, Capacity: cfg.Capacity, Procs: cfg.Procs, Kind: cfg.Kind,
		ReadAhead: cfg.ReadAhead, SumCache: cfg.SumCache}
	options.MayConvert = func() error {
		cfg.Log.Info("waiting for the managers to accept this release, before it changes anything in the directory")
		return member.AwaitLevel(ctx, member.Config{Link: cfg.Link, Shared: cfg.Shared, Self: cfg.Self.Identity, Managers: cfg.Managers})
	}
	st, err := store.Open(cfg.FS, options)
	badSector := false
	for attempts, settings := (retries{}), cluster.DefaultSettings(); errors.Is(err, syscall.EIO) && !badSector; {
		pause, again := attempts.next(retryFor(&settings))
		if !wait.Sleep(ctx, pause) || !again && !failsAlone(cfg.FS, err) {
			return nil, fmt.Errorf("%w: check the disk and start again, or start on an empty directory to be refilled from the other copies", err)
		}
		st, err = store.Open(cfg.FS, options)
		// The disk has read other things just before and just after this last try, so it is not the cable.
		badSector = !again && failsAlone(cfg.FS, err)
	}
	if !badSector && !errors.Is(err, store.ErrDamaged) {
		return st, err
	}
	if failure := quarantine(cfg.FS, cfg.Self.Name); failure != nil {
		return nil, fmt.Errorf("%w; and it cannot be quarantined: %w", err, failure)
	}
	cfg.Log.Error("the store's files were renamed to "+damagedPrefix+"*, and its units will be refilled from their other copies", "error", err)
	return store.Open(cfg.FS, options)
}

// failsAlone reports whether Open has failed to read something from a disk that can read other things.
func failsAlone(fsys disk.FS, err error) bool {
	return errors.Is(err, store.ErrUnreadable) && store.DiskReads(fsys)
}

// quarantine renames the store's files, and replaces none from an earlier time.
// What a crash leaves of the store is still damaged, so the next start carries on.
func quarantine(fsys disk.FS, server string) error {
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
	quarantined := func(name string) string { return fmt.Sprintf("%s%d.%s", damagedPrefix, n, name) }
	for slices.ContainsFunc(ours, func(name string) bool { return slices.Contains(names, quarantined(name)) }) {
		n++
	}
	for _, name := range ours {
		if err := fsys.Rename(name, quarantined(name)); err != nil {
			return err
		}
		if err := fsys.SyncDir(); err != nil {
			return err
		}
	}
	return nil
}

// damagedFiles lists the files that were set aside, and says whether they are kept for good.
func damagedFiles(fsys disk.FS) (names []string, forGood bool, err error) {
	names, err = fsys.List()
	forGood = slices.Contains(names, damagedForGood)
	return slices.DeleteFunc(names, func(name string) bool { return !isDamaged(name) }), forGood, err
}

// noteWentOn takes the epoch of a restore or an accepted loss. One that this process is the first to hear of did without the files,
// and the log may no longer say which units those have. So they are marked before a catalog can make that old news.
func (d *damagedStore) noteWentOn(e cluster.Epoch) {
	var heard cluster.Epoch
	if found := d.s.catalog.found; found != nil {
		heard = found.Epoch
	}
	if e > heard && d.kept.Load() && !d.wentOnWithout.Swap(true) {
		d.keepForGood()
	}
}

func (d *damagedStore) keepForGood() {
	_ = disk.WriteFile(d.s.fs, damagedForGood, nil) // if that fails, clear tries again
}

// clear deletes the files that were set aside, once no unit may need them.
func (d *damagedStore) clear() {
	s := d.s
	defer d.clearSoon()
	names, forGood, err := damagedFiles(s.fs)
	switch {
	case err != nil:
	case len(names) == 0:
		d.kept.Store(false)
	case forGood:
	case d.wentOnWithout.Load(), slices.ContainsFunc(s.allUnits(), func(u *unit) bool { return u.record().Incomplete }):
		d.keepForGood()
	case d.mayBeNeeded() || !d.isOurs(names):
	case s.ctx.Err() == nil: // a server that has retired lists no units
		for _, name := range names {
			err = errors.Join(err, s.fs.Remove(name))
		}
		err = errors.Join(err, s.fs.SyncDir()) // or a crash could bring them back after their space has been used
		s.log.Info("deleted the files "+damagedPrefix+"*, since every unit is whole without them", "error", err)
	}
}

func (d *damagedStore) clearSoon() {
	if d.kept.Load() {
		d.clearing.WakeIn(time.Second)
	}
}

// noteSession follows a primary's opening one. A stale copy is in doubt between sessions, and one that finds no space is over in a moment.
func (d *damagedStore) noteSession() {
	if d.kept.Load() {
		d.clearing.Wake()
	}
}

// mayBeNeeded reports whether the files may have something that is not safe elsewhere. A refill that has only begun does
// not make it so, since its source may yet be lost. But one that needs their space gets it: the product cannot read them.
func (d *damagedStore) mayBeNeeded() bool {
	s := d.s
	needsSpace := s.store.Usage().Full
	return !needsSpace && s.shards.Lacks() || slices.ContainsFunc(s.allUnits(), func(u *unit) bool {
		return look(u, func(r *replica.Replica) bool {
			rec := r.Record()
			return r.InDoubt() || rec.Incomplete || slices.Contains(rec.Retained(), s.id) || s.store.Shortfall(u.id).Blocks > 0 ||
				!needsSpace && (!rec.AllCurrent() || !rec.Current(s.id))
		})
	})
}

// isOurs reports false if the files may be another server's or cluster's.
func (d *damagedStore) isOurs(names []string) bool {
	return !slices.ContainsFunc(names, func(name string) bool {
		if was := undamaged(name); was != bootsFile && was != bootsCopy {
			return false
		}
		b, err := readBoots(d.s.fs, damagedNumber.FindString(name), d.server)
		return err != nil || b.Cluster != 0 && b.Cluster != d.s.member.Joined().Cluster
	})
}
