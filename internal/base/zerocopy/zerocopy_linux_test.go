package zerocopy

import (
	"bytes"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"causeway/internal/base/buf"
	"causeway/internal/base/rawio"
)

const size = 256 << 10

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func connect(t *testing.T) (s *Socket, near, far net.Conn) {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	defer func() { _ = l.Close() }()
	near = must(net.Dial("tcp", l.Addr().String()))
	far = must(l.Accept())
	s = New(must(near.(*net.TCPConn).SyscallConn()))
	t.Cleanup(func() {
		s.Release()
		_, _ = near.Close(), far.Close()
		if lent.Load() != 0 {
			t.Errorf("%d bytes stay lent", lent.Load())
		}
	})
	return s, near, far
}

// send writes a buffer that is full of a byte, and gives it back to the pool.
func send(s *Socket, b byte) error {
	data := buf.Get(size)
	defer data.Release()
	copy(data.B, bytes.Repeat([]byte{b}, size))
	return s.Write(func(fd uintptr) bool {
		for len(data.B) > 0 {
			n, errno := s.Writev(fd, []unix.Iovec{rawio.Vector(data.B)}, []buf.Buf{data})
			if errno != 0 {
				return errno != unix.EAGAIN
			}
			data.B = data.B[n:]
		}
		return true
	})
}

func expect(t *testing.T, far net.Conn, b byte) {
	t.Helper()
	got := make([]byte, size)
	if _, err := io.ReadFull(far, got); err != nil || bytes.Count(got, []byte{b}) != size {
		t.Fatalf("buffer %d did not arrive as it was sent: %v", b, err)
	}
}

// The peer is slow, so that buffers wait in the socket, and notices come while that is full.
func TestALentBufferIsNotReusedAndNoticesBreakNoRead(t *testing.T) {
	s, _, far := connect(t)
	s.insists = true
	read, before := make(chan error, 1), Sends.Load()
	go func() {
		read <- s.Read(func(fd uintptr) bool {
			_, errno := rawio.Receive(fd, make([]byte, 1))
			return errno != unix.EAGAIN
		})
	}()
	go func() {
		for b := 0; b < 200 && send(s, byte(b)) == nil; b++ {
			continue
		}
	}()
	for b := range 200 {
		time.Sleep(time.Millisecond)
		expect(t, far, byte(b))
	}
	if len(read) > 0 {
		t.Fatalf("a read ended with nothing to read: %v", <-read)
	}
	must(far.Write([]byte{1}))
	if err := <-read; err != nil || Sends.Load() == before {
		t.Errorf("%d sends were lent, and the read gave %v", Sends.Load()-before, err)
	}
}

func TestAClosedSocketStillSendsWhatItWasLent(t *testing.T) {
	s, near, far := connect(t)
	s.insists = true
	for b := range byte(4) {
		if err := send(s, b); err != nil {
			t.Fatal(err)
		}
	}
	s.Release()
	_ = near.Close()
	for range 8 {
		other := buf.Get(size)
		defer other.Release()
		copy(other.B, bytes.Repeat([]byte{'x'}, size))
	}
	for b := range byte(4) {
		expect(t, far, b)
	}
}

func TestASocketStopsLendingOnceLinuxCopies(t *testing.T) {
	s, _, far := connect(t)
	go func() {
		for b := 0; b < 100 && send(s, byte(b)) == nil; b++ {
			continue
		}
	}()
	for b := range 100 {
		expect(t, far, byte(b))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lends {
		t.Error("it still lends on loopback")
	}
}
