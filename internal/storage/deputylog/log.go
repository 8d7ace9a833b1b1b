package deputylog

import (
	"errors"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// ErrDamaged means that an entry which was durable no longer reads as it was written.
var ErrDamaged = errors.New("a deputy's log is damaged")

// Log is one unit's log. The lock of its Files guards it.
type Log struct {
	files *Files
	name  Name
	// places has the beginning, and then each change. The heads of those count up by one, to end.
	places []place
	end    wire.Receipt
	// So many of them are durable, up to durableEnd.
	durable    int
	durableEnd wire.Receipt
	// closed is set once it takes no more: it is an earlier process's, has found no space, has failed, or is dropped.
	closed, failed bool
}

// place is where an entry is.
type place struct {
	segment      *segment
	offset, size uint32
}

func (l *Log) add(p place, mark wire.Receipt) {
	if n := len(l.places); n == 0 || l.places[n-1].segment != p.segment {
		p.segment.users++
	}
	l.places, l.end = append(l.places, p), mark
}

// Name returns what the log was claimed by.
func (l *Log) Name() Name { return l.name }

// End returns the mark after all that has been appended, and whether the log has begun.
func (l *Log) End() (mark wire.Receipt, begun bool) {
	l.files.mu.Lock()
	defer l.files.mu.Unlock()
	return l.end, len(l.places) > 0
}

// Closed reports whether the log takes no more.
func (l *Log) Closed() bool {
	l.files.mu.Lock()
	defer l.files.mu.Unlock()
	return l.closed
}

// Append queues a change, and the mark after it. The first entry has no change, and begins the log.
// Once it has reported false, it always does.
func (l *Log) Append(mark wire.Receipt, change *wire.LoggedChange) bool {
	var header, data []byte
	if change != nil {
		var space [256]byte
		header, data = change.AppendHeader(space[:0]), change.Data
	}
	f, size := l.files, headerSize+len(header)+len(data)
	f.mu.Lock()
	defer f.mu.Unlock()
	if l.closed = l.closed || !f.cfg.Fits(f.bytes, int64(size)); l.closed {
		return false
	}
	w := f.nextWrite()
	l.add(place{w.segment, uint32(w.segment.size), uint32(size)}, mark)
	w.data = appendEntry(w.data, l.name, mark, header, data)
	w.entries = append(w.entries, written{l, mark})
	w.segment.size += int64(size)
	f.resize(int64(size))
	f.signal()
	return true
}

// Sync calls done, on another goroutine, with whether all that has been appended is durable.
// The calls come in order. They must not wait, and none comes once Run has ended.
func (l *Log) Sync(done func(durable bool)) {
	f := l.files
	f.mu.Lock()
	defer f.mu.Unlock()
	f.next.waiters = append(f.next.waiters, waiter{l, len(l.places), done})
	f.signal()
}

// Read returns the durable changes that follow a head's place in the order, up to about so many bytes, and the mark after
// the last that is durable. There are none if the log does not have the first of them. It waits for the disk.
func (l *Log) Read(after cluster.Head, most int) (changes []byte, end wire.Receipt, err error) {
	l.files.mu.Lock()
	places, end := l.places[:l.durable], l.durableEnd
	l.files.mu.Unlock()
	behind := end.Head.Seq - min(after.Seq, end.Head.Seq)
	if behind >= uint64(len(places)) {
		return nil, end, nil
	}
	for places = places[len(places)-int(behind):]; len(places) > 0 && len(changes) < most && err == nil; {
		n, size := 0, 0
		for n < len(places) && places[n].segment == places[0].segment && len(changes)+size < most {
			n, size = n+1, size+int(places[n].size)
		}
		changes, err = l.readFrom(places[:n], changes)
		places = places[n:]
	}
	return changes, end, err
}

// readFrom adds the changes at some places of one file.
func (l *Log) readFrom(places []place, changes []byte) ([]byte, error) {
	file, err := l.files.cfg.FS.Open(segmentName(places[0].segment.number))
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	first, last := places[0], places[len(places)-1]
	span := make([]byte, last.offset+last.size-first.offset)
	if _, err := file.ReadAt(span, int64(first.offset)); err != nil {
		return nil, err
	}
	for _, p := range places {
		e, _, sound := parseEntry(span[p.offset-first.offset:])
		if !sound || e.Name != l.name {
			return nil, ErrDamaged
		}
		changes = append(changes, e.change...)
	}
	return changes, nil
}

// Drop gives the log's space back.
func (l *Log) Drop() {
	l.files.mu.Lock()
	defer l.files.mu.Unlock()
	l.drop()
}

// drop leaves durableEnd, so that a late Read does not take the log for one that never began.
func (l *Log) drop() {
	for i, p := range l.places {
		if i == 0 || p.segment != l.places[i-1].segment {
			l.files.release(p.segment)
		}
	}
	l.places, l.durable, l.closed = nil, 0, true
}
