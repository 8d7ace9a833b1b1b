package pki

import (
	"bytes"
	"crypto/subtle"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"reflect"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/testbed/known"
)

// tap remembers the last write to a connection.
type tap struct {
	net.Conn
	last []byte
}

func (c *tap) Write(p []byte) (int, error) {
	c.last = bytes.Clone(p)
	return c.Conn.Write(p)
}

// A gateway answers a workstation, is reverted with its memory, and answers something else.
func TestATLSConnectionThatIsPutBackUsesNoKeyStreamTwice(t *testing.T) {
	ca := must(NewCA())
	near, far := net.Pipe()
	defer func() { _ = near.Close() }()
	wire := &tap{Conn: near}
	gateway := tls.Server(wire, must(ca.Issue(g1)).ServerTLS())
	workstation := tls.Client(far, must(ca.Issue(cluster.Identity{Name: "w1", Role: cluster.Client})).ClientTLS(g1))
	shaken := make(chan error)
	go func() {
		shaken <- workstation.Handshake()
		_, _ = io.Copy(io.Discard, far)
	}()
	if err := errors.Join(gateway.Handshake(), <-shaken); err != nil {
		t.Fatal(err)
	}

	snapshot := new(tls.Conn)
	reflect.ValueOf(snapshot).Elem().Set(reflect.ValueOf(gateway).Elem()) // locks and all
	keyStream := func(c *tls.Conn, text string) []byte {
		const recordHeader = 5
		must(io.WriteString(c, text))
		stream := make([]byte, len(text))
		subtle.XORBytes(stream, wire.last[recordHeader:], []byte(text))
		return stream
	}
	forgotten := keyStream(gateway, "the first reel's frames")
	if bytes.Equal(forgotten, keyStream(gateway, "the third reel's frames")) {
		t.Fatal("two records of one history share a key stream")
	}
	known.Bug(t, known.Always, bytes.Equal(forgotten, keyStream(snapshot, "the other reel's frames")), "the two histories share a key stream")
}
