package simnet

import "time"

// A lost packet is sent again after firstResend, and then after twice as long each time, up to lastResend.
const (
	lossyPacket             = 8 << 10
	firstResend, lastResend = 10 * time.Millisecond, time.Second
)

// Lose has a share of the packets to and from a host arrive only when they have been sent again. Zero ends that.
// Each holds up those behind it on its connection. New connections are made as quickly as ever.
func (n *Network) Lose(host string, share float64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.losses[host] = share
}

// lose delays a pipe by the time that it takes to send some bytes again.
func (p *pipe) lose(bytes int) {
	share := max(p.net.losses[p.route.from], p.net.losses[p.route.to])
	for ; share > 0 && bytes > 0; bytes -= lossyPacket {
		for pause := firstResend; p.net.rng.Float64() < share; pause = min(2*pause, lastResend) {
			p.clearAt = time.Now().Add(max(0, time.Until(p.clearAt)) + pause)
		}
	}
}
