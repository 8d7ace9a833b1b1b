package nbd_test

import (
	"fmt"
	"io"
	"net"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"

	"causeway/internal/base/buf"
	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/nbdtest"
)

func cpuNanoseconds(b *testing.B) int64 {
	var usage syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}

// BenchmarkLoopback measures the server and the client together, with a backend that does nothing.
func BenchmarkLoopback(b *testing.B) {
	data := buf.Buf{B: make([]byte, 1<<20)}
	addr := serveTCP(b, &nbd.Server{Backend: nbdtest.Backend{"a": {Size: 1 << 20, Intercept: func(r *frontend.Request) {
		if r.Op == frontend.OpRead {
			r.DoneRead(data.Slice(0, int(r.Length)))
		} else {
			r.Done(frontend.OK)
		}
	}}}})
	for name, command := range map[string]proto.Command{"read": proto.CmdRead, "write": proto.CmdWrite} {
		for _, c := range []struct{ size, depth int }{{4096, 1}, {4096, 32}, {1 << 20, 8}} {
			b.Run(fmt.Sprintf("%s/size=%d/depth=%d", name, c.size, c.depth), func(b *testing.B) {
				client, err := nbdclient.Dial(b.Context(), "tcp", addr, "a")
				must(b, err)
				defer client.Close()
				b.SetBytes(int64(c.size))
				b.ReportAllocs()
				var started atomic.Int64
				workers, cpu := make(chan error, c.depth), cpuNanoseconds(b)
				for range c.depth {
					r := &nbdclient.Request{Command: command, Data: make([]byte, c.size)}
					r.Done = func(err error) {
						if err != nil || started.Add(1) > int64(b.N) {
							workers <- err
						} else if err := client.Start(r); err != nil {
							workers <- err
						}
					}
					r.Done(nil)
				}
				for range c.depth {
					must(b, <-workers)
				}
				b.ReportMetric(float64(cpuNanoseconds(b)-cpu)/float64(b.N), "cpu-ns/op")
			})
		}
	}
}

// BenchmarkIdleConnection measures the heap and stacks of connections that have
// each done a read. It includes the clients' bare sockets.
func BenchmarkIdleConnection(b *testing.B) {
	const clients = 2000
	addr := serveTCP(b, &nbd.Server{Backend: nbdtest.Backend{"a": {Size: 1 << 20}}})
	session := proto.AppendOption([]byte{0, 0, 0, proto.FixedNewstyle | proto.NoZeroes}, proto.OptExportName, []byte("a"))
	session = proto.Header{Command: proto.CmdRead, Length: 4096}.Append(session)
	inUse := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.GC() // the second empties the pools
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc + m.StackInuse)
	}
	before := inUse()
	for range clients {
		conn, err := net.Dial("tcp", addr)
		must(b, err)
		b.Cleanup(func() { _ = conn.Close() })
		_, err = conn.Write(session)
		must(b, err)
		_, err = io.CopyN(io.Discard, conn, 18+10+16+4096)
		must(b, err)
	}
	b.ReportMetric(float64(inUse()-before)/clients, "B/connection")
	b.ReportMetric(0, "ns/op")
}
