package deputylog

import (
	"container/list"
	"log/slog"
	"maps"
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
	// Room returns the most that live logs may take, and whether the disk has space for some more bytes.
	Room func(more int64) (limit int64, onDisk bool)
	// Resized is told of each change in what the files take.
	Resized func(bytes int64)
}

// Files is all of a server's logs. It is safe for concurrent use.
type Files struct {
	cfg  Config
	wake chan struct{}
	// reliefsTurn is held while reliefsFile is written.
	reliefsTurn *semaphore.Weighted
	// readers has a turn for each read. A packed file takes them all as it replaces another, since its entries have moved.
	readers   *semaphore.Weighted
	openFiles openFiles
	// wakePacker is signalled when a file becomes sparse, and hurryPacker when space is short.
	wakePacker, hurryPacker chan struct{}

	mu sync.Mutex
	// found has the logs of earlier processes, until they are claimed or forgotten.
	found map[Name]*Log
	// last takes new entries. It is nil if a new file must begin.
	last       *segment
	nextNumber uint64
	// bytes is what the files take, and reclaimable what the removals and packing that are due will free.
	bytes, reclaimable int64
	// closedBytes counts the entries of the logs that take no more.
	closedBytes int64
	// sparse has the files to be packed. yielding has the logs that give way to others, oldest first.
	sparse   []*segment
	yielding list.List
	next     batch
	// spare is the memory of a write that has ended, or nil.
	spare []byte
	// relieved is the epoch in reliefsFile, and relieving the highest that may be on its way there.
	relieved, relieving cluster.Epoch
}

// segment is one file.
type segment struct {
	number uint64
	// size includes what is yet to be written, and stored does not. live counts the entries of logs that are not dropped.
	size, stored, live int64
	// logs has all that have had entries here. users counts those that are left, and whatever else needs the file.
	logs  []*Log
	users int
	// reclaimable is its part of the sum in Files.
	reclaimable int64
	// keptWhole is set if it must not be packed: it shows damage, or packing it has failed.
	keptWhole bool
	// Only the writer uses these. The file is open until a later one is written, and failed once a write or a sync has.
	file   disk.File
	failed bool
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
