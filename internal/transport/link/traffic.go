package link

import (
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/timing"
)

// Traffic is what has crossed the direct connections to other nodes.
type Traffic struct {
	In, Out uint64 // bytes
	// Peers counts the nodes that had a few packets of it, and Lossy those of them that lost at least one in lossyShare.
	Peers, Lossy int
}

const leastPackets, leastLosses, lossyShare = 8, 2, 20

// Busier returns the bytes of the direction that has more.
func (t Traffic) Busier() int64 { return int64(max(t.In, t.Out)) }

// counters is a reading of the kernel's counts. Losses are packets that were lost on the way out, or came in ahead of a gap.
type counters struct{ in, out, packets, losses int64 }

// Meter returns a function that gives the traffic with a node from now on, or with all if none is named. It takes
// the kernel's word, so bytes count when they arrive, and not when they join a queue or are read.
func (n *hub) Meter(name string) func() Traffic {
	before := map[*conn]counters{}
	for _, c := range n.directConns(name) {
		before[c] = c.sock.traffic()
	}
	return func() (t Traffic) {
		byPeer := map[string]counters{}
		for _, c := range n.directConns(name) {
			now, then, sum := c.sock.traffic(), before[c], byPeer[c.remote.Name]
			if now.in >= then.in && now.out >= then.out { // a socket that has just been closed reads as zero
				t.In, t.Out = t.In+uint64(now.in-then.in), t.Out+uint64(now.out-then.out)
				byPeer[c.remote.Name] = counters{packets: sum.packets + now.packets - then.packets, losses: sum.losses + now.losses - then.losses}
			}
		}
		for _, sum := range byPeer {
			if sum.packets >= leastPackets {
				t.Peers++
			}
			if sum.packets >= leastPackets && sum.losses >= max(leastLosses, sum.packets/lossyShare) {
				t.Lossy++
			}
		}
		return t
	}
}

func (n *hub) directConns(name string) []*conn {
	name = cluster.ProcessOf(name)
	return n.connsWhere(func(c *conn) bool { return !c.relayed && (name == "" || c.remote.Name == name) })
}

// taken is a count that grows whenever another machine acknowledges anything, repeats included.
type taken struct {
	count uint64
	at    time.Duration
}

// Heard returns what has lately come from a node. It sends nothing.
func (n *hub) Heard(name string) wire.Heard {
	h, now := wire.Heard{Answer: n.Answered(name), Packet: never}, &taken{at: n.now()}
	for _, c := range n.directConns(name) {
		ago, count := c.sock.lastPacket()
		h.Packet, now.count = min(h.Packet, ago), now.count+count
	}
	process, bay := cluster.SplitName(name)
	if p := n.knownTrunk(process, Main); p != nil && (bay == 0 || !p.bays.Load().vacant(bay)) {
		h.Answer = min(h.Answer, p.inflow.ago(now.at))
		h.Prompt = int64(max(now.at-timing.MaxPatience, 0)) < p.provenPingAt.Load()
		before := p.inflow.taken.Swap(now)
		h.Acknowledges = before != nil && now.at-before.at < timing.MaxPatience && now.count > before.count
	}
	return h
}

// DeafFor reports whether no packet has come from any node for that long.
func (n *hub) DeafFor(d time.Duration) bool {
	return !slices.ContainsFunc(n.directConns(""), func(c *conn) bool {
		ago, _ := c.sock.lastPacket()
		return ago < d
	})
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

func (s *socket) traffic() counters {
	if simulated, ok := s.Conn.(interface{ Carried() (in, out uint64) }); ok {
		in, out := simulated.Carried()
		return counters{in: int64(in), out: int64(out)}
	}
	info := s.tcpInfo()
	return counters{int64(info.Bytes_received), int64(info.Bytes_acked), int64(info.Data_segs_in) + int64(info.Data_segs_out), int64(lostBy(&info)) + int64(info.Rcv_ooopack)}
}
