package link

import "time"

// Reconnect ends every connection, so that those which follow show a renewed certificate. No call is lost.
func (n *Node) Reconnect() { n.hangUp(func(*conn) bool { return true }) }

// closeAtExpiry ends the connection when the other end's certificate expires, unless stop is called first.
func (c *conn) closeAtExpiry() (stop func() bool) {
	if c.expires.IsZero() {
		return func() bool { return false }
	}
	return time.AfterFunc(time.Until(c.expires), c.close).Stop
}

// Expires returns the Unix time at which this node's own certificate does, or zero if it has none.
func (n *Node) Expires() int64 {
	if m, ok := n.security.(mutualTLS); ok {
		return m.credentials.Certificate().NotAfter.Unix()
	}
	return 0
}
