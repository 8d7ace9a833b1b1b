package store

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"causeway/internal/base/disk"
)

// To write a few checksums, Linux first reads their page, so the write fails if the page has a bad sector.
// That need stop nothing, since they are pinned. The page is left alone until the next checkpoint, which
// writes it whole. That needs no read, and has the disk replace the sector.

const (
	// pagePatience is how long a page is tried before its checksums are given up. Read errors often pass.
	pagePatience = 10 * time.Second
	pageRetry    = 500 * time.Millisecond
	pageSlots    = disk.Alignment / sumsSize
)

// unreadPages has the pages of the sums file that lack pinned checksums, and when each first failed.
type unreadPages struct {
	mu    sync.Mutex // taken before a shard's
	since map[int64]time.Time
}

func (u *unreadPages) has(off int64) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	_, found := u.since[pageOf(off)]
	return found
}

func (u *unreadPages) add(off int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.since == nil {
		u.since = map[int64]time.Time{}
	}
	u.since[pageOf(off)] = time.Now()
}

func (u *unreadPages) list() map[int64]time.Time {
	u.mu.Lock()
	defer u.mu.Unlock()
	return maps.Clone(u.since)
}

// prepareSave has Linux begin to read the page that a save for a slot will need, and does not wait. The saves of a
// store that is far larger than the cache would otherwise read theirs one after another, while commits waited.
func (f *sumFile) prepareSave(s slot) {
	shard := f.lock(s)
	_, justSaved := shard.recent[s]
	shard.Unlock()
	if off := s.sumOffset(0); !justSaved && !f.unread.has(off) {
		f.TryReadAt(f.unwanted[:], off)
	}
}

// save writes pinned checksums to the file, or leaves that to the checkpoint.
func (f *sumFile) save(sums []byte, off int64) error {
	if f.unread.has(off) {
		return nil
	}
	_, err := f.WriteAt(sums, off)
	if disk.Unreadable(err) {
		f.unread.add(off)
		return nil
	}
	return err
}

// saveEach is save for many writes.
func (f *sumFile) saveEach(directory disk.FS, writes []disk.Write) error {
	if len(f.unread.list()) == 0 {
		if err := directory.WriteEach(writes); !disk.Unreadable(err) {
			return err
		}
	}
	for _, w := range writes {
		if err := f.save(w.Data, w.Off); err != nil {
			return err
		}
	}
	return nil
}

// rewriteUnreadSums puts into the file all that save has left out so far.
func (s *Store) rewriteUnreadSums() error {
	f := &s.blocks.sums
	pages := f.unread.list()
	for _, off := range slices.Sorted(maps.Keys(pages)) {
		var page [disk.Alignment]byte
		if err := f.readPatiently(&page, off, pages[off].Add(pagePatience)); err != nil {
			// A disk that can read nothing has no bad sector, and may yet come back with every checksum.
			if !DiskReads(s.fs) {
				return fmt.Errorf("the disk fails every read: %w", err)
			}
			s.log.Warn("a page of checksums is unreadable, and is written anew; blocks that lose theirs are repaired from their other copies", "error", err)
			f.salvage(&page, off)
		}
		if err := s.withSpace(func() error { return f.rewrite(&page, off) }); err != nil {
			return err
		}
	}
	return nil
}

func (f *sumFile) readPatiently(page *[disk.Alignment]byte, off int64, until time.Time) error {
	for {
		_, err := f.ReadAt(page[:], off)
		if err == nil || errors.Is(err, io.EOF) {
			return nil
		}
		if !time.Now().Before(until) {
			return err
		}
		time.Sleep(pageRetry)
	}
}

// salvage fills an unreadable page from the cache, and from those of its sectors that can be read alone. The rest are unknown.
func (f *sumFile) salvage(page *[disk.Alignment]byte, off int64) {
	for at := 0; at < len(page); at += sectorSize {
		sector, pos := page[at:][:sectorSize], off+int64(at)
		if !f.lookup(slot(pos/sumsSize), at%sumsSize/sumSize, sector) && !diskOnly.readAt(f, f.uncached, sector, pos) {
			clear(sector)
		}
	}
}

// rewrite writes a page with all that is pinned in it. A checksum that is pinned meanwhile is saved afterwards, since save waits for the lock.
func (f *sumFile) rewrite(page *[disk.Alignment]byte, off int64) error {
	f.unread.mu.Lock()
	defer f.unread.mu.Unlock()
	for i := range pageSlots {
		s := slot(off/sumsSize) + slot(i)
		shard := f.lock(s)
		shard.overrule(s, (*sumLine)(page[i*sumsSize:]))
		shard.Unlock()
	}
	if _, err := f.WriteAt(page[:], off); err != nil {
		return err
	}
	delete(f.unread.since, off)
	return nil
}
