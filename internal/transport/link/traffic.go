package link

import (
	"time"

	"causeway/internal/cluster/wire"
	"causeway/internal/transport/timing"
)

// Traffic is the bytes that have crossed the direct connections with other nodes, each way.
type Traffic struct{ In, Out uint64 }

// Meter returns a function that gives the traffic with a node from now on, or with all if none is named. It takes
// the kernel's word, so bytes count when they arrive, and not when they join a queue or are read.
func (n *Node) Meter(name string) func() Traffic {
	before := map[*conn]Traffic{}
	for _, c := range n.directConns(name) {
		before[c] = c.sock.traffic()
	}
	return func() (sum Traffic) {
		for _, c := range n.directConns(name) {
			now, then := c.sock.traffic(), before[c]
			sum.In += now.In - min(then.In, now.In) // a socket that has just been closed reads as zero
			sum.Out += now.Out - min(then.Out, now.Out)
		}
		return sum
	}
}

func (n *Node) directConns(name string) []*conn {
	return n.connsWhere(func(c *conn) bool { return !c.relayed && (name == "" || c.remote.Name == name) })
}

// taken is a count that grows whenever another machine acknowledges anything, repeats included.
type taken struct {
	count uint64
	at    time.Duration
}

// Heard returns what has lately come from a node. It sends nothing.
func (n *Node) Heard(name string) wire.Heard {
	h, now := wire.Heard{Answer: n.Answered(name), Packet: never}, &taken{at: n.now()}
	for _, c := range n.directConns(name) {
		ago, count := c.sock.lastPacket()
		h.Packet, now.count = min(h.Packet, ago), now.count+count
	}
	if p := n.knownPeer(name, Main); p != nil {
		h.Answer = min(h.Answer, p.inflow.ago(now.at))
		before := p.inflow.taken.Swap(now)
		h.Acknowledges = before != nil && now.at-before.at < timing.MaxPatience && now.count > before.count
	}
	return h
}

// lastPacket returns how long ago one came, and the socket's share of a taken's count.
func (s *socket) lastPacket() (ago time.Duration, count uint64) {
	if simulated, ok := s.Conn.(interface {
		LastPacket() (time.Duration, uint64)
	}); ok {
		return simulated.LastPacket()
	}
	info := s.tcpInfo()
	if info.State == 0 { // it has just been closed
		return never, 0
	}
	return time.Duration(info.Last_ack_recv) * time.Millisecond, info.Bytes_acked + uint64(info.Dsack_dups)
}

func (s *socket) traffic() Traffic {
	if simulated, ok := s.Conn.(interface{ Carried() (in, out uint64) }); ok {
		in, out := simulated.Carried()
		return Traffic{in, out}
	}
	info := s.tcpInfo()
	return Traffic{info.Bytes_received, info.Bytes_acked}
}
