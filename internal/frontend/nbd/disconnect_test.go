package nbd_test

import (
	"net"
	"testing"

	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/nbdtest"
)

// The server has found the clean disconnect ahead, and hangs up before it has read that far, as it does when a reply cannot be sent.
func TestAGoodbyeThatWasFoundAheadCountsThoughItIsNeverReached(t *testing.T) {
	held, parting := make(chan *frontend.Request, 2), make(chan struct{})
	w := watch(&nbdtest.Disk{Size: diskSize, Intercept: func(q *frontend.Request) { held <- q }, OnParting: func() { close(parting) }})
	c, session := rawOverTCP(t, w)
	for range cap(held) + 1 {
		c.write(proto.Header{Command: proto.CmdRead, Length: nbd.MaxPayload}.Append(nil))
	}
	first, second := <-held, <-held
	defer first.Done(frontend.IOError)
	defer second.Done(frontend.IOError)
	c.write(proto.Header{Command: proto.CmdDisconnect}.Append(nil))
	must(t, c.Conn.(*net.TCPConn).CloseWrite())
	<-parting
	session.HangUp()
	if !<-w.closed {
		t.Error("the export was told of a lost connection")
	}
}
