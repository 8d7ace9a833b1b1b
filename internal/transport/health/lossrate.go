package health

import (
	"time"

	"causeway/internal/cluster"
	"causeway/internal/transport/timing"
)

// lossSample is how many packets a rate is taken over, roughly. Older ones count half as much each time.
const lossSample = 2000

// lossRate counts what the direct link has sent and lost since a first loss, which is left out so that the rate is unbiased.
// It is only for people to read: no judgement rests on it.
type lossRate struct {
	count cluster.PacketLoss
	until time.Duration // when it is forgotten, if nothing more is lost
}

// lossReading is a connection's counters when its packets were last added to the rate.
type lossReading struct {
	taken    bool // and the link has not been cut since
	segments uint32
	lost     int32
}

// Loss returns the packets that this end has lately sent on the direct link, and lost, outside any cut.
func (l *Link) Loss() cluster.PacketLoss {
	if l.now >= l.rate.until {
		return cluster.PacketLoss{}
	}
	return l.rate.count
}

// measureLoss takes a reading of a direct connection.
func (l *Link) measureLoss(c *Conn, segments uint32, lost int32) {
	was, r := c.atLastRate, &l.rate
	c.atLastRate = lossReading{taken: true, segments: segments, lost: max(lost, was.lost)}
	if !was.taken {
		return
	}
	fresh := cluster.PacketLoss{Sent: int(segments - was.segments), Lost: int(max(lost-was.lost, 0))}
	switch {
	case l.now >= r.until:
		r.count = cluster.PacketLoss{}
	case r.count.Sent >= lossSample:
		r.count = cluster.PacketLoss{Sent: r.count.Sent / 2, Lost: r.count.Lost / 2}.Plus(fresh)
	default:
		r.count = r.count.Plus(fresh)
	}
	if fresh.Lost > 0 {
		r.until = l.now + timing.Memory
	}
}
