package link

import (
	"context"
	"math/rand/v2"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// A detour needs its relays' addresses, and a node that has just started knows
// only the managers'. It can have the rest from any node that it is connected to,
// whichever of the two dialled.

// askedAtOnce is how many neighbours AskAround asks. Some connections may be dead.
const askedAtOnce = 3

// AskAround returns the servers and gateways in some neighbour's directory, or
// nothing if none answers before ctx ends. The neighbour may be out of date.
func (n *hub) AskAround(ctx context.Context) (addresses []cluster.Address) {
	conns := n.connsWhere(func(c *conn) bool { return isNode(c.remote.Role) })
	for _, i := range rand.Perm(len(conns))[:min(len(conns), askedAtOnce)] {
		conns[i].send(frameWho, nil, buf.Buf{})
	}
	select {
	case encoded := <-n.directories:
		if wire.Unmarshal(encoded, &addresses) == nil {
			return addresses
		}
	case <-ctx.Done():
	}
	return nil
}

// Knock tries the direct link to a node for a moment, and keeps the connection if it gets one.
func (n *hub) Knock(name string) {
	if process := cluster.ProcessOf(name); process != n.self.Name {
		p := n.trunkTo(process, Main)
		p.update(p.testDirect)
	}
}

func (c *conn) sendDirectory() {
	n := c.node
	if !isNode(c.remote.Role) {
		return
	}
	var addresses []cluster.Address
	n.mu.RLock()
	for _, a := range n.directory {
		if isNode(a.Role) && a.Role != cluster.Manager {
			addresses = append(addresses, a.Address)
		}
	}
	n.mu.RUnlock()
	if len(addresses) > 0 {
		c.send(frameDirectory, wire.Marshal(addresses), buf.Buf{})
	}
}

func (c *conn) readDirectory(f prefix) error {
	if !c.fits(f) || !isNode(c.remote.Role) {
		return errProtocol
	}
	encoded, body, err := c.frames.payload(f, nil)
	body.Release()
	select {
	case c.node.directories <- encoded:
	default: // one answer is enough
	}
	return err
}
