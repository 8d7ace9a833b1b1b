package simnet

import "time"

// piece is the most that one connection has in a throttled link's queue, so connections take turns.
const piece = 16 << 10

// port is one direction of a throttled host's link.
type port struct {
	rate    int64
	shared  bool // see Choke
	freeAt  time.Time
	carried int64
}

// Throttle caps the bytes a second that a host sends, and that it receives. Zero lifts the cap.
func (n *Network) Throttle(host string, rate int64) { n.setPorts(host, port{rate: rate}) }

// Choke is Throttle with one long queue each way, as at a switch. All that the host sends or receives waits there in order.
func (n *Network) Choke(host string, rate int64) { n.setPorts(host, port{rate: rate, shared: true}) }

func (n *Network) setPorts(host string, p port) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, r := range []route{{from: host}, {to: host}} {
		if n.ports[r] = new(p); p.rate == 0 {
			delete(n.ports, r)
		}
	}
}

// Delay adds to the time that bytes take to and from a host. Zero ends that.
func (n *Network) Delay(host string, d time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.delays[host] = d
}

// LimitPackets caps the writes a second that a host sends and receives together, as a tunnel with one thread does.
// All wait in one queue, whatever their size. Zero lifts the cap.
func (n *Network) LimitPackets(host string, rate int64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.tunnels[host] = (&port{rate: rate}); rate == 0 {
		delete(n.tunnels, host)
	}
}

// Packets counts the writes that a host has sent and been sent since LimitPackets.
func (n *Network) Packets(host string) int64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.tunnels[host].carried
}

// tunnel queues a packet at each end that has a limit, and returns how long it takes there.
func (n *Network) tunnel(r route) (delay time.Duration) {
	for _, host := range []string{r.from, r.to} {
		if p := n.tunnels[host]; p != nil {
			delay += time.Until(p.carry(1))
		}
	}
	return delay
}

// narrowest returns the port that sets a route's pace, or nil.
func (n *Network) narrowest(r route) *port {
	out, in := n.ports[route{from: r.from}], n.ports[route{to: r.to}]
	if out == nil || in != nil && in.rate <= out.rate {
		return in
	}
	return out
}

// queue returns how long a route's next packet has to wait behind those of other connections.
func (n *Network) queue(r route) time.Duration {
	if p := n.narrowest(r); p != nil {
		return max(0, time.Until(p.freeAt))
	}
	return 0
}

// carry queues some bytes, and returns when the last of them has passed.
func (p *port) carry(bytes int) time.Time {
	wait := max(0, time.Until(p.freeAt))
	p.carried += int64(bytes)
	p.freeAt = time.Now().Add(wait + time.Duration(int64(bytes)*int64(time.Second)/p.rate))
	return p.freeAt
}
