package deputylog

import (
	"container/list"

	"causeway/internal/cluster/wire"
)

// Log is one unit's log. The lock of its Files guards it.
type Log struct {
	files *Files
	name  Name
	// places has the beginning, and then each change. The heads of those count up by one, to end.
	places []place
	end    wire.Receipt
	// bytes is the sum of their sizes.
	bytes int64
	// So many of them are durable, up to durableEnd.
	durable    int
	durableEnd wire.Receipt
	// closed is set once it takes no more: it is an earlier process's, has found no space, has failed, or is dropped.
	closed, failed bool
	// inDoubt is set, before the log is claimed, if changes that were durable may follow its end.
	inDoubt bool
	// causes are the files that have put it in doubt.
	causes []*segment
	// yielding is its place among the logs that give way to others, or nil.
	yielding *list.Element
}

// place is where an entry is, and what it changes.
type place struct {
	segment      *segment
	offset, size uint32
	extent
}

func (l *Log) add(p place, mark wire.Receipt) {
	if n := len(l.places); n == 0 || l.places[n-1].segment != p.segment {
		p.segment.users++
		p.segment.logs = append(p.segment.logs, l)
	}
	p.segment.live += int64(p.size)
	if l.bytes += int64(p.size); l.closed {
		l.files.closedBytes += int64(p.size)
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

// InDoubt reports whether damage may have cut acknowledged changes from its end. What it has is sound all the same.
func (l *Log) InDoubt() bool { return l.inDoubt }

// Closed reports whether the log takes no more.
func (l *Log) Closed() bool {
	l.files.mu.Lock()
	defer l.files.mu.Unlock()
	return l.closed
}

// Close has the log take no more. Every log that an earlier process has left is closed, so this needs no write.
func (l *Log) Close() {
	l.files.mu.Lock()
	defer l.files.mu.Unlock()
	l.close()
}

func (l *Log) close() {
	if !l.closed {
		l.closed = true
		l.files.closedBytes += l.bytes
	}
}

// Append queues a change, and the mark after it. The first entry has no change, and begins the log.
// Once it has reported false, it always does.
func (l *Log) Append(mark wire.Receipt, change *wire.LoggedChange) bool {
	var header, data []byte
	var changes extent
	if change != nil {
		var space [256]byte
		header, data, changes = change.AppendHeader(space[:0]), change.Data, extentOf(change)
	}
	f, size := l.files, headerSize+len(header)+len(data)
	f.mu.Lock()
	defer f.mu.Unlock()
	if l.closed || !f.makeRoom(int64(size)) {
		l.close()
		return false
	}
	w := f.nextWrite()
	l.add(place{w.segment, uint32(w.segment.size), uint32(size), changes}, mark)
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

// Drop gives the log's space back.
func (l *Log) Drop() {
	l.files.mu.Lock()
	defer l.files.mu.Unlock()
	l.drop()
}

// drop leaves durableEnd, so that a late Read does not take the log for one that never began.
func (l *Log) drop() {
	for i, p := range l.places {
		p.segment.live -= int64(p.size)
		if i == len(l.places)-1 || p.segment != l.places[i+1].segment {
			l.files.release(p.segment)
		}
	}
	for _, s := range l.causes {
		l.files.release(s)
	}
	l.setYields(false)
	l.close()
	l.files.closedBytes -= l.bytes
	l.places, l.causes, l.durable, l.bytes = nil, nil, 0, 0
}
