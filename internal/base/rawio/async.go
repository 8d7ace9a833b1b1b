package rawio

import (
	"errors"
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// request and event are struct iocb and struct io_event of linux/aio_abi.h, on a little-endian machine.
type request struct {
	_            uint64
	_, rwFlags   uint32
	opcode       uint16
	_            int16
	fd           uint32
	buf, length  uint64
	offset       int64
	_            uint64
	flags, resFD uint32
}

type event struct {
	_, _      uint64
	result, _ int64
}

const (
	opcodeWrite = 1 // IOCB_CMD_PWRITE
	flagResFD   = 1 // IOCB_FLAG_RESFD
)

// Async makes one direct write at a time with Linux's asynchronous I/O. Its
// caller waits in Go's poller, as for a socket, so no thread changes hands.
type Async struct {
	context uintptr
	signal  *os.File // an eventfd, which is never read: the poller reports each rise
	conn    syscall.RawConn
	collect func(uintptr) bool

	request request
	list    [1]*request
	event   event
	pinner  runtime.Pinner
}

// NewAsync takes one of the machine's fs.aio-max-nr requests, until Close.
func NewAsync() (*Async, error) {
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	a := &Async{signal: os.NewFile(uintptr(fd), "eventfd")}
	a.request = request{opcode: opcodeWrite, rwFlags: unix.RWF_NOWAIT, flags: flagResFD, resFD: uint32(fd)}
	a.list[0], a.collect = &a.request, a.finished
	if a.conn, err = a.signal.SyscallConn(); err != nil {
		return nil, errors.Join(err, a.signal.Close())
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&a.context)), 0); errno != 0 {
		return nil, errors.Join(os.NewSyscallError("io_setup", errno), a.signal.Close())
	}
	return a, nil
}

// Write is pwrite with RWF_NOWAIT, and returns once the write has ended. For a
// descriptor with O_DSYNC, Linux reports that only after the sync.
func (a *Async) Write(fd uintptr, p []byte, off int64) (int, syscall.Errno) {
	data := unsafe.SliceData(p)
	a.pinner.Pin(data)
	defer a.pinner.Unpin()
	r := &a.request
	r.fd, r.buf, r.length, r.offset = uint32(fd), uint64(uintptr(unsafe.Pointer(data))), uint64(len(p)), off
	if _, _, errno := unix.RawSyscall(unix.SYS_IO_SUBMIT, a.context, 1, uintptr(unsafe.Pointer(&a.list))); errno != 0 {
		return 0, errno
	}
	if err := a.conn.Read(a.collect); err != nil {
		panic("rawio: lost track of a write: " + err.Error()) // only a Close during the call does that
	}
	if a.event.result < 0 {
		return 0, syscall.Errno(-a.event.result)
	}
	return int(a.event.result), 0
}

func (a *Async) finished(uintptr) bool {
	var now unix.Timespec
	for {
		n, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, a.context, 0, 1, uintptr(unsafe.Pointer(&a.event)), uintptr(unsafe.Pointer(&now)), 0)
		switch errno {
		case 0:
			return n == 1
		case unix.EINTR:
		default:
			panic("rawio: lost track of a write: " + errno.Error())
		}
	}
}

// Close must not run during a Write. It takes Linux tens of milliseconds.
func (a *Async) Close() error {
	if _, errno := block(unix.SYS_IO_DESTROY, a.context, 0, 0, 0); errno != 0 {
		return errors.Join(os.NewSyscallError("io_destroy", errno), a.signal.Close())
	}
	return a.signal.Close()
}
