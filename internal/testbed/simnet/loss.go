package simnet

import "time"

// A lost packet is sent again after firstResend, and then after twice as long each time, up to lastResend.
const (
	lossyPacket             = 8 << 10
	firstResend, lastResend = 10 * time.Millisecond, time.Second
)

// Lose has a share of the packets to and from a host arrive only when they have been sent again. Zero ends that.
// Each holds up those behind it on its connection. New connections are made as quickly as ever: see LoseDials.
func (n *Network) Lose(host string, share float64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.losses[host] = share
}

// LoseDials has the packets that open connections to and from a host lost too, by a share below one. Zero ends that.
func (n *Network) LoseDials(host string, share float64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.dialLosses[host] = share
}

// loseDial returns how much later a dial is answered. It is repeated every second until a packet has crossed each way.
func (n *Network) loseDial(r route) (delay time.Duration) {
	share := max(n.dialLosses[r.from], n.dialLosses[r.to])
	for share > 0 && n.rng.Float64() >= (1-share)*(1-share) {
		delay += time.Second
	}
	return delay
}

// Damage is what a link that is not cut does to packets.
type Damage struct {
	// Loss is as in Lose.
	Loss float64
	// A write of over MaxPacket bytes, unless that is zero, never arrives. Nor does what follows it on its connection.
	MaxPacket int
}

// Impair damages both directions of the link between two hosts.
func (n *Network) Impair(a, b string, d Damage) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.damage[route{a, b}], n.damage[route{b, a}] = d, d
}

// tooLarge reports whether a write of so many bytes is lost for good.
func (p *pipe) tooLarge(bytes int) bool {
	limit := p.net.damage[p.route].MaxPacket
	return limit > 0 && bytes > limit
}

// lose delays a pipe by the time that it takes to send some bytes again.
func (p *pipe) lose(bytes int) {
	share := max(p.net.losses[p.route.from], p.net.losses[p.route.to], p.net.damage[p.route].Loss)
	for ; bytes > 0; bytes -= lossyPacket {
		p.packets++
		for pause := firstResend; share > 0 && p.net.rng.Float64() < share; pause = min(2*pause, lastResend) {
			p.packets, p.resent = p.packets+1, p.resent+1
			p.clearAt = time.Now().Add(max(0, time.Until(p.clearAt)) + pause)
		}
	}
}

// Resent counts the packets that this end has sent, and how many of those were lost ones sent again.
func (c *conn) Resent() (packets, again uint32) {
	c.host.net.mu.Lock()
	defer c.host.net.mu.Unlock()
	return c.out.packets, c.out.resent
}
