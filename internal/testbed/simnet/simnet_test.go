package simnet

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/cluster"
)

// pair runs f in a bubble, with a connection from host a to host b.
func pair(t *testing.T, f func(t *testing.T, n *Network, a, b net.Conn)) {
	synctest.Test(t, func(t *testing.T) {
		n := New(1)
		l := n.Host("b").Listen("b:1")
		a, err := n.Host("a").Dial(t.Context(), "b:1")
		is(t, err, nil)
		b, err := l.Accept()
		is(t, err, nil)
		f(t, n, a, b)
	})
}

func is(t *testing.T, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("got error %v, want %v", got, want)
	}
}

func send(t *testing.T, c net.Conn, s string) {
	t.Helper()
	_, err := io.WriteString(c, s)
	is(t, err, nil)
}

// expect reads for a second, and checks what arrived and how the stream ended.
func expect(t *testing.T, c net.Conn, want string, end error) {
	t.Helper()
	is(t, c.SetReadDeadline(time.Now().Add(time.Second)), nil)
	got, err := io.ReadAll(c)
	is(t, err, end)
	if string(got) != want {
		t.Fatalf("read %q, want %q", got, want)
	}
}

func dial(n *Network, from, addr string) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_, err := n.Host(from).Dial(ctx, addr)
	return err
}

var silence = os.ErrDeadlineExceeded

func TestCutHoldsOneDirectionUntilHealed(t *testing.T) {
	pair(t, func(t *testing.T, n *Network, a, b net.Conn) {
		send(t, a, "in flight, ")
		n.Cut("a", "b")
		send(t, a, "late")
		send(t, b, "back")
		expect(t, a, "back", silence)
		is(t, a.Close(), nil)
		expect(t, b, "", silence)
		is(t, dial(n, "a", "b:1"), context.DeadlineExceeded)
		n.HealAll()
		expect(t, b, "in flight, late", nil)
		is(t, dial(n, "a", "b:1"), nil)
	})
}

func TestHalfClose(t *testing.T) {
	pair(t, func(t *testing.T, _ *Network, a, b net.Conn) {
		send(t, a, "question")
		is(t, a.(*conn).CloseWrite(), nil)
		expect(t, b, "question", nil)
		send(t, b, "answer")
		expect(t, a, "answer", silence)
	})
}

func TestFullBufferBlocksTheWriter(t *testing.T) {
	pair(t, func(t *testing.T, n *Network, a, b net.Conn) {
		n.SetConditions(Conditions{Buffer: 4})
		is(t, a.SetWriteDeadline(time.Now().Add(time.Second)), nil)
		_, err := io.WriteString(a, "0123456789")
		is(t, err, silence)
		is(t, a.SetWriteDeadline(time.Time{}), nil)
		go send(t, a, "456789")
		expect(t, b, "0123456789", silence)
	})
}

func TestCrashIsSilentUntilRestart(t *testing.T) {
	pair(t, func(t *testing.T, n *Network, a, _ net.Conn) {
		old := n.Host("b")
		old.Crash()
		send(t, a, "anyone?")
		expect(t, a, "", silence)
		is(t, dial(n, "a", "b:1"), context.DeadlineExceeded)
		n.Host("b").Listen("b:1")
		send(t, a, "now?")
		expect(t, a, "", syscall.ECONNRESET)
		is(t, dial(n, "a", "b:1"), nil)
		_, err := old.Dial(t.Context(), "b:1")
		is(t, err, syscall.ENETDOWN)
	})
}

func TestKillResetsAndRefuses(t *testing.T) {
	pair(t, func(t *testing.T, n *Network, a, b net.Conn) {
		send(t, b, "last words")
		n.Host("b").Kill()
		expect(t, a, "last words", syscall.ECONNRESET)
		is(t, dial(n, "a", "b:1"), syscall.ECONNREFUSED)
	})
}

func TestResetBreaksBothEnds(t *testing.T) {
	pair(t, func(t *testing.T, n *Network, a, b net.Conn) {
		send(t, a, "lost")
		n.Reset("b", "a")
		expect(t, a, "", syscall.ECONNRESET)
		expect(t, b, "", syscall.ECONNRESET)
	})
}

func TestPauseDelaysTheHost(t *testing.T) {
	pair(t, func(t *testing.T, n *Network, a, b net.Conn) {
		n.Host("b").Pause()
		go send(t, b, "awake")
		expect(t, a, "", silence)
		is(t, dial(n, "a", "b:1"), nil)
		n.Host("b").Resume()
		expect(t, a, "awake", silence)
	})
}

func TestSecurityRefusesTheWrongNode(t *testing.T) {
	pair(t, func(t *testing.T, _ *Network, a, b net.Conn) {
		server := Security{Identity: cluster.Identity{Name: "b", Role: cluster.Server}}
		client := Security{Identity: cluster.Identity{Name: "a", Role: cluster.Gateway}}
		for want, ok := range map[cluster.Identity]bool{
			server.Identity:                   true,
			{Role: cluster.Server}:            true,
			{Name: "c", Role: cluster.Server}: false,
			{Name: "b", Role: cluster.Admin}:  false,
		} {
			go func() {
				if _, p, err := server.Server(b); err != nil || p.Identity != client.Identity {
					t.Errorf("server saw %v, %v", p, err)
				}
			}()
			if _, _, err := client.Client(a, want); (err == nil) != ok {
				t.Errorf("wanting %v: %v", want, err)
			}
		}
	})
}

func TestWaitingDialEndsWithTheFault(t *testing.T) {
	pair(t, func(t *testing.T, n *Network, _, _ net.Conn) {
		n.Cut("b", "a")
		time.AfterFunc(time.Second/2, n.HealAll)
		is(t, dial(n, "a", "b:1"), nil)

		n.Host("b").Crash()
		time.AfterFunc(time.Second/2, func() { n.Host("b") })
		is(t, dial(n, "a", "b:1"), syscall.ECONNREFUSED)

		n.Host("b").Listen("b:1")
		n.Host("a").Pause()
		time.AfterFunc(time.Second/2, n.Host("a").Resume)
		is(t, dial(n, "a", "b:1"), nil)
	})
}
