package link

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"syscall"

	"causeway/internal/base/rawio"
	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
)

// Network makes connections.
type Network interface {
	Dial(ctx context.Context, addr string) (net.Conn, error)
}

// TCP is the real Network. Its connections come from Source, if that is set.
type TCP struct{ Source netip.Addr }

// Dial implements Network.
func (t TCP) Dial(ctx context.Context, addr string) (net.Conn, error) {
	var d net.Dialer
	if t.Source.IsValid() {
		d.LocalAddr = &net.TCPAddr{IP: t.Source.AsSlice()}
	}
	d.Control = func(_, _ string, c syscall.RawConn) error {
		if ctx.Value(shortRTOKey{}) != nil {
			shortenRTO(c)
		}
		rawio.UseReno(c)
		return deferPort(c)
	}
	return d.DialContext(ctx, "tcp", addr)
}

// Proof is what a handshake established about the other end.
type Proof = cluster.Credential

// Security authenticates both ends of a connection and protects what follows.
// A handshake must end when conn is closed. Large bodies travel on conn between the writes of the
// connection that it returns. So that one must pass each Write on at once, and read no further than it has to.
type Security interface {
	// Client fails unless the other end is want. An empty want.Name accepts any node of the role.
	Client(conn net.Conn, want cluster.Identity) (net.Conn, Proof, error)
	Server(conn net.Conn) (net.Conn, Proof, error)
}

// TLS returns the real Security: mutual TLS under the cluster's CA.
func TLS(c *pki.Credentials) Security { return mutualTLS{c} }

type mutualTLS struct{ credentials *pki.Credentials }

func (m mutualTLS) Client(conn net.Conn, want cluster.Identity) (net.Conn, Proof, error) {
	return shakeHands(tls.Client(&byRecord{Conn: conn}, forLinks(m.credentials.ClientTLS(want))))
}

func (m mutualTLS) Server(conn net.Conn) (net.Conn, Proof, error) {
	return shakeHands(tls.Server(&byRecord{Conn: conn}, forLinks(m.credentials.ServerTLS())))
}

// byRecord ends each read where a TLS record ends, since crypto/tls keeps all that it is given.
type byRecord struct {
	net.Conn
	header [5]byte // the last two bytes are the length of the rest (RFC 8446, section 5.1)
	read   int     // of the current record
}

func (r *byRecord) Read(p []byte) (n int, err error) {
	if r.read < len(r.header) {
		n, err = r.Conn.Read(p[:min(len(p), len(r.header)-r.read)])
		r.read += copy(r.header[r.read:], p[:n])
	}
	if rest := min(len(p)-n, r.size()-r.read); r.read >= len(r.header) && rest > 0 && err == nil {
		var more int
		more, err = r.Conn.Read(p[n:][:rest])
		n, r.read = n+more, r.read+more
	}
	if r.read == r.size() {
		r.read = 0
	}
	return n, err
}

func (r *byRecord) size() int { return len(r.header) + int(binary.BigEndian.Uint16(r.header[3:])) }

func forLinks(c *tls.Config) *tls.Config {
	c = c.Clone()
	c.SessionTicketsDisabled = true      // nobody resumes
	c.DynamicRecordSizingDisabled = true // small first records help only a reader that can use part of a message
	return c
}

// handshakeError is a failure of TLS itself, such as a certificate from another cluster.
type handshakeError struct{ error }

func (e *handshakeError) Unwrap() error { return e.error }

func shakeHands(c *tls.Conn) (net.Conn, Proof, error) {
	if err := c.Handshake(); err != nil {
		return nil, Proof{}, &handshakeError{err}
	}
	certificates := c.ConnectionState().PeerCertificates
	if len(certificates) == 0 {
		return nil, Proof{}, errors.New("no certificate was presented")
	}
	proof, err := pki.CredentialOf(certificates[0])
	return c, proof, err
}
