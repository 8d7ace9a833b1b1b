package nbd_test

import (
	"net"
	"path/filepath"
	"testing"
	"time"

	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/nbdtest"
)

func TestAGoodbyeBehindAFullConnectionOutlastsAReplyThatCannotBeSent(t *testing.T) {
	closeBehindUnreadWrites(t, true, func(w *watched) (raw, frontend.Session) {
		listener, err := net.Listen("unix", filepath.Join(t.TempDir(), "s"))
		must(t, err)
		serve(t, &nbd.Server{Backend: w}, listener)
		socket, err := net.Dial("unix", listener.Addr().String())
		must(t, err)
		return rawOver(t, socket, w)
	})
}

// Linux resets a connection that is closed with replies unread, or that gets one afterwards.
func TestUnreadWritesBeforeAGoodbyeOutlastAReset(t *testing.T) {
	for _, cleanDisconnect := range []bool{true, false} {
		closeBehindUnreadWrites(t, cleanDisconnect, func(w *watched) (raw, frontend.Session) {
			c, session := rawOverTCP(t, w)
			must(t, c.Conn.(*net.TCPConn).SetLinger(0))
			return c, session
		})
	}
}

// closeBehindUnreadWrites fills a connection with two reads. Its client has closed by the time that they are answered, so no reply can be sent.
func closeBehindUnreadWrites(t *testing.T, cleanDisconnect bool, connect func(*watched) (raw, frontend.Session)) {
	const writes = 100
	requests := make(chan *frontend.Request, 3+writes)
	w := watch(&nbdtest.Disk{Size: diskSize, Intercept: func(q *frontend.Request) { requests <- q }})
	c, session := connect(w)

	var sent []byte
	for range 2 {
		sent = proto.Header{Command: proto.CmdRead, Length: nbd.MaxPayload}.Append(sent)
	}
	for i := range uint64(writes) {
		sent = append(proto.Header{Command: proto.CmdWrite, Offset: 2 * i, Length: 1}.Append(sent), 'x')
	}
	want := 0
	if cleanDisconnect {
		sent, want = proto.Header{Command: proto.CmdDisconnect}.Append(sent), writes
	}
	c.write(sent)
	reads := []*frontend.Request{<-requests, <-requests}
	must(t, c.Close())
	for !session.Closed() {
		time.Sleep(time.Millisecond)
	}
	for _, q := range reads {
		q.Done(frontend.IOError)
	}
	if orderly := <-w.closed; orderly != cleanDisconnect || len(requests) != want {
		t.Errorf("%d of %d writes started, and the export was told of a goodbye: %v", len(requests), writes, orderly)
	}
	for len(requests) > 0 {
		(<-requests).Done(frontend.OK)
	}
}
