//go:build linux

package rawio

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Starter starts direct reads and writes on the caller's goroutine, without telling Go's scheduler,
// and so without waking its monitor thread. The prototype has one for the process, and never closes it.
type Starter struct {
	submit func(tag uint64, op Opcode, fd uintptr, p []byte, off int64) bool

	mu      sync.Mutex
	tag     uint64
	started map[uint64]started
}

type started struct {
	p    []byte // so that it is not collected
	done func(result int)
}

const starterDepth = 128

// Start returns false if it has started nothing. Otherwise done gets a length or a negated errno, on another goroutine.
func (s *Starter) Start(op Opcode, fd uintptr, p []byte, off int64, done func(result int)) bool {
	if s == nil {
		return false
	}
	s.mu.Lock()
	if len(s.started) == starterDepth {
		s.mu.Unlock()
		return false
	}
	s.tag++
	tag := s.tag
	s.started[tag] = started{p, done}
	s.mu.Unlock()
	if !s.submit(tag, op, fd, p, off) {
		s.take(tag)
		return false
	}
	return true
}

func (s *Starter) take(tag uint64) func(int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer delete(s.started, tag)
	return s.started[tag].done
}

// ringParams, submission and completion are the structs of io_uring_setup(2) and io_uring(7).
type ringParams struct {
	sqEntries, cqEntries, flags uint32
	_                           [7]uint32
	sq                          struct{ head, tail, mask, _, _, _, array, _, _, _ uint32 }
	cq                          struct{ head, tail, mask, _, _, entries, _, _, _, _ uint32 }
}

type submission struct {
	opcode, flags uint8
	_             uint16
	fd            int32
	offset, buf   uint64
	length, _     uint32
	tag           uint64
	_             [3]uint64
}

type completion struct {
	tag       uint64
	result, _ int32
}

var (
	// Ring uses io_uring, which hands a request to a thread of the kernel's if the file system says that it would wait.
	Ring = sync.OnceValue(func() *Starter { return newRing(0) })
	// Workers hands every request to such a thread (IOSQE_ASYNC), so Start never waits.
	Workers = sync.OnceValue(func() *Starter { return newRing(1 << 4) })
)

func newRing(flags uint8) *Starter {
	const opRead, sqesOffset = 22, 0x10000000
	var p ringParams
	fd, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, starterDepth, uintptr(unsafe.Pointer(&p)), 0)
	if errno != 0 {
		return nil
	}
	mapped := func(off int64, size uint32) []byte {
		mem, _ := unix.Mmap(int(fd), off, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_POPULATE)
		return mem
	}
	rings, entries := mapped(0, max(p.sq.array+4*p.sqEntries, p.cq.entries+16*p.cqEntries)), mapped(sqesOffset, 64*p.sqEntries)
	if rings == nil || entries == nil || unix.SetNonblock(int(fd), true) != nil {
		return nil
	}
	file := os.NewFile(fd, "io_uring")
	conn, _ := file.SyscallConn()
	word := func(at uint32) *atomic.Uint32 { return (*atomic.Uint32)(unsafe.Pointer(&rings[at])) }
	for i := range p.sqEntries {
		word(p.sq.array + 4*i).Store(i)
	}
	var mu sync.Mutex
	s := &Starter{started: map[uint64]started{}}
	s.submit = func(tag uint64, op Opcode, file uintptr, b []byte, off int64) bool {
		mu.Lock()
		defer mu.Unlock()
		tail := word(p.sq.tail).Load()
		*(*submission)(unsafe.Pointer(&entries[tail%p.sqEntries*64])) = submission{opcode: opRead + uint8(op), flags: flags, fd: int32(file),
			offset: uint64(off), buf: uint64(uintptr(unsafe.Pointer(&b[0]))), length: uint32(len(b)), tag: tag}
		word(p.sq.tail).Store(tail + 1)
		n, _, _ := unix.RawSyscall6(unix.SYS_IO_URING_ENTER, fd, 1, 0, 0, 0, 0)
		if n != 1 {
			word(p.sq.tail).Store(tail)
		}
		return n == 1
	}
	go func() {
		defer runtime.KeepAlive(file)
		_ = conn.Read(func(uintptr) bool {
			for head := word(p.cq.head); head.Load() != word(p.cq.tail).Load(); {
				c := *(*completion)(unsafe.Pointer(&rings[p.cq.entries+head.Load()%p.cqEntries*16]))
				head.Add(1)
				s.take(c.tag)(int(c.result))
			}
			return false
		})
	}()
	return s
}

// Chosen is the Starter that CAUSEWAY_RING names, for a trial, or nil.
var Chosen = sync.OnceValue(func() *Starter {
	switch os.Getenv("CAUSEWAY_RING") {
	case "inline":
		return Ring()
	case "workers":
		return Workers()
	}
	return nil
})
