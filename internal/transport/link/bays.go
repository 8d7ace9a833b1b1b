package link

import (
	"encoding/binary"
	"fmt"
	"slices"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
)

// A machine's servers may share a process, and then share its links: one handshake, one connection and one
// judgement for each other process. See journal/design/one-process-for-each-machine.md.
//
// Such a process begins each connection with the table of its bays, and sends it again at each change. A call goes
// only to a server in the table, and names that start of it. Any other start drops the call. Its caller learns of the new start from
// the table, and begins a new turn. So each start of a server gets its calls in order, as a new process would.
//
// The handshake proves the process, and so every name that follows from its own (cluster.Bay).

// bayTable says which of one process's bays have a server. It never changes. A nil one says nothing yet.
type bayTable struct {
	process string // as in conn.nonce
	// starts has each bay's Node.start, or zero. It ends at the last server.
	starts []uint32
}

// noBays is for a process that has only its own Node.
var noBays = new(bayTable)

func (t *bayTable) start(bay cluster.Bay) uint32 {
	if t == nil || int(bay) >= len(t.starts) {
		return 0
	}
	return t.starts[bay]
}

func (t *bayTable) vacant(bay cluster.Bay) bool { return t != nil && t.start(bay) == 0 }

// bayset is a set of bays, which may include zero.
type bayset [4]uint64

func (s *bayset) set(bay cluster.Bay, in bool) {
	if s[bay/64] &^= 1 << (bay % 64); in {
		s[bay/64] |= 1 << (bay % 64)
	}
}

func (s *bayset) contains(other bayset) bool {
	return other[0]&^s[0]|other[1]&^s[1]|other[2]&^s[2]|other[3]&^s[3] == 0
}

// OpenBay returns the Node for a server of a process with Config.Bays. The bay must be vacant. Memory is as in Config.
func (n *hub) OpenBay(bay cluster.Bay, memory int64) *Node {
	if !n.hasBays || bay == 0 || n.nodeIn(bay) != nil {
		panic(fmt.Sprintf("link: bay %d cannot be opened", bay))
	}
	node := n.newNode(bay, memory)
	n.changeBays(func(nodes []*Node) []*Node {
		n.starts++
		node.start = n.starts
		return append(nodes, node)
	})
	return node
}

func (n *Node) closeBay() {
	n.shut()
	n.changeBays(func(nodes []*Node) []*Node {
		return slices.DeleteFunc(nodes, func(other *Node) bool { return other == n })
	})
	for _, p := range n.allPeers() {
		p.retire()
	}
	n.awaitHandlers()
	n.Monitor(nil)
	// Connections remember this Node for a while, and must not keep its server's memory.
	for kind := range n.handlers {
		n.handlers[kind].Store(nil)
		n.memory.replySizes[kind].Store(nil)
	}
	n.onMissedPing.Store(nil)
	n.onOverdue.Store(nil)
	n.onSuspect.Store(nil)
}

// nodeIn returns nil for a vacant bay.
func (n *hub) nodeIn(bay cluster.Bay) *Node {
	for _, node := range *n.nodes.Load() {
		if node.bay == bay {
			return node
		}
	}
	return nil
}

// changeBays replaces the list of Nodes, and tells every connection.
func (n *hub) changeBays(change func([]*Node) []*Node) {
	n.announcing.Lock()
	defer n.announcing.Unlock()
	n.nodes.Store(new(change(slices.Clone(*n.nodes.Load()))))
	table := n.encodeBays()
	for _, c := range n.connsWhere(func(*conn) bool { return true }) {
		c.send(frameBays, table, buf.Buf{})
	}
}

// announceBays is for a connection that has just been enrolled.
func (c *conn) announceBays() {
	if n := c.node; n.hasBays {
		n.announcing.Lock()
		defer n.announcing.Unlock()
		c.send(frameBays, n.encodeBays(), buf.Buf{})
	}
}

// bayEntrySize is that of a bay and its start.
const bayEntrySize = 5

func (n *hub) encodeBays() (table []byte) {
	for _, node := range (*n.nodes.Load())[1:] {
		table = binary.LittleEndian.AppendUint32(append(table, byte(node.bay)), node.start)
	}
	return table
}

func (c *conn) readBays(f prefix) error {
	if c.remote.Role != cluster.Server || f.header%bayEntrySize != 0 || f.header > 256*bayEntrySize || f.body != 0 {
		return errProtocol
	}
	encoded, body, err := c.frames.payload(f, nil)
	if body.Release(); err != nil {
		return err
	}
	table := &bayTable{process: c.nonce}
	for entry := range slices.Chunk(encoded, bayEntrySize) {
		bay := int(entry[0])
		table.starts = append(table.starts, make([]uint32, max(bay+1-len(table.starts), 0))...)
		table.starts[bay] = binary.LittleEndian.Uint32(entry[1:])
	}
	if c.peer == nil {
		c.bays.Store(table)
	} else {
		c.peer.update(func() { c.peer.takeBays(c, table) })
	}
	return nil
}

// takeBays takes a table that has come on one of the trunk's connections.
func (p *trunk) takeBays(c *conn, table *bayTable) {
	old := c.bays.Swap(table)
	if c != p.carrier {
		return
	}
	sentToEarlierStart := false
	for call := p.calls.first; call != nil; call = call.next {
		start := table.start(call.peer.bay)
		replaced := start != 0 && start != old.start(call.peer.bay)
		sentToEarlierStart = sentToEarlierStart || replaced && call.sentIn == c.turns.chosen
	}
	if sentToEarlierStart {
		p.beginTurn(c)
	}
	p.calls.unsent = p.calls.first
	c.wake()
	p.followBays()
	p.tellListeners(c)
}

// followBays publishes the table of the connection that knows best. With no connection, nothing is known of the bays.
func (p *trunk) followBays() {
	var table *bayTable
	if p.carrier != nil {
		table = p.carrier.bays.Load()
	} else if c := p.observed(); c != nil {
		table = c.bays.Load()
	}
	if table == p.bays.Load() {
		return
	}
	old := p.bays.Swap(table)
	changed := false
	for _, user := range p.users {
		user.noteOccupant()
		changed = changed || user.bay != 0 && old.vacant(user.bay) != table.vacant(user.bay)
	}
	if changed {
		p.node.signalChanged()
	}
}

func (p *Peer) noteOccupant() {
	if table := p.bays.Load(); table.start(p.bay) != 0 {
		p.startedAs = string(binary.LittleEndian.AppendUint32([]byte(table.process), table.start(p.bay)))
	}
}

// allDown reports whether the log has every node of the process down.
func (p *trunk) allDown() bool {
	return p.downBays != bayset{} && p.downBays.contains(p.node.listedBays(p.name))
}

// address is the two ends of the calls that follow it on a connection. The zero address joins the processes' own Nodes.
type address struct {
	from, to cluster.Bay
	start    uint32 // of the server in to
}

// addressTo gives a batch's next calls an address. It needs the trunk's lock.
func (c *conn) addressTo(b *batch, a address) {
	if a != c.addressed {
		c.addressed = a
		b.add(frameAddress, uint8(a.to), uint64(a.start)<<8|uint64(a.from), nil, buf.Buf{})
	}
}

func (c *conn) readAddress(f prefix) error {
	a := address{from: cluster.Bay(f.id), to: cluster.Bay(f.tag), start: uint32(f.id >> 8)}
	if !c.accepted || f.header != 0 || f.body != 0 || a.from != 0 && c.remote.Role != cluster.Server {
		return errProtocol
	}
	c.addressed = a
	if short := int(a.from) + 1 - len(c.callerNames); short > 0 {
		c.callerNames = append(c.callerNames, make([]string, short)...)
	}
	if c.callerNames[a.from] == "" {
		c.callerNames[a.from] = a.from.In(c.remote.Name)
	}
	return nil
}

// caller returns the node whose calls the reader is reading.
func (c *conn) caller() cluster.Identity {
	if c.addressed.from == 0 {
		return c.remote.Identity
	}
	return cluster.Identity{Name: c.callerNames[c.addressed.from], Role: c.remote.Role}
}
