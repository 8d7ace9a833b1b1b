package nbd_test

import (
	"bytes"
	"net"
	"path/filepath"
	"slices"
	"testing"

	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/nbdtest"
)

// rawOverUnix returns a connection on which bytes have arrived as soon as they are written.
func rawOverUnix(t *testing.T, s *nbd.Server) raw {
	l, err := net.Listen("unix", filepath.Join(t.TempDir(), "s"))
	must(t, err)
	serve(t, s, l)
	socket, err := net.Dial("unix", l.Addr().String())
	must(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	c := raw{socket, t}
	c.read(18)
	c.write(proto.Order.AppendUint32(nil, proto.FixedNewstyle|proto.NoZeroes))
	c.write(proto.AppendOption(nil, proto.OptExportName, []byte("a")))
	c.read(10)
	return c
}

// The server is held in a read until three writes have arrived.
func TestJoins(t *testing.T) {
	const size = 32 << 10
	for name, c := range map[string]struct {
		from     int64   // where an earlier write ended
		offsets  []int64 // from there
		withheld int     // bytes that are sent only once the first writes are answered
		fails    bool
		want     []int // the client's writes in each request
	}{
		"adjacent":     {offsets: []int64{0, size, 2 * size}, want: []int{3}},
		"failing":      {offsets: []int64{0, size, 2 * size}, fails: true, want: []int{3}},
		"a gap":        {offsets: []int64{0, size, 3 * size}, want: []int{2, 1}},
		"an overlap":   {offsets: []int64{0, size, size}, want: []int{2, 1}},
		"a late byte":  {offsets: []int64{0, size, 2 * size}, withheld: 1, want: []int{2, 1}},
		"two chunks":   {from: 1<<20 - size, offsets: []int64{0, size, 2 * size}, want: []int{1, 2}},
		"half a block": {from: 2048, offsets: []int64{0, size, 2 * size}, want: []int{1, 1, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			disk, arrived, counts := &nbdtest.Disk{Size: diskSize}, make(chan struct{}), make(chan int, len(c.offsets))
			disk.Intercept = func(q *frontend.Request) {
				if q.Op == frontend.OpRead {
					<-arrived
				} else if q.Length > 1 {
					counts <- 1 + q.Joined
				}
				if c.fails && q.Length > 1 {
					q.Done(frontend.NoSpace)
				} else {
					disk.Serve(q)
				}
			}
			client := rawOverUnix(t, &nbd.Server{Backend: nbdtest.Backend{"a": disk}})
			if c.from > 0 {
				client.write(append(proto.Header{Command: proto.CmdWrite, Offset: uint64(c.from - 1), Length: 1}.Append(nil), 0))
				client.read(16)
			}
			stream, content := proto.Header{Command: proto.CmdRead, Length: 1}.Append(nil), make([]byte, 4*size)
			for i, offset := range c.offsets {
				data := randomBytes(byte(i), size)
				h := proto.Header{Command: proto.CmdWrite, Cookie: uint64(i), Offset: uint64(c.from + offset), Length: size}
				stream = append(h.Append(stream), data...)
				copy(content[offset:], data)
			}
			client.write(stream[:len(stream)-c.withheld])
			close(arrived)
			client.read(16 + 1)
			for i := range c.offsets {
				if i == len(c.offsets)-1 {
					client.write(stream[len(stream)-c.withheld:])
				}
				reply := client.read(16)
				errno, cookie := nbd.Errno(proto.Order.Uint32(reply[4:])), proto.Order.Uint64(reply[8:])
				if (errno != nbd.OK) != c.fails || cookie != uint64(i) {
					t.Errorf("reply %d is for write %d, with error %d", i, cookie, errno)
				}
			}
			var got []int
			for len(counts) > 0 {
				got = append(got, <-counts)
			}
			if !slices.Equal(got, c.want) {
				t.Errorf("the requests had %v writes, not %v", got, c.want)
			}
			stored := make([]byte, len(content))
			disk.Read(stored, c.from)
			if !c.fails && !bytes.Equal(stored, content) {
				t.Error("the disk has other data than was written")
			}
		})
	}
}
