package deputylog

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// segmentSize is the length from which a file takes no more entries.
const segmentSize = 4 << 20

// Config is what Open needs.
type Config struct {
	FS  disk.FS
	Log *slog.Logger
	// Fits reports whether files that take some bytes may grow by more. Resized is told of each change in what they take.
	Fits    func(bytes, more int64) bool
	Resized func(bytes int64)
}

// Files is all of a server's logs. It is safe for concurrent use.
type Files struct {
	cfg  Config
	wake chan struct{}
	// reliefsTurn is held while reliefsFile is written.
	reliefsTurn *semaphore.Weighted

	mu sync.Mutex
	// found has the logs of earlier processes, until they are claimed or forgotten.
	found map[Name]*Log
	// last takes new entries. It is nil if a new file must begin.
	last       *segment
	nextNumber uint64
	bytes      int64
	next       batch
	// spare is the memory of a write that has ended, or nil.
	spare []byte
	// relieved is the epoch in reliefsFile, and relieving the highest that may be on its way there.
	relieved, relieving cluster.Epoch
}

// segment is one file.
type segment struct {
	number uint64
	// size includes what is yet to be written. users counts the logs that have entries here.
	size  int64
	users int
	// Only the writer uses these. The file is open until a later one is written, and failed once a write or a sync has.
	file   disk.File
	failed bool
}

// Open reads what earlier processes have left. The caller then calls Run.
func Open(cfg Config) (*Files, error) {
	f := &Files{cfg: cfg, wake: make(chan struct{}, 1), reliefsTurn: semaphore.NewWeighted(1), found: map[Name]*Log{}}
	names, err := cfg.FS.List()
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if number, is := segmentNumber(name); is {
			f.nextNumber = number + 1
			s := &segment{number: number, users: 1}
			data, readErr := disk.ReadFile(cfg.FS, name)
			if readErr != nil {
				cfg.Log.Warn("cannot read a deputy's log, and goes on without it", "file", name, "error", readErr)
				data = nil
				f.doubtAll(s)
			}
			err = errors.Join(err, f.load(s, data))
		}
	}
	cfg.Resized(f.bytes)
	return f, errors.Join(err, f.loadReliefs())
}

// load adds a file's entries to the logs that they continue. So a log ends before its first damaged entry.
//
// That entry may have been acknowledged, and a relief from the shorter log would then serve old data. So every log to which
// damaged bytes may belong is in doubt, until its next entry turns up. Nothing is sought behind a damaged header: clients' data lies there,
// and could pass for an entry.
func (f *Files) load(s *segment, data []byte) error {
	s.size = int64(len(data))
	f.bytes += s.size
	defer f.release(s)
	for offset := 0; ; {
		e, found := parseEntry(data[offset:])
		if found == damagedChange || found == damagedHeader {
			f.cfg.Log.Warn("a deputy's log is torn or damaged", "file", segmentName(s.number), "offset", offset)
		}
		switch {
		case found == unfinished:
			return nil
		case found == damagedHeader:
			f.doubtAll(s)
			return nil
		case e.version != FormatVersion:
			return errVersion(segmentName(s.number), int(e.version))
		}
		f.loadEntry(&e, found, place{segment: s, offset: uint32(offset), size: uint32(e.size)})
		offset += e.size
	}
}

func (f *Files) loadEntry(e *entry, found condition, at place) {
	l := f.found[e.Name]
	if l == nil {
		if len(e.change) > 0 {
			return // its log was dropped, or its beginning is lost
		}
		l = &Log{files: f, name: e.Name, closed: true}
		f.found[e.Name] = l
	}
	follows := len(l.places) == 0 || e.mark.Head.Seq == l.end.Head.Seq+1
	if found != sound || !follows {
		l.doubt(at.segment)
		return
	}
	var change wire.LoggedChange
	if _, code := change.Cut(e.change); code == wire.OK { // a log's beginning has none
		at.extent = extentOf(&change)
	}
	l.add(at, e.mark)
	l.durable, l.durableEnd, l.inDoubt = len(l.places), l.end, false
}

func (f *Files) doubtAll(cause *segment) {
	for _, l := range f.found {
		l.doubt(cause)
	}
}

// doubt keeps the file that is its cause. Without that, the next process would find a log that ends well.
func (l *Log) doubt(cause *segment) {
	if l.inDoubt = true; !slices.Contains(l.causes, cause) {
		l.causes = append(l.causes, cause)
		cause.users++
	}
}

func errVersion(file string, version int) error {
	return fmt.Errorf("%s has format %d, which this release cannot read: run the release that wrote it", file, version)
}

// loadReliefs takes a damaged file to cover every epoch.
func (f *Files) loadReliefs() error {
	data, err := disk.ReadFile(f.cfg.FS, reliefsFile)
	var saved reliefs
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil || !wire.UnmarshalFile(data, &saved):
		f.relieved = math.MaxUint64
	case saved.Version != FormatVersion:
		return errVersion(reliefsFile, saved.Version)
	default:
		f.relieved = saved.Highest
	}
	return nil
}

// NoteRelief durably records that a relief is given from a log. It waits for the disk.
func (f *Files) NoteRelief(ctx context.Context, name Name) error {
	f.mu.Lock()
	f.relieving = max(f.relieving, name.Named)
	f.mu.Unlock()
	if err := f.reliefsTurn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.reliefsTurn.Release(1)
	f.mu.Lock()
	noted, highest := name.Named <= f.relieved, f.relieving
	f.mu.Unlock()
	if noted {
		return nil
	}
	if err := disk.WriteFile(f.cfg.FS, reliefsFile, wire.MarshalFile(reliefs{FormatVersion, highest})); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.relieved = highest
	return nil
}

// MayHaveRelieved is false only if NoteRelief has not been called for a log on this disk.
func (f *Files) MayHaveRelieved(name Name) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return name.Named <= max(f.relieved, f.relieving)
}

// Claim returns the log of a name. It is one that an earlier process has left, or else has yet to begin.
func (f *Files) Claim(name Name) *Log {
	f.mu.Lock()
	defer f.mu.Unlock()
	l := f.found[name]
	if l == nil {
		return &Log{files: f, name: name}
	}
	delete(f.found, name)
	return l
}

// ClaimRest returns the logs of earlier processes that nobody has claimed.
func (f *Files) ClaimRest() []*Log {
	f.mu.Lock()
	defer f.mu.Unlock()
	defer clear(f.found)
	return slices.Collect(maps.Values(f.found))
}

// Unclaimed returns the ends of the logs that ClaimRest would return.
func (f *Files) Unclaimed() (ends []wire.LogEnd) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for name, l := range f.found {
		ends = append(ends, wire.LogEnd{Unit: name.Unit, Named: name.Named, End: l.end})
	}
	return ends
}

// Bytes returns what the files take.
func (f *Files) Bytes() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.bytes
}

// release has a file removed if its last user is going.
func (f *Files) release(s *segment) {
	if s.users--; s.users > 0 {
		return
	}
	if s == f.last {
		f.last = nil
	}
	f.next.unused = append(f.next.unused, s)
	f.signal()
}
