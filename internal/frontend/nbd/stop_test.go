package nbd_test

import (
	"context"
	"net"
	"testing"
	"time"

	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/nbdtest"
)

// slowToClose gives connections whose close comes late, as it does for the last of many.
type slowToClose struct{ net.Listener }

type closesLate struct{ net.Conn }

func (l slowToClose) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return closesLate{conn}, err
}

func (c closesLate) Close() error {
	time.Sleep(300 * time.Millisecond)
	return c.Conn.Close()
}

func TestAStoppingServerSendsNoErrors(t *testing.T) {
	t.Parallel()
	ctx, stop := context.WithCancel(t.Context())
	disk := &nbdtest.Disk{Size: 4096, Intercept: func(r *frontend.Request) {
		context.AfterFunc(ctx, func() { r.Done(frontend.IOError) })
		stop()
	}}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	served := make(chan error)
	go func() { served <- (&nbd.Server{Backend: nbdtest.Backend{"a": disk}}).Serve(ctx, slowToClose{l}) }()
	c, err := nbdclient.Dial(t.Context(), "tcp", l.Addr().String(), "a")
	must(t, err)
	defer c.Close()
	err = c.Read(make([]byte, 4096), 0)
	if _, answered := err.(nbd.Errno); answered || err == nil {
		t.Errorf("the request gave %v, and should have lost its connection", err)
	}
	must(t, <-served)
}
