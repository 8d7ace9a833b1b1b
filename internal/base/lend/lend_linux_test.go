package lend

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"golang.org/x/sys/unix"
)

func sockets(t *testing.T) (from uintptr, to int) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(pipe(pair).close)
	return uintptr(pair[0]), pair[1]
}

func TestAPoolHasOnlySoManyBuffers(t *testing.T) {
	pool := &Pool{Most: 2}
	first, second := pool.Take(), pool.Take()
	if len(first) != Size || len(second) != Size || &first[0] == &second[0] || pool.Take() != nil {
		t.Fatal("two were not lent, or a third was")
	}
	if pool.Put(first); &pool.Take()[0] != &first[0] {
		t.Error("the one that came back was not lent again")
	}
	if pool.Close(); pool.Take() != nil || new(Pool).Take() != nil {
		t.Error("a closed or empty pool lent one")
	}
}

// Each socket takes only part of a buffer at a time, which leaves bytes in the pipe.
func TestFullSocketsEachGetOnlyTheirOwnBytes(t *testing.T) {
	pool := &Pool{Most: 2}
	defer pool.Close()
	type stream struct {
		from           uintptr
		to             int
		buffer, unsent []byte
		got            []byte
	}
	var streams [2]stream
	for i := range streams {
		s := &streams[i]
		s.from, s.to = sockets(t)
		s.buffer = pool.Take()
		_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(s.buffer)
		s.unsent = s.buffer
		if err := unix.SetsockoptInt(int(s.from), unix.SOL_SOCKET, unix.SO_SNDBUF, 16<<10); err != nil {
			t.Fatal(err)
		}
	}
	space := make([]byte, 5000)
	for turn := range 4 * Size / len(space) {
		s := &streams[turn%2]
		if len(s.unsent) > 0 {
			if n, errno := pool.Send(s.from, s.unsent); errno == 0 {
				s.unsent = s.unsent[n:]
			} else if errno != unix.EAGAIN {
				t.Fatal(errno)
			}
		}
		n, _ := unix.Read(s.to, space)
		s.got = append(s.got, space[:max(n, 0)]...)
	}
	for i, s := range streams {
		if !bytes.Equal(s.got, s.buffer) {
			t.Errorf("socket %d got %d bytes, which are not its own", i, len(s.got))
		}
	}
}

func TestWithNoDescriptorLeftABufferIsCopied(t *testing.T) {
	pool := &Pool{Most: 1}
	defer pool.Close()
	from, to := sockets(t)
	text := append(pool.Take()[:0], "a frame"...)
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		t.Fatal(err)
	}
	if err := unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Max: limit.Max}); err != nil {
		t.Fatal(err)
	}
	n, errno := pool.Send(from, text)
	if err := unix.Setrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		t.Fatal(err)
	}
	got := make([]byte, len(text))
	if _, err := unix.Read(to, got); err != nil || errno != 0 || n != len(text) || !bytes.Equal(got, text) {
		t.Errorf("sent %d bytes (%v), and got %q (%v)", n, errno, got, err)
	}
}
