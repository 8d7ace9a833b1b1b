package core

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"causeway/internal/frontend/stream"
)

// A step began a minute ago, and somebody waits for memory. Only the socket and the looks tell whose delay that is.
func TestAServersOwnDelayIsNotHeldAgainstItsClient(t *testing.T) {
	nothing := func(_, _ net.Conn) {}
	sendAByte := func(client, server net.Conn) {
		for _, err := client.Write([]byte{1}); err == nil && !stream.Unread(server); {
			time.Sleep(time.Millisecond)
		}
	}
	fill := func(_, server net.Conn) {
		_ = server.SetWriteDeadline(time.Now().Add(200 * time.Millisecond))
		for data := make([]byte, 1<<20); ; {
			if _, err := server.Write(data); err != nil {
				return
			}
		}
	}
	for _, network := range []struct{ name, address string }{{"tcp", "127.0.0.1:0"}, {"unix", ""}} {
		for name, want := range map[string]struct {
			sending bool
			prepare func(client, server net.Conn)
			looks   int
			dropped bool
		}{
			"the server has just resumed":       {false, nothing, 4, false},
			"the server leaves bytes unread":    {false, sendAByte, 60, false},
			"the server leaves the socket idle": {true, nothing, 60, false},
			"the client sends nothing":          {false, nothing, 5, true},
			"the client takes nothing":          {true, fill, 5, true},
		} {
			client, server := socketPair(t, network.name, network.address)
			want.prepare(client, server)
			m, dropped := NewBudget(slog.New(slog.DiscardHandler)), false
			c := &Conn{Client: &Client{Socket: server, hangUp: func() { dropped = true }}}
			waiting := &c.receiving
			if want.sending {
				waiting = &c.sending
			}
			waiting.since.Store(m.now())
			m.conns[c], m.queued, m.start = struct{}{}, 1, m.start.Add(-time.Minute)
			for range want.looks {
				m.look()
			}
			if dropped != want.dropped {
				t.Errorf("over %s, %s: dropped is %v", network.name, name, dropped)
			}
		}
	}
}

func socketPair(t *testing.T, network, address string) (client, server net.Conn) {
	l, err := net.Listen(network, address)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = l.Close() }()
	if client, err = net.Dial(network, l.Addr().String()); err == nil {
		server, err = l.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = client.Close()
		_ = server.Close()
	})
	return client, server
}
