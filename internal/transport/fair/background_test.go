package fair

import (
	"testing"
	"time"
)

// bottleneck is one port, first in and first out, that some servers' copies cross. Clients keep some bytes under way there too.
type bottleneck struct {
	rate    float64 // bytes a second
	delay   time.Duration
	clients int64
}

// crossing is a piece in a bottleneck. A client's has no sender.
type crossing struct {
	sender *Background
	bytes  int64
	trip   Trip
}

// play returns the copies' share of the rate in the last half of a time, and the longest that a piece took then, beyond the delay.
func (p bottleneck) play(senders []*Background, now *time.Duration, span time.Duration) (used float64, queue time.Duration) {
	var pieces []crossing
	began, freeAt := *now, *now
	send := func(sender *Background, bytes int64) {
		freeAt = max(freeAt, *now) + time.Duration(float64(bytes)/p.rate*float64(time.Second))
		arrived := (freeAt + p.delay/2) * 10_001 / 10_000 // the far clock gains 100 ppm
		pieces = append(pieces, crossing{sender, bytes, Trip{*now, arrived, arrived, freeAt + p.delay}})
	}
	var copied, all, share float64
	var underWay int64
	for meteredAt := began; *now < began+span || len(pieces) > 0; *now += 20 * time.Microsecond {
		for ; len(pieces) > 0 && pieces[0].trip.Returned <= *now; pieces = pieces[1:] {
			c := pieces[0]
			all += float64(c.bytes)
			if c.sender == nil {
				underWay -= c.bytes
				continue
			}
			copied += float64(c.bytes)
			c.sender.Arrived(c.bytes, c.trip, Load{Serves: true, Share: share})
			c.sender.Leave(*now, Ports, c.bytes, c.trip.Sent)
			if *now > began+span/2 && *now < began+span {
				used, queue = used+float64(c.bytes)/(p.rate*span.Seconds()/2), max(queue, c.trip.took()-p.delay)
			}
		}
		if *now-meteredAt >= ShareSpan && copied > 0 {
			share, meteredAt, copied, all = copied/all, *now, 0, 0
		}
		for more := *now < began+span; more; {
			more = *now > began+10*p.delay && underWay < p.clients // the copies first see the port idle
			if more {
				underWay += smallPiece
				send(nil, smallPiece)
			}
			for _, b := range senders {
				bytes := b.Piece()
				entered, _ := b.Enter(*now, Ports, bytes)
				if entered {
					send(b, bytes)
					more = true
				}
			}
		}
	}
	return used, queue
}

func TestCopiesFillAPathWithoutQueueing(t *testing.T) {
	t.Parallel()
	b, now := NewBackground(), time.Duration(0)
	// One window meets each path in turn, as when a detour begins and ends.
	const µs = time.Microsecond
	for _, p := range []bottleneck{{32 << 20, 100 * µs, 0}, {1 << 30, 200 * µs, 0}, {200 << 20, 5000 * µs, 0}, {125e6, 300 * µs, 0}} {
		used, queue := p.play([]*Background{b}, &now, 20*time.Second)
		t.Logf("%+v: used %.0f%% with a queue of %v", p, 100*used, queue)
		if used < 0.7 || queue > 2*time.Millisecond {
			t.Fail()
		}
	}
}

func TestRebuildsTogetherGetAQuarterOfAFullLink(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name        string
		senders     int
		queued      int64
		restores    bool
		least, most float64
	}{
		{"one rebuild", 1, 8 << 20, true, 0.22, 0.28},
		{"a short queue", 1, 1 << 20, true, 0.22, 0.28},
		{"ten rebuilds", 10, 8 << 20, true, 0.22, 0.28},
		{"a move", 1, 8 << 20, false, 0, 0.01},
	} {
		used, _ := bottleneck{100 << 20, 200 * time.Microsecond, c.queued}.play(backgrounds(c.senders, c.restores), new(time.Duration), 5*time.Second)
		t.Logf("%s: copies have %.1f%% of the link", c.name, 100*used)
		if used < c.least || used > c.most {
			t.Fail()
		}
	}
}

func TestManyRebuildsMakeNoLongQueueInANarrowPort(t *testing.T) {
	t.Parallel()
	used, queue := bottleneck{1 << 20, 200 * time.Microsecond, 0}.play(backgrounds(8, true), new(time.Duration), 20*time.Second)
	t.Logf("used %.0f%% with a queue of %v", 100*used, queue)
	if used < 0.7 || queue > longestClaimed {
		t.Fail()
	}
}

func backgrounds(n int, restores bool) []*Background {
	var all []*Background
	for range n {
		b := NewBackground()
		if restores {
			b.Restore(true)
		}
		all = append(all, b)
	}
	return all
}

func TestAShareIsClaimedOnlyWhereItDelaysNoLightClient(t *testing.T) {
	for _, c := range []struct {
		sender, receiver Load
		claims           bool
	}{
		{Load{Share: 0.1, Need: Delayed}, Load{Share: 0.5}, true},
		{Load{Share: 0.1}, Load{Share: 0.5, Need: Delayed}, false},
		{Load{Share: 0.5, Need: Behind}, Load{Share: 0.1}, false},
		{Load{Share: 0.1}, Load{Share: 0.2, Need: Delayed}, true},
		{Load{Share: 0.01}, Load{Share: 1, Need: Delayed}, true},
	} {
		if both := c.sender.With(c.receiver); both.Share < keptShare != c.claims {
			t.Errorf("%+v: the path has %+v", c, both)
		}
	}
}
