package link

import (
	"io"
	"net"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

const (
	// maxRelayed bounds the connections that pass through one node. Each takes six descriptors.
	maxRelayed = 4096
	// connectTimeout ends a dial just before TCP would send its SYN again: by then a newer dial has.
	connectTimeout = 900 * time.Millisecond
	// reluctance is the head start that a relay with a bad link to the target gives to the others.
	reluctance = 25 * time.Millisecond
)

// isNode reports whether the role may use, be and be reached through a relay.
func isNode(r cluster.Role) bool {
	return r == cluster.Manager || r == cluster.Server || r == cluster.Gateway
}

// relayPeer returns our own link to target, or nil if we would not relay there for this asker.
func (n *Node) relayPeer(asker Proof, target string) *Peer {
	to, known := n.lookUp(target)
	if !known || !isNode(to.Role) || !isNode(asker.Role) || !isNode(n.self.Role) || target == n.self.Name {
		return nil
	}
	return n.Peer(target, Main)
}

// relay joins c's socket to a new connection to target and copies raw bytes
// until either ends. The two ends then shake hands with each other through it,
// so a relay can neither read nor forge a call. It dials only addresses from
// its own directory, and only directly, so there are no loops.
//
// No byte is lost in the change from TLS to raw bytes, because the asker sends
// nothing between its hello and our welcome, and the target never speaks first.
func (n *Node) relay(c *conn, target string, endHandshake func() bool) {
	defer c.close()
	defer n.counts.relaying.Add(-1)
	onward, code := n.dialOnward(c.remote, target, n.counts.relaying.Add(1))
	if onward != nil {
		defer abort(onward)
	}
	if c.greet(frameWelcome, uint8(code), "", 0) != nil || code != wire.OK || !endHandshake() {
		return
	}
	c.relayed = true
	if !n.enrol(c) {
		return
	}
	defer n.discharge(c)
	pump := func(to, from net.Conn) {
		copied, _ := io.Copy(to, from) // however it ends, the ends find out from the abort
		n.counts.relayed.Add(uint64(copied))
		c.close()
	}
	n.spawn(func() { pump(onward, c.sock.Conn) })
	n.spawn(func() { pump(c.sock.Conn, onward) })
	<-c.ctx.Done()
}

func (n *Node) dialOnward(asker Proof, target string, relaying int64) (net.Conn, wire.Code) {
	p := n.relayPeer(asker, target)
	switch {
	case p == nil:
		return nil, wire.Denied
	case relaying > maxRelayed:
		return nil, wire.Busy
	case p.poorRelay():
		n.haste.begin()
		wait.Sleep(n.ctx, reluctance)
	}
	to, _ := n.lookUp(target)
	onward, err := n.connect(n.ctx, to.Addr)
	if err != nil {
		return nil, wire.NoRoute
	}
	return onward, wire.OK
}
