package link

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"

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
		if ctx.Value(hastyKey{}) != nil {
			hasten(c)
		}
		// Left to bind, the port must be unique to the address; connect can reuse one, and finds it faster.
		var set error
		err := c.Control(func(fd uintptr) {
			set = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
		})
		return errors.Join(err, set)
	}
	return d.DialContext(ctx, "tcp", addr)
}

// Proof is what a handshake established about the other end.
type Proof = cluster.Credential

// Security authenticates both ends of a connection and protects what follows.
// A handshake must end when conn is closed. The connection that it returns may
// touch conn only inside its own Read and Write, since a relayed connection
// drops it after one exchange and shakes hands again on the same conn.
type Security interface {
	// Client fails unless the other end is want. An empty want.Name accepts any node of the role.
	Client(conn net.Conn, want cluster.Identity) (net.Conn, Proof, error)
	Server(conn net.Conn) (net.Conn, Proof, error)
}

// TLS returns the real Security: mutual TLS under the cluster's CA.
func TLS(c *pki.Credentials) Security { return mutualTLS{c} }

type mutualTLS struct{ credentials *pki.Credentials }

func (m mutualTLS) Client(conn net.Conn, want cluster.Identity) (net.Conn, Proof, error) {
	return shakeHands(tls.Client(conn, forLinks(m.credentials.ClientTLS(want))))
}

func (m mutualTLS) Server(conn net.Conn) (net.Conn, Proof, error) {
	return shakeHands(tls.Server(conn, forLinks(m.credentials.ServerTLS())))
}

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
