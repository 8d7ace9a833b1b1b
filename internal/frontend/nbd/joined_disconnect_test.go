package nbd_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/nbdtest"
)

// partingDisk is a backend with one export, which keeps what it was last told of a clean disconnect.
type partingDisk struct {
	*nbdtest.Disk
	writesAhead atomic.Bool
}

func (d *partingDisk) List(frontend.ClientInfo) []string { return nil }
func (d *partingDisk) Parting(writesAhead bool)          { d.writesAhead.Store(writesAhead) }

func (d *partingDisk) Open(context.Context, string, frontend.ClientInfo) (frontend.Export, error) {
	return d, nil
}

// The server is held in a first read until the stream has ended. A second read follows the writes.
func TestJoinedWritesLeaveNoneAheadOfAGoodbye(t *testing.T) {
	const size = 32 << 10
	d, arrived, ahead := &partingDisk{Disk: &nbdtest.Disk{Size: diskSize}}, make(chan struct{}), make(chan bool, 2)
	d.Intercept = func(q *frontend.Request) {
		if q.Op == frontend.OpRead {
			<-arrived
			ahead <- d.writesAhead.Load()
		}
		d.Serve(q)
	}
	client, read := rawOverUnix(t, &nbd.Server{Backend: d}), proto.Header{Command: proto.CmdRead, Length: 1}
	sent := read.Append(nil)
	for i := range uint64(3) {
		sent = append(proto.Header{Command: proto.CmdWrite, Offset: (i + 1) * size, Length: size}.Append(sent), make([]byte, size)...)
	}
	client.write(proto.Header{Command: proto.CmdDisconnect}.Append(read.Append(sent)))
	must(t, client.Conn.(*net.UnixConn).CloseWrite())
	close(arrived)
	<-ahead
	if <-ahead {
		t.Error("every write has started, and the export still expects more")
	}
}
