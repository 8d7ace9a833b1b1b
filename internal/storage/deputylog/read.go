package deputylog

import (
	"context"
	"errors"
	"math"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// ErrDamaged means that an entry which was durable no longer reads as it was written.
var ErrDamaged = errors.New("a deputy's log is damaged")

const allReaders = math.MaxInt32

// beginRead returns the durable entries' places, which hold until end is called.
func (l *Log) beginRead() (places []place, last wire.Receipt, end func()) {
	f := l.files
	_ = f.readers.Acquire(context.Background(), 1) // only a rename is waited for
	f.mu.Lock()
	defer f.mu.Unlock()
	return l.places[:l.durable], l.durableEnd, func() { f.readers.Release(1) }
}

// Read returns the durable changes that follow a head's place in the order, and the mark after the last that is durable.
// They begin with the log's first, if that is later. They take at most so many bytes, unless they are a single change.
// With an error, they are those before the entry that caused it. It waits for the disk.
func (l *Log) Read(after cluster.Head, most int) (changes []byte, end wire.Receipt, err error) {
	places, end, endRead := l.beginRead()
	defer endRead()
	if len(places) == 0 {
		return nil, end, nil
	}
	behind := min(end.Head.Seq-min(after.Seq, end.Head.Seq), uint64(len(places)-1))
	places, size := firstPage(places[len(places)-int(behind):], most)
	changes = make([]byte, 0, size)
	for len(places) > 0 && err == nil {
		n := runOf(places, func(a, b place) bool { return a.segment == b.segment })
		changes, err = l.readFrom(places[:n], changes)
		places = places[n:]
	}
	return changes, end, err
}

// firstPage returns as many places as fit into so many bytes, but at least one.
func firstPage(places []place, most int) (page []place, size int) {
	for i, p := range places {
		if size+int(p.size) > most && i > 0 {
			return places[:i], size
		}
		size += int(p.size)
	}
	return places, size
}

// runOf counts the places at the start, each of which joins the one before.
func runOf(places []place, joins func(a, b place) bool) int {
	n := 1
	for n < len(places) && joins(places[n-1], places[n]) {
		n++
	}
	return n
}

// readFrom adds the changes at some places of one file. It reads none of the other logs' entries that lie between them.
func (l *Log) readFrom(places []place, changes []byte) ([]byte, error) {
	file, err := l.files.openFiles.open(l.files.cfg.FS, places[0].segment.number)
	if err != nil {
		return changes, err
	}
	defer file.release()
	for len(places) > 0 {
		n := runOf(places, func(a, b place) bool { return a.offset+a.size == b.offset })
		first, last := places[0], places[n-1]
		size := int(last.offset + last.size - first.offset)
		changes = slices.Grow(changes, size)
		entries := changes[len(changes):][:size] // each change moves down over the headers
		if _, err := file.ReadAt(entries, int64(first.offset)); err != nil {
			return changes, err
		}
		for _, p := range places[:n] {
			e, found := parseEntry(entries[p.offset-first.offset:])
			if found != sound || e.Name != l.name {
				return changes, ErrDamaged
			}
			changes = append(changes, e.change...)
		}
		places = places[n:]
	}
	return changes, nil
}
