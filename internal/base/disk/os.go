package disk

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"causeway/internal/base/buf"
	"causeway/internal/base/procs"
	"causeway/internal/base/rawio"
)

func (d *osFS) Open(name string) (File, error) { return d.open(name, os.O_RDWR) }

func (d *osFS) OpenToRead(name string) (File, error) { return d.open(name, os.O_RDONLY) }

func (d *osFS) Create(name string) (File, error) {
	return d.open(name, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
}

func (d *osFS) open(name string, flags int) (File, error) {
	f, err := d.openFile(name, flags)
	if err != nil {
		return nil, orFull(err)
	}
	// Without read-ahead the cache never holds what nobody asked for, so no
	// cached folio reaches into a range that is being written directly.
	fd := int(f.Fd())
	if err := unix.Fadvise(fd, 0, 0, unix.FADV_RANDOM); err != nil {
		return nil, errors.Join(&os.PathError{Op: "fadvise", Path: f.Name(), Err: err}, f.Close())
	}
	// A new time of access waits for the disk despite RWF_NOWAIT, and readCached's call would stop the process meanwhile.
	// Only a file's owner may turn it off. Another user's file, which is no set-up of the manual's, works all the same.
	_, _ = unix.FcntlInt(uintptr(fd), unix.F_SETFL, unix.O_NOATIME)
	return &osFile{File: f, fd: fd, writes: fileQuickness{directory: &d.writes}, inBay: d.inBay}, nil
}

func (d *osFS) WriteEach(writes []Write) error {
	pieces := make([]rawio.Piece, len(writes))
	for i, w := range writes {
		pieces[i] = rawio.Piece{FD: uintptr(w.File.(*osFile).fd), Data: w.Data, Off: w.Off}
	}
	for i := 0; ; i++ {
		if i += rawio.WriteEach(pieces[i:]); i == len(writes) {
			return nil
		}
		if err := writes[i].do(); err != nil { // finishes a short write, or names the error
			return err
		}
	}
}

func (d *osFS) OpenDirect(name string) (Direct, error) { return d.openDirect(name) }

func (d *osFS) openDirect(name string) (osDirect, error) {
	f, err := d.openUncached(name, os.O_WRONLY|unix.O_DSYNC)
	return osDirect{f}, err
}

func (d *osFS) openUncached(name string, flags int) (*os.File, error) {
	f, err := d.openFile(name, flags|unix.O_DIRECT)
	if errors.Is(err, unix.EINVAL) { // the file system has no O_DIRECT, which is only for speed
		return d.openFile(name, flags)
	}
	return f, err
}

type osDirect struct{ *os.File }

func (f osDirect) WriteSync(p []byte, off int64) error {
	if misalignment(p) != 0 {
		room, aligned := alignedRoom(len(p))
		defer room.Release()
		p = aligned[:copy(aligned, p)]
	}
	_, err := transfer(f.File, "write", rawio.WriteDisk, p, off)
	return orFull(err)
}

// alignedRoom returns memory for a direct read or write. The caller releases space.
func alignedRoom(size int) (room buf.Buf, aligned []byte) {
	room = buf.Get(size + Alignment)
	return room, room.B[(Alignment-misalignment(room.B))%Alignment:][:size]
}

// transfer repeats a positioned read or write until all of p is done.
func transfer(f *os.File, op string, call func(uintptr, []byte, int64) (int, syscall.Errno), p []byte, off int64) (done int, err error) {
	for done < len(p) {
		n, errno := call(f.Fd(), p[done:], off+int64(done))
		if errno != 0 {
			return done, failure(f, op, errno)
		} else if n == 0 {
			return done, io.EOF
		}
		done += n
	}
	return done, nil
}

func failure(f *os.File, op string, errno syscall.Errno) error {
	if errno == 0 {
		return nil
	}
	return &os.PathError{Op: op, Path: f.Name(), Err: errno}
}

// Aligned reports whether a direct read or write can use some memory as it is.
func Aligned(p []byte) bool { return misalignment(p) == 0 }

func misalignment(p []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(p))) % Alignment }

type osFile struct {
	*os.File
	fd     int // valid until Close, which callers order after every other call
	writes fileQuickness
	inBay  bool // see Bay
}

// orFull makes a spent quota count as a full disk, and not as a failed one.
func orFull(err error) error {
	if errors.Is(err, unix.EDQUOT) {
		return fmt.Errorf("%w (%w)", ErrFull, err)
	}
	return err
}

func (f *osFile) WriteAt(p []byte, off int64) (int, error) {
	n, err := transfer(f.File, "write", f.writeOnce, p, off)
	return n, orFull(err)
}

func (f *osFile) writeOnce(fd uintptr, p []byte, off int64) (int, syscall.Errno) {
	n, errno, took := rawio.TimedWrite(f.writes.shown(time.Now()), fd, p, off)
	f.writes.note(took)
	return n, errno
}

func (f *osFile) TryReadAt(p []byte, off int64) bool { return f.readCached(p, off) == len(p) }

func (f *osFile) ReadAt(p []byte, off int64) (int, error) {
	cached := f.readCached(p, off)
	n, err := transfer(f.File, "read", rawio.ReadDisk, p[cached:], off+int64(cached))
	return cached + n, err
}

func (f *osFile) Sync() error {
	return syncFailure(failure(f.File, "fdatasync", rawio.Sync(uintptr(f.fd))))
}

func (f *osFile) WriteBack(from int64, ends ...int64) error {
	return syncFailure(failure(f.File, "sync_file_range", rawio.WriteBack(uintptr(f.fd), from, ends)))
}

func (f *osFile) Evict(off, length int64) error {
	return call(f.File, "fadvise", func() error { return fadvise(f.fd, off, length, unix.FADV_DONTNEED) })
}

func (f *osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f *osFile) Truncate(size int64) error {
	return call(f.File, "truncate", func() error { return ftruncate(f.fd, size) })
}

// Allocate takes a small range as WriteAt does: on some file systems, each first write comes with one.
func (f *osFile) Allocate(off, length int64) error {
	if length > procs.Small {
		return call(f.File, "fallocate", func() error { return fallocate(f.fd, 0, off, length) })
	}
	_, errno, took := rawio.Timed(f.writes.shown(time.Now()), unix.SYS_FALLOCATE, uintptr(f.fd), 0, uintptr(off), uintptr(length))
	f.writes.note(took)
	return orFull(failure(f.File, "fallocate", errno))
}

func (f *osFile) Punch(off, length int64) error {
	return call(f.File, "punch", func() error {
		return fallocate(f.fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, off, length)
	})
}

// call repeats a system call that a signal interrupted, and names the file in its error.
func call(f *os.File, op string, do func() error) error { return callOn(f.Name(), op, do) }

func callOn(path, op string, do func() error) error {
	for {
		switch err := do(); {
		case err == nil:
			return nil
		case !errors.Is(err, unix.EINTR):
			return orFull(&os.PathError{Op: op, Path: path, Err: err})
		}
	}
}
