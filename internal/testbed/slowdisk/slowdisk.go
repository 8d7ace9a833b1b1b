// Package slowdisk puts a directory on a disk whose speed can be capped. It is a FUSE file system
// that passes everything on to the real directory, so it needs a mount namespace and no root.
package slowdisk

import (
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

const (
	// An operation moves up to opSize bytes, and a sync takes syncOps more: the file system's journal, and the flush.
	opSize, syncOps = 128 << 10, 2
	longestWrite    = 1 << 20
)

// Disk does one operation at a time. A write to the page cache is paid for at the file's next sync.
type Disk struct {
	fuse.RawFileSystem
	server *fuse.Server

	mu     sync.Mutex
	hung   bool
	freed  sync.Cond
	opTime time.Duration
	freeAt time.Time
	dirty  map[uint64]int // operations, by file
}

// Mount puts a directory's files on a new Disk, with no cap. They stay in a directory beside it.
func Mount(dir string) (*Disk, error) {
	beneath := dir + ".disk"
	if err := os.Rename(dir, beneath); err != nil {
		return nil, err
	}
	root, err := fs.NewLoopbackRoot(beneath)
	if err == nil {
		err = os.Mkdir(dir, 0o700)
	}
	if err != nil {
		return nil, err
	}
	d := &Disk{RawFileSystem: fs.NewNodeFS(root, &fs.Options{EntryTimeout: new(time.Hour), AttrTimeout: new(time.Hour)}), dirty: map[uint64]int{}}
	d.freed.L = &d.mu
	d.server, err = fuse.NewServer(d, dir, &fuse.MountOptions{
		DirectMountStrict: true, AllowOther: true, DisableXAttrs: true, ExplicitDataCacheControl: true, MaxWrite: longestWrite, MaxBackground: 256,
		ExtraCapabilities: fuse.CAP_ASYNC_DIO, DisabledCapabilities: fuse.CAP_PASSTHROUGH,
	})
	if err != nil {
		return nil, fmt.Errorf("mount a slow disk, which needs /dev/fuse and a mount namespace: %w", err)
	}
	go d.server.Serve()
	return d, d.server.WaitMount()
}

// Unmount needs all files to be closed.
func (d *Disk) Unmount() error { return d.server.Unmount() }

// Hung, as a cap, lets no operation finish.
const Hung = -1

// Cap sets the operations a second. Zero lifts the cap.
func (d *Disk) Cap(ops int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.hung, d.opTime = ops == Hung, 0
	d.freed.Broadcast()
	if ops > 0 {
		d.opTime = time.Second / time.Duration(ops)
	}
}

// work takes turns with other requests, one operation each.
func (d *Disk) work(ops int) {
	for range ops {
		d.mu.Lock()
		for d.hung {
			d.freed.Wait()
		}
		wait := max(time.Until(d.freeAt), 0) + d.opTime
		d.freeAt = time.Now().Add(wait)
		d.mu.Unlock()
		time.Sleep(wait)
	}
}

func opsFor(size uint32) int { return int(size+opSize-1) / opSize }

// Open implements fuse.RawFileSystem. The real file is left to its cache, and only this Disk is slow.
func (d *Disk) Open(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	in.Flags &^= syscall.O_DIRECT
	status := d.RawFileSystem.Open(cancel, in, out)
	out.OpenFlags |= fuse.FOPEN_KEEP_CACHE
	return status
}

// Read implements fuse.RawFileSystem. What the page cache holds never comes here.
func (d *Disk) Read(cancel <-chan struct{}, in *fuse.ReadIn, space []byte) (fuse.ReadResult, fuse.Status) {
	d.work(opsFor(in.Size))
	return d.RawFileSystem.Read(cancel, in, space)
}

// Write implements fuse.RawFileSystem.
func (d *Disk) Write(cancel <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	if in.Flags&syscall.O_DIRECT != 0 {
		d.work(opsFor(in.Size))
	} else {
		d.mu.Lock()
		d.dirty[in.NodeId] += opsFor(in.Size)
		d.mu.Unlock()
	}
	return d.RawFileSystem.Write(cancel, in, data)
}

// Fsync implements fuse.RawFileSystem.
func (d *Disk) Fsync(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	d.mu.Lock()
	dirty := d.dirty[in.NodeId]
	delete(d.dirty, in.NodeId)
	d.mu.Unlock()
	d.work(dirty + syncOps)
	return d.RawFileSystem.Fsync(cancel, in)
}
