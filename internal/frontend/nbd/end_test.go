package nbd_test

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/nbdtest"
)

// The server reads the writes only after the client has closed its side.
func TestWritesBeforeAHalfCloseStartOnlyIfAGoodbyeFollows(t *testing.T) {
	const writes = 8
	cleanDisconnect := proto.Header{Command: proto.CmdDisconnect}.Append(nil)
	for _, orderly := range []bool{false, true} {
		var started atomic.Int64
		disk, reading, closed := &nbdtest.Disk{Size: diskSize}, make(chan struct{}), make(chan struct{})
		disk.Intercept = func(q *frontend.Request) {
			if q.Op == frontend.OpRead {
				close(reading)
				<-closed
			} else {
				started.Add(1)
			}
			disk.Serve(q)
		}
		w := watch(disk)
		c, session := rawOverTCP(t, w)
		c.write(proto.Header{Command: proto.CmdRead, Length: 1}.Append(nil))
		<-reading
		for range writes { // whose data only looks like a clean disconnect
			c.write(append(proto.Header{Command: proto.CmdWrite, Length: proto.HeaderSize}.Append(nil), cleanDisconnect...))
		}
		want := int64(0)
		if orderly {
			c.write(cleanDisconnect)
			want = writes
		}
		must(t, c.Conn.(*net.TCPConn).CloseWrite())
		for !session.Closed() {
			time.Sleep(time.Millisecond)
		}
		close(closed)
		_, err := io.Copy(io.Discard, c)
		must(t, err)
		if got := <-w.closed; got != orderly || started.Load() != want {
			t.Errorf("with a goodbye: %v, %d writes started, and the export was told of one: %v", orderly, started.Load(), got)
		}
	}
}

// The backend answers nothing, so the connection has no room for its last request, and reads no further.
func TestAnEndIsSeenWhileRequestsWaitForRoom(t *testing.T) {
	held := make(chan *frontend.Request, 3)
	w := watch(&nbdtest.Disk{Size: diskSize, Intercept: func(q *frontend.Request) { held <- q }})
	c, _ := rawOverTCP(t, w)
	for range cap(held) {
		c.write(proto.Header{Command: proto.CmdRead, Length: nbd.MaxPayload}.Append(nil))
	}
	first, second := <-held, <-held
	defer first.Done(frontend.IOError)
	defer second.Done(frontend.IOError)
	must(t, c.Close())
	select {
	case <-w.closed:
	case <-time.After(time.Minute):
		t.Error("the export was not closed")
	}
}

func rawOverTCP(t *testing.T, w *watched) (raw, frontend.Session) {
	socket, err := net.Dial("tcp", serveTCP(t, &nbd.Server{Backend: w}))
	must(t, err)
	return rawOver(t, socket, w)
}

func rawOver(t *testing.T, socket net.Conn, w *watched) (raw, frontend.Session) {
	t.Cleanup(func() { _ = socket.Close() })
	c := raw{socket, t}
	c.read(18)
	c.write(proto.Order.AppendUint32(nil, proto.FixedNewstyle|proto.NoZeroes))
	c.write(proto.AppendOption(nil, proto.OptExportName, []byte("a")))
	c.read(10)
	return c, (<-w.opened).Session
}
