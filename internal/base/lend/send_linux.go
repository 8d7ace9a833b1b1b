package lend

import (
	"syscall"

	"golang.org/x/sys/unix"

	"causeway/internal/base/rawio"
)

const (
	hugePage = 2 << 20
	// pipeSize holds a whole buffer. With the usual 64 KiB, lending gains nothing.
	pipeSize = 512 << 10
)

func reserve(size int) []byte {
	size = (size + hugePage - 1) &^ (hugePage - 1) // so that Linux aligns it
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil
	}
	rawio.UseHugePages(memory)
	return memory
}

func release(memory []byte) { _ = unix.Munmap(memory) } // it fails only for nil

// pipe takes pages from the process to a socket.
type pipe [2]int

func (p pipe) close() { _, _ = unix.Close(p[0]), unix.Close(p[1]) }

func (p *Pool) takePipe() (through pipe, ok bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.pipes) > 0 {
		return pop(&p.pipes), true
	}
	if unix.Pipe2(through[:], unix.O_NONBLOCK|unix.O_CLOEXEC) != nil {
		return through, false
	}
	_, err := unix.FcntlInt(uintptr(through[0]), unix.F_SETPIPE_SZ, pipeSize)
	if err != nil { // the user is past fs.pipe-user-pages-soft
		through.close()
	}
	return through, err == nil
}

func (p *Pool) putPipe(empty pipe) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pipes = append(p.pipes, empty)
}

// Send is rawio.Send for part of a buffer. It copies only if it has no pipe, or if a sandbox forbids vmsplice, as Podman's does.
func (p *Pool) Send(socket uintptr, part []byte) (int, syscall.Errno) {
	through, ok := p.takePipe()
	if !ok {
		return rawio.Send(socket, part)
	}
	given, errno := rawio.GivePages(uintptr(through[1]), part)
	if errno != 0 {
		p.putPipe(through)
		return rawio.Send(socket, part)
	}
	sent, errno := rawio.Splice(socket, uintptr(through[0]), given)
	if errno == 0 && sent == given {
		p.putPipe(through)
	} else {
		through.close() // what is left in it must reach no other socket
	}
	return sent, errno
}
