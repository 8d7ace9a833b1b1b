package link

import (
	"crypto/tls"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
)

// Reconnect ends every connection, so that those which follow show a renewed certificate. No call is lost.
func (n *hub) Reconnect() {
	n.renewals.Add(1)
	n.hangUp(func(*conn) bool { return true })
}

// closeAtExpiry ends the connection when the other end's certificate expires, unless stop is called first.
func (c *conn) closeAtExpiry() (stop func() bool) {
	if c.expires.IsZero() {
		return func() bool { return false }
	}
	return time.AfterFunc(time.Until(c.expires), c.close).Stop
}

// Expires returns the Unix time at which this node's own certificate does, or zero if it has none.
func (n *hub) Expires() int64 {
	if m, ok := n.security.(mutualTLS); ok {
		return m.credentials.Certificate().NotAfter.Unix()
	}
	return 0
}

// noteExpiry remembers when the other end's certificate expires. A pairing outlasts this connection, but must not outlast that.
func (c *conn) noteExpiry() {
	if secured, isTLS := c.secured.(*tls.Conn); isTLS && isNode(c.remote.Role) {
		c.node.expiries.Store(c.remote.Serial, secured.ConnectionState().PeerCertificates[0].NotAfter)
	}
}

// expiryOf returns what noteExpiry remembered, or zero.
func (n *hub) expiryOf(p Proof) time.Time {
	noted, _ := n.expiries.Load(p.Serial)
	at, _ := noted.(time.Time)
	return at
}

func (n *hub) hasExpired(p Proof) bool {
	at := n.expiryOf(p)
	return !at.IsZero() && !time.Now().Before(at)
}

// ReconnectToManagers is Reconnect for a node, whose other connections carry data. The leader must know which certificate it uses.
func (n *hub) ReconnectToManagers() {
	n.renewals.Add(1)
	n.hangUp(func(c *conn) bool { return c.remote.Role == cluster.Manager })
}

// owesRenewal reports whether a peer is a manager that has yet to see this node's renewed certificate.
// A sealed stream would not show it, so their pairing is not used until they have shaken hands again.
func (n *hub) owesRenewal(peer Proof) bool {
	if peer.Role != cluster.Manager {
		return false
	}
	noted, _ := n.pairedAt.Load(peer.Name)
	shown, _ := noted.(uint64)
	return shown != n.renewals.Load()
}

// LastShown returns the certificate with which a node last shook hands here, or this node's own. It is zero if there is none.
func (n *hub) LastShown(name string) (shown Proof) {
	name = cluster.ProcessOf(name)
	if m, ok := n.security.(mutualTLS); ok && name == n.self.Name {
		shown, _ = pki.CredentialOf(m.credentials.Certificate()) // it was checked when it was loaded
	} else if p := n.keyring.With(name); p != nil {
		shown = p.Credential()
	}
	return shown
}
