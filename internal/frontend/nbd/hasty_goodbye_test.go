package nbd_test

import (
	"net"
	"path/filepath"
	"testing"

	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/nbdtest"
)

// Two reads fill the connection. The client has closed by the time that they are answered, so no reply can be sent.
func TestAGoodbyeBehindAFullConnectionOutlastsAReplyThatCannotBeSent(t *testing.T) {
	const writes = 100
	requests := make(chan *frontend.Request, 3+writes)
	w := watch(&nbdtest.Disk{Size: diskSize, Intercept: func(q *frontend.Request) { requests <- q }})
	listener, err := net.Listen("unix", filepath.Join(t.TempDir(), "s"))
	must(t, err)
	serve(t, &nbd.Server{Backend: w}, listener)
	socket, err := net.Dial("unix", listener.Addr().String())
	must(t, err)
	c, _ := rawOver(t, socket, w)

	var sent []byte
	for range 2 {
		sent = proto.Header{Command: proto.CmdRead, Length: nbd.MaxPayload}.Append(sent)
	}
	for i := range uint64(writes) {
		sent = append(proto.Header{Command: proto.CmdWrite, Offset: 2 * i, Length: 1}.Append(sent), 'x')
	}
	c.write(proto.Header{Command: proto.CmdDisconnect}.Append(sent))
	reads := []*frontend.Request{<-requests, <-requests}
	must(t, c.Close())
	for _, q := range reads {
		q.Done(frontend.IOError)
	}
	if orderly := <-w.closed; !orderly || len(requests) != writes {
		t.Errorf("%d of %d writes started, and the export was told of a goodbye: %v", len(requests), writes, orderly)
	}
	for len(requests) > 0 {
		(<-requests).Done(frontend.OK)
	}
}
