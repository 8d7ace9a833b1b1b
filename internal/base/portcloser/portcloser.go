// Package portcloser closes a process's listening sockets as soon as that process begins to die.
//
// Linux closes them last. It first ends the process's asynchronous I/O, which takes 50 to 100 ms, and frees its memory,
// which can take as long again for each gigabyte. All that time the port accepts connections, so a dead process
// looks like one that is only late. Here a second process shares the sockets, and shuts them down at the first sign of the death.
//
// That is only a matter of speed. The port closer does nothing while its parent lives, and the parent does not miss it.
package portcloser

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// name is the first argument of the second process, which runs the same program. The others are its parent's ID and the number of sockets.
const name = "causeway-port-closer"

// firstSocket is the descriptor of the first of exec.Cmd's ExtraFiles.
const firstSocket = 3

// futexLockPI is FUTEX_LOCK_PI of linux/futex.h.
const futexLockPI = 6

// Start starts a port closer. The returned function has it shut the listeners down now, and waits until it has ended.
func Start(listeners []net.Listener) (stop func(), err error) {
	if len(listeners) == 0 {
		return func() {}, nil
	}
	cmd := &exec.Cmd{Path: "/proc/self/exe", Args: []string{name, strconv.Itoa(os.Getpid()), strconv.Itoa(len(listeners))},
		Env: []string{"GOMAXPROCS=1"}, Dir: "/"}
	for _, l := range listeners {
		file, err := duplicate(l)
		if err != nil {
			return nil, err
		}
		defer func() { _ = file.Close() }()
		cmd.ExtraFiles = append(cmd.ExtraFiles, file)
	}
	input, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, fmt.Errorf("start %s: %w", name, err)
	}
	var running sync.WaitGroup
	running.Go(func() { _ = cmd.Wait() }) // if it is killed, the listeners go on, and close with the parent's own descriptors
	return func() {
		_ = input.Close()
		running.Wait()
	}, nil
}

// duplicate is like net.TCPListener's File, whose result package exec would switch to blocking, and the listener with it.
func duplicate(l net.Listener) (*os.File, error) {
	socket, ok := l.(syscall.Conn)
	if !ok {
		return nil, fmt.Errorf("the listener at %s has no socket", l.Addr())
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil, err
	}
	var copied int
	var failed error
	err = raw.Control(func(fd uintptr) { copied, failed = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(err, failed); err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(copied), "listener"), nil
}

// The port closer runs from here, so that it spends no time or memory on the rest of the program.
func init() {
	if len(os.Args) != 3 || os.Args[0] != name {
		return
	}
	parent, _ := strconv.Atoi(os.Args[1]) // Start wrote both
	sockets, _ := strconv.Atoi(os.Args[2])
	closePorts := func() {
		for i := range sockets {
			_ = unix.Shutdown(firstSocket+i, unix.SHUT_RD) // fails only if that is done already
		}
		os.Exit(0)
	}
	go func() {
		if awaitExit(parent) == nil {
			closePorts()
		}
	}()
	_, _ = io.Copy(io.Discard, os.Stdin) // it ends when the parent asks, or has gone
	closePorts()
}

// awaitExit returns nil when a process's first thread begins to exit. In Go that thread lasts as long as the process.
//
// It waits for a priority-inheritance futex that names the thread as its owner. Linux hands those on before it frees
// anything of the owner's. A pipe or a pidfd tells only afterwards, and so did the parent's death signal one time in ten.
func awaitExit(pid int) error {
	page, err := unix.Mmap(-1, 0, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_ANONYMOUS)
	if err != nil {
		return err
	}
	owner := (*uint32)(unsafe.Pointer(&page[0]))
	*owner = uint32(pid)
	if _, _, errno := unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(owner)), futexLockPI, 0, 0, 0, 0); errno != 0 {
		return errno
	}
	return nil
}
