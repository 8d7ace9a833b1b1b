package core

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/connlimit"
)

type backlog struct {
	net.Listener
	waiting chan net.Conn
}

func (b backlog) Accept() (net.Conn, error) {
	if c, open := <-b.waiting; open {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (b backlog) Close() error {
	close(b.waiting)
	return nil
}

// They are the clients of a gateway that has died. Each soon names its export, which takes a while to open.
func TestACrowdOfRealClientsClosesNoneOfItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := backlog{waiting: make(chan net.Conn, connlimit.Quarter(maxPerClient))}
		var clients sync.WaitGroup
		var closed atomic.Int32
		for range cap(l.waiting) {
			near, far := net.Pipe()
			l.waiting <- far
			clients.Go(func() {
				if _, err := near.Read([]byte{0}); err != nil {
					closed.Add(1)
				}
			})
		}
		a := Acceptor{Log: slog.New(slog.DiscardHandler), Handle: func(_ context.Context, c *Client) error {
			time.Sleep(100 * time.Millisecond)
			if err := c.Count(); err != nil {
				return err
			}
			time.Sleep(10 * time.Second)
			_, err := c.Socket.Write([]byte{0})
			return err
		}}
		go func() { _ = a.Serve(t.Context(), l) }()
		clients.Wait()
		time.Sleep(time.Minute)
		if n := closed.Load(); n > 0 {
			t.Errorf("%d of %d were hung up on", n, cap(l.waiting))
		}
	})
}
