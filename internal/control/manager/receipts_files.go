package manager

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"sync"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Two files take the receipts' heads in turn. One is emptied once the log, or the file of floors, has all that it has.

const (
	// The files change places when the one in use is so large or so old.
	fullReceiptFile, oldReceiptFile = 4 << 20, 10 * time.Second
	// leastSyncRest spares the disk's cells, and its time for the log.
	leastSyncRest = 10 * time.Millisecond

	// A frame is its checksum, its length and the cluster's name, and then the floors. A later format must take other file names.
	frameHeader, savedFloorSize = 4 + 4 + 8, 4 + 8 + 8 + 8
)

var (
	receiptFileNames = [2]string{"receipts-1", "receipts-2"}
	castagnoli       = crc32.MakeTable(crc32.Castagnoli)
	little           = binary.LittleEndian
)

type receiptFiles struct {
	written chan struct{}

	// mu is held during a write.
	mu           sync.Mutex
	inUse, other receiptFile
	changedAt    time.Time
	// failure is that of the last write.
	failure error
}

type receiptFile struct {
	disk.File // nil if it could not be opened
	size      int64
}

func appendFloor(b []byte, e earlyFloor) []byte {
	b = little.AppendUint32(b, uint32(e.Server))
	b = little.AppendUint64(b, uint64(e.Floor.Unit))
	return little.AppendUint64(little.AppendUint64(b, uint64(e.Floor.Epoch)), e.Floor.Seq)
}

// readFrames adds the floors up to the first frame that is torn, and returns where that begins. It notes the clusters that the frames name.
func readFrames(data []byte, into earlyFloors, clusters map[cluster.Nonce]bool) (end int) {
	for rest := data; len(rest) >= frameHeader; rest = data[end:] {
		size := int(little.Uint32(rest[4:]))
		if size < frameHeader || size > len(rest) || crc32.Checksum(rest[4:size], castagnoli) != little.Uint32(rest) {
			break
		}
		end += size
		clusters[cluster.Nonce(little.Uint64(rest[8:]))] = true
		for b := rest[frameHeader:size]; len(b) >= savedFloorSize; b = b[savedFloorSize:] {
			floor := wire.Floor{Unit: cluster.UnitID(little.Uint64(b[4:])), Epoch: cluster.Epoch(little.Uint64(b[12:])), Seq: little.Uint64(b[20:])}
			into.add(earlyFloor{cluster.NodeID(little.Uint32(b)), floor})
		}
	}
	return end
}

// open returns what the files have. It does without one that cannot be read, since a manager's disk may always be empty.
func (f *receiptFiles) open(directory disk.FS) (found savedFloors) {
	floors, clusters := earlyFloors{}, map[cluster.Nonce]bool{}
	for i, file := range []*receiptFile{&f.inUse, &f.other} {
		data, _ := disk.ReadFile(directory, receiptFileNames[i])
		end := readFrames(data, floors, clusters)
		opened, err := directory.Open(receiptFileNames[i])
		if errors.Is(err, fs.ErrNotExist) {
			opened, err = directory.Create(receiptFileNames[i])
		}
		if err == nil {
			file.File, file.size = opened, int64(end)
		}
		f.failure = errors.Join(f.failure, err)
	}
	f.changedAt = time.Now()
	delete(clusters, 0)    // the manager had yet to hear its cluster's name
	if len(clusters) > 1 { // the directory has changed clusters, and the other's heads would stop units
		return found
	}
	for name := range clusters {
		found.Cluster = name
	}
	found.Early = floors.list()
	return found
}

func (f *receiptFiles) close() {
	for _, file := range []receiptFile{f.inUse, f.other} {
		if file.File != nil {
			_ = file.Close()
		}
	}
}

// append takes a frame whose header is blank.
func (f *receiptFiles) append(frame []byte, own cluster.Nonce) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.inUse.File == nil || len(frame) == frameHeader {
		return
	}
	little.PutUint32(frame[4:], uint32(len(frame)))
	little.PutUint64(frame[8:], uint64(own))
	little.PutUint32(frame, crc32.Checksum(frame[4:], castagnoli))
	if _, f.failure = f.inUse.WriteAt(frame, f.inUse.size); f.failure == nil {
		f.inUse.size += int64(len(frame))
		wait.Signal(f.written)
	}
}

// keepSynced runs until the manager stops. No answer waits for it.
func (f *receiptFiles) keepSynced(ctx context.Context, directory disk.FS) {
	for named := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-f.written:
		}
		f.mu.Lock()
		file := f.inUse.File
		f.mu.Unlock()
		began := time.Now()
		_ = file.Sync() // the log's own syncs find a disk that fails
		named = named || directory.SyncDir() == nil
		wait.Sleep(ctx, max(leastSyncRest, floorsRest*min(time.Since(began), time.Second)))
	}
}

// takeTurn has the files change places if that is due. It first empties the other, once saveAll has kept what the log may lack.
// It returns any failure to write, too.
func (f *receiptFiles) takeTurn(saveAll func() error) error {
	f.mu.Lock()
	due := f.inUse.size >= fullReceiptFile || f.inUse.size > 0 && time.Since(f.changedAt) >= oldReceiptFile
	if due && f.other.File != nil && f.other.size == 0 {
		f.inUse, f.other, f.changedAt = f.other, f.inUse, time.Now()
	}
	other, failure := f.other, f.failure
	f.mu.Unlock()
	if other.size == 0 {
		return failure
	}
	if err := saveAll(); err != nil {
		return err
	}
	if err := other.Truncate(0); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.other.size = 0
	return failure
}
