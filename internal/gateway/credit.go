package gateway

import (
	"math/rand/v2"
	"sync"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/fair"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// A large read or write waits here for its primary's credits, and is cut to fit them as it leaves.

var (
	usesCredits = fair.Try("ON", 1) == 1
	// perServer ranks a client by its use of each server, and not of the whole cluster.
	perServer = fair.Try("PERSERVER", 0) == 1
	// oneWay takes a read's delay from its credit's. It needs clocks that agree, or else a base for each gateway.
	oneWay = fair.Try("ONEWAY", 0) == 1
	epoch  = time.Unix(0, 0)
)

const (
	// Requests of up to needsNoCredit go at once.
	needsNoCredit = 16 << 10
	// mostAsks is how many credits one line waits for at a time.
	mostAsks = 8
)

// credits is one connection's waiting requests.
type credits struct {
	mu      sync.Mutex
	id      uint64
	usage   fair.Usage
	backlog int64 // waiting or under way
	lines   map[lineKey]*line
}

type lineKey struct {
	primary *link.Peer
	writes  bool
}

type line struct {
	lineKey
	of      *credits
	queue   []stretch
	bytes   int64
	piece   int64 // the last credit's size
	asks    int
	watched bool
	usage   fair.Usage
}

// stretch is the part of a job that lies in one chunk.
type stretch struct {
	job     *job
	unit    cluster.UnitID
	at, end int64
}

// primaryOf returns nil on an attach, on a fenced gateway, and for a primary that is silent.
func (d *dispatcher) primaryOf(unit cluster.UnitID) *link.Peer {
	d.mu.Lock()
	defer d.mu.Unlock()
	r, ok := d.router.(*routes)
	if !ok || r.fenced || r.units[unit] == nil {
		return nil
	}
	if peer := r.peer(r.units[unit].primary); peer != nil && peer.Silent() < timing.Cut {
		return peer
	}
	return nil
}

// submit takes a stretch that the job's left has counted once.
func (c *credits) submit(s stretch) {
	primary := s.job.e.dispatcher.primaryOf(s.unit)
	if primary == nil {
		s.job.send(s.at, s.end-s.at, func(wire.Code) {})
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lines == nil {
		c.lines, c.id = map[lineKey]*line{}, rand.Uint64()
	}
	key := lineKey{primary, s.job.writes()}
	if c.lines[key] == nil {
		c.lines[key] = &line{lineKey: key, of: c, piece: fair.LeastPiece}
	}
	l := c.lines[key]
	l.queue, l.bytes, c.backlog = append(l.queue, s), l.bytes+s.end-s.at, c.backlog+s.end-s.at
	l.ask()
	if !l.watched {
		l.watched = true
		time.AfterFunc(timing.Stall, l.review)
	}
}

// message needs the lock.
func (l *line) message() wire.CreditAsk {
	use := l.of.usage.Use(time.Since(epoch), l.of.backlog)
	if perServer {
		use = l.usage.Use(time.Since(epoch), l.bytes)
	}
	return wire.CreditAsk{Writes: l.writes, Client: l.of.id, Use: use, Ticket: rand.Uint64()}
}

// ask needs the lock.
func (l *line) ask() {
	for ; l.asks < mostAsks && int64(l.asks)*l.piece < l.bytes; l.asks++ {
		l.primary.Call(wire.KindCredit, wire.Marshal(l.message()), buf.Buf{}, l.granted)
	}
}

func (l *line) granted(code wire.Code, header []byte, _ buf.Buf) {
	var credit wire.Credit
	if code != wire.OK || wire.Unmarshal(header, &credit) != nil || credit.Bytes < cluster.BlockSize {
		credit = wire.Credit{Bytes: cluster.ChunkSize}
	}
	c, sent := l.of, time.Now()
	spend := func(length int64, took time.Duration) { // it needs the lock
		c.backlog -= length
		if q := l.message(); credit.Ticket != 0 {
			q.Spent, q.Ticket, q.Took = true, credit.Ticket, took
			l.primary.Call(wire.KindSpent, wire.Marshal(q), buf.Buf{}, nil)
		}
	}
	c.mu.Lock()
	l.asks, l.piece = l.asks-1, credit.Bytes
	if len(l.queue) == 0 {
		spend(0, 0)
		c.mu.Unlock()
		return
	}
	s := l.queue[0]
	length := s.end - s.at
	if length > credit.Bytes { // it ends on a block's edge
		length = credit.Bytes - (s.job.req.Offset+s.at)%cluster.BlockSize
		l.queue[0].at += length
		s.job.left.Add(1)
	} else {
		l.queue = l.queue[1:]
	}
	l.bytes -= length
	c.usage.Add(time.Since(epoch), length)
	l.usage.Add(time.Since(epoch), length)
	l.ask()
	c.mu.Unlock()
	go s.job.send(s.at, length, func(code wire.Code) {
		took := time.Since(sent)
		if oneWay && !l.writes { // the credit crossed the same port, and no other
			took = max(sent.Sub(time.Unix(0, credit.At)), 1)
		}
		if code != wire.OK || 2*length <= credit.Bytes {
			took = 0
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		spend(length, took)
	})
}

// review takes out the stretches whose primary has changed or fallen silent, or whose connection has ended.
func (l *line) review() {
	c := l.of
	c.mu.Lock()
	queue := append([]stretch(nil), l.queue...)
	c.mu.Unlock()
	moved := false
	for _, s := range queue {
		e := s.job.e
		moved = moved || e.ended.Load() || e.ctx.Err() != nil || e.dispatcher.primaryOf(s.unit) != l.primary
	}
	c.mu.Lock()
	queue = nil
	if moved {
		queue, l.queue, l.bytes, c.backlog = l.queue, nil, 0, c.backlog-l.bytes
	}
	l.watched = len(l.queue) > 0
	if l.watched {
		time.AfterFunc(timing.Stall, l.review)
	}
	c.mu.Unlock()
	for _, s := range queue {
		if e := s.job.e; e.ended.Load() || e.ctx.Err() != nil {
			s.job.fail(wire.Superseded)
			s.job.release()
		} else {
			c.submit(s)
		}
	}
}
