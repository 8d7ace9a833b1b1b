package nbd_test

import (
	"context"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/nbdtest"
)

// sendUnheeding asks for more than any socket holds, and then writes 100 MiB. It reads nothing.
func sendUnheeding(socket net.Conn) error {
	_, err := socket.Write(proto.Header{Command: proto.CmdRead, Length: 16 << 20}.Append(nil))
	time.Sleep(time.Second)
	write := append(proto.Header{Command: proto.CmdWrite, Length: 1 << 20}.Append(nil), make([]byte, 1<<20)...)
	for i := 0; i < 100 && err == nil; i++ {
		_, err = socket.Write(write)
	}
	return err
}

func TestFinishedWritesKeepNoMemoryWhileTheirRepliesAreUnread(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		c := r.opened()
		must(t, c.SetDeadline(time.Now().Add(time.Minute)))
		must(t, sendUnheeding(c))
	})
}

// The writes wait for a proof, which waits for the client to read, which waits to send its writes.
func TestAClientThatCanNeitherProveNorSendIsHungUpOn(t *testing.T) {
	t.Parallel()
	var held sync.WaitGroup
	defer held.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	w := watch(&nbdtest.Disk{Size: diskSize})
	w.Intercept = func(q *frontend.Request) {
		if q.Op == frontend.OpRead {
			w.Serve(q)
			return
		}
		held.Go(func() {
			<-ctx.Done()
			q.Done(frontend.Unsent)
		})
	}
	small := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error { // a large window keeps a last grain, which gives the proof
		return raw.Control(func(fd uintptr) {
			must(t, syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 16<<10))
		})
	}}
	socket, err := small.Dial("tcp", serveTCP(t, &nbd.Server{Backend: w}))
	must(t, err)
	_, err = socket.Write(proto.AppendOption([]byte{0, 0, 0, byte(proto.FixedNewstyle | proto.NoZeroes)}, proto.OptExportName, []byte("a")))
	must(t, err)
	session := (<-w.opened).Session
	go func() {
		for wait.Sleep(ctx, 100*time.Millisecond) {
			session.Prove(ctx) // which returns at once until the window is full
		}
	}()
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	if err := sendUnheeding(socket); err == nil || ctx.Err() != nil {
		t.Errorf("it was not hung up on: %v", err)
	}
}
