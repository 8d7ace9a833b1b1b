package initiators

import (
	"bytes"
	"net"
	"sync"
	"testing"
	"time"

	"causeway/internal/frontend/iscsi/pdu"
	"causeway/internal/testbed/sim"
)

// In these stories an initiator gives up a session that has never owned the volume, with its first write under way.

// tapped is an initiator's connection. Its tap sees what is sent, and may keep it from the network.
type tapped struct {
	net.Conn
	mu  sync.Mutex
	tap func(sent []byte) (kept bool)
}

func (c *tapped) setTap(tap func([]byte) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.tap = tap
}

func (c *tapped) Write(p []byte) (int, error) {
	c.mu.Lock()
	kept := c.tap != nil && c.tap(p)
	c.mu.Unlock()
	if kept {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestAFirstWriteThatTheNetworkHeldNeverLandsAfterTheNextLogin(t *testing.T) {
	atEitherPortal(t, func(s *sim.Story, portal string) {
		conn := &tapped{Conn: dial(s, "w1", portal)}
		lost := logInOn(s, conn, nameOf("w1"), false)
		var held bytes.Buffer
		conn.setTap(func(sent []byte) bool {
			held.Write(sent)
			return true
		})
		lost.Write(0, sim.BlockOf('!')).Start()
		time.Sleep(time.Second)
		s.Must(logIn(s, "w1", portal).Logout())
		time.Sleep(time.Second)

		conn.setTap(nil)
		_, _ = held.WriteTo(conn) // it may have been hung up on
		time.Sleep(5 * time.Second)
		colleague := logIn(s, "w2", "g2")
		expect(s, colleague, 0)
		turn(s, colleague, '1')
	})
}

func TestAFirstWriteThatWasProvenBeforeACutNeverLandsAfterTheNextLogin(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		conn := &tapped{Conn: dial(s, "w1", "g1")}
		lost := logInOn(s, conn, nameOf("w1"), false)
		logIn(s, "w2", "g2") // so the write is contested, and its session is pinged
		pinged := make(chan struct{})
		cut := sync.OnceFunc(func() {
			s.Isolate(true, "g1")
			close(pinged)
		})
		conn.setTap(func(sent []byte) bool {
			if (*pdu.Header)(sent).Opcode() == pdu.NopOut {
				cut()
			}
			return false
		})
		lost.Write(0, sim.BlockOf('!')).Start()
		<-pinged
		time.Sleep(3 * time.Second)

		next := logIn(s, "w1", "g2")
		s.Isolate(false, "g1")
		time.Sleep(20 * time.Second)
		expect(s, next, 0)
		turn(s, next, '1')
	})
}
