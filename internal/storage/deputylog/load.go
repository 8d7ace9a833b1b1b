package deputylog

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"golang.org/x/sync/semaphore"

	"causeway/internal/base/disk"
)

// Why a log that damage has shortened never passes for a whole one.
//
// A log ends before its first damaged entry. That entry may have been acknowledged, and a relief from the shorter log
// would then serve old data. So every log to which damaged bytes may belong is in doubt, until its next entry turns up.

// Open reads what earlier processes have left. The caller then calls Run.
func Open(cfg Config) (*Files, error) {
	f := &Files{cfg: cfg, found: map[Name]*Log{}, reliefsTurn: semaphore.NewWeighted(1), readers: semaphore.NewWeighted(allReaders),
		wake: make(chan struct{}, 1), wakePacker: make(chan struct{}, 1), hurryPacker: make(chan struct{}, 1)}
	names, err := cfg.FS.List()
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if number, is := segmentNumber(name); is {
			f.nextNumber = number + 1
			err = errors.Join(err, f.load(&segment{number: number, users: 1}))
		} else if name == packedFile || name == packedFile+".tmp" {
			_ = cfg.FS.Remove(name) // the next packing overwrites it anyway
		}
	}
	cfg.Resized(f.bytes)
	return f, errors.Join(err, f.loadReliefs())
}

// load adds a file's entries to the logs that they continue.
func (f *Files) load(s *segment) error {
	name := segmentName(s.number)
	defer f.release(s)
	data, err := readPastBadSectors(f.cfg.FS, name)
	if err != nil {
		f.cfg.Log.Warn("cannot read a deputy's log, and goes on without it", "file", name, "error", err)
		f.doubtAll(s)
		return nil
	}
	s.size, s.stored = int64(len(data)), int64(len(data))
	f.bytes += s.size
	for offset := 0; ; {
		e, found := parseEntry(data[offset:])
		switch {
		case found == unfinished:
			return nil
		case found != sound:
			f.cfg.Log.Warn("a deputy's log is torn or damaged", "file", name, "offset", offset)
			offset += f.passDamage(s, &e, found, data[offset:])
		case e.version != FormatVersion:
			return errVersion(name, int(e.version))
		default:
			f.loadEntry(&e, place{segment: s, offset: uint32(offset), size: uint32(e.size)})
			offset += e.size
		}
	}
}

// readPastBadSectors gives zeros for what the disk cannot read. Those count as damage, as any other rot does.
func readPastBadSectors(fsys disk.FS, name string) ([]byte, error) {
	file, err := fsys.Open(name)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	size, err := file.Size()
	if err != nil {
		return nil, &fs.PathError{Op: "stat", Path: name, Err: err}
	}
	data := make([]byte, size)
	if _, err := file.ReadAt(data, 0); err == nil {
		return data, nil
	}
	failed := 0
	for offset := 0; offset < len(data); offset += disk.Alignment {
		sector := data[offset:min(offset+disk.Alignment, len(data))]
		if failed == mostBadSectors {
			clear(sector)
		} else if _, err := file.ReadAt(sector, int64(offset)); err != nil {
			clear(sector)
			failed++
		}
	}
	return data, nil
}

// mostBadSectors bounds the failed reads of one file, since each can take seconds.
const mostBadSectors = 4

func (f *Files) loadEntry(e *entry, at place) {
	l := f.found[e.Name]
	if l == nil {
		if len(e.change) > 0 {
			return // its log was dropped, or its beginning is lost
		}
		l = &Log{files: f, name: e.Name, closed: true}
		f.found[e.Name] = l
	}
	if follows := len(l.places) == 0 || e.mark.Head.Seq == l.end.Head.Seq+1; !follows {
		l.doubt(at.segment)
		return
	}
	at.extent = extentOf(new(e.logged()))
	l.add(at, e.mark)
	l.durable, l.durableEnd, l.inDoubt = len(l.places), l.end, false
}

// passDamage doubts the logs that a damaged entry at the start of b may have cut. It returns where the next entry begins.
func (f *Files) passDamage(s *segment, e *entry, found condition, b []byte) (next int) {
	if found == damagedHeader {
		f.doubtAll(s)
		return f.search(b)
	}
	unitIsKnown := e.logged().Session.Unit == e.Unit
	for _, l := range f.found {
		if !unitIsKnown || l.name.Unit == e.Unit {
			l.doubt(s)
		}
	}
	return e.size
}

// search returns the offset of the first entry that continues a log, or else the length of b.
//
// Clients' data lies there too, and can look like an entry. So one counts only if it follows the mark at a log's end, and that
// has a salt: 32 random bits that no client is told.
func (f *Files) search(b []byte) int {
	for offset := 1; offset < len(b); offset++ {
		if !looksLikeChange(b[offset:]) {
			continue
		}
		e, found := parseEntry(b[offset:])
		if l := f.found[e.Name]; found == sound && l != nil && l.end.Tag != 0 && e.logged().Before == l.end {
			return offset
		}
	}
	return len(b)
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
		cause.keptWhole = true
	}
}

func errVersion(file string, version int) error {
	return fmt.Errorf("%s has format %d, which this release cannot read: run the release that wrote it", file, version)
}
