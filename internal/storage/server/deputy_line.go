package server

import (
	"maps"
	"slices"
	"sync"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/fifo"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/storage/store"
	"causeway/internal/transport/link"
)

// Thousands of copies may want one deputy's logs at once. They take turns, so that those with waiting clients come first.
// A call has no time-out, since a page may take any time on a narrow link, and its link sends it again by itself.

const (
	// pagesTogether bounds the calls of one line, and unstoredPages the bytes of all deputies' pages that wait for this server's disk.
	pagesTogether, unstoredPages = 16, 16 << 20
	// These are the bounds for calls that no client waits for. An awaited page queues behind those, in the port and at the disk.
	idlePagesTogether, idleUnstoredPages = 6, 8 << 20
	// Returning copies begin with one call, and get fewer while a large page takes longer than promptPage.
	// A longer queue in their port would delay clients, and have the server taken for a slow one.
	promptPage = 30 * time.Millisecond
)

// pageCalls has what all of a server's lines share.
type pageCalls struct {
	mu       sync.Mutex // guards every line, and is taken after a unit's
	unstored int
	// stopped has the lines that may be waiting for the disk.
	stopped []*pageLine
}

// pageCall is a replica.TakeLog on its way. pageCalls.mu guards it.
type pageCall struct {
	u      *unit
	line   *pageLine
	deputy *link.Peer
	q      replica.TakeLog
	// goesOn is set if its unit has had a page in this epoch. left is set once it no longer waits for a turn.
	goesOn, left bool
	sentAt       time.Time
}

// unitPages is a unit's part in the line.
type unitPages struct {
	// call is nil unless one is on its way. answeredIn is the epoch of the last that got a page.
	call       *pageCall
	answeredIn cluster.Epoch
}

// pageQueue lets the units that have begun finish first. Otherwise none would serve until all had their logs.
type pageQueue struct {
	goingOn, beginning fifo.Queue[*pageCall]
}

// pageLine has this server's calls for one deputy's logs.
type pageLine struct {
	// awaited has the calls of the units that clients wait for, which may be in another queue too.
	// idle has the other reliefs, and returning the copies whose units serve meanwhile.
	awaited, idle, returning pageQueue
	flying                   map[*pageCall]link.CallID
	// isStopped is set while pageCalls.stopped lists the line.
	isStopped bool
	// moreReturning is how many calls beyond the first the returning copies may have.
	moreReturning int
	// givesWay is set while their pages wait for a check of this server's link.
	givesWay bool
}

// takeLog carries out a replica.TakeLog. The unit is locked.
func (u *unit) takeLog(q replica.TakeLog) {
	if u.pages.call != nil {
		u.cancelPage()
	}
	deputy := u.s.partner(q.To)
	line := &deputy.pages
	if q.Msg.Shut {
		line = &deputy.shuts
	}
	u.pages.call = &pageCall{u: u, line: line, deputy: deputy.main, q: q, goesOn: u.pages.answeredIn == q.Msg.Epoch}
	if !q.Returning {
		u.s.pagesToLead.Add(1)
	}
	queue := &line.idle
	if q.Returning {
		queue = &line.returning
	}
	if u.replica.Awaited() {
		queue = &line.awaited
	} else {
		u.inLine = true
	}
	u.pages.call.enter(queue)
}

// cancelPage ends the unit's call, whose answer the replica would ignore. The unit is locked.
func (u *unit) cancelPage() {
	c := u.endPageCall()
	u.s.pageCalls.change(c.line, func() {
		c.left = true
		if id, isFlying := c.line.flying[c]; isFlying && c.deputy.Cancel(id) {
			delete(c.line.flying, c)
		}
	})
}

func (u *unit) endPageCall() *pageCall {
	c := u.pages.call
	u.pages.call = nil
	if !c.q.Returning {
		u.s.pagesToLead.Add(-1)
	}
	return c
}

// hurryPage moves the unit's call, if one waits, ahead of those that no client waits for. The unit is locked.
func (u *unit) hurryPage() {
	if c := u.pages.call; c != nil {
		c.enter(&c.line.awaited)
	}
}

func (c *pageCall) enter(queue *pageQueue) {
	c.u.s.pageCalls.change(c.line, func() {
		if c.goesOn {
			queue.goingOn.Push(c)
		} else {
			queue.beginning.Push(c)
		}
	})
}

// next takes the first call that still waits out of the queue, or returns nil.
func (q *pageQueue) next() *pageCall {
	for _, calls := range []*fifo.Queue[*pageCall]{&q.goingOn, &q.beginning} {
		for calls.Len() > 0 {
			if c := calls.Pop(); !c.left {
				c.left = true
				return c
			}
		}
	}
	return nil
}

// next returns the line's next call that has room, or nil.
func (l *pageLine) next(unstored int) (c *pageCall) {
	if len(l.flying) < pagesTogether && unstored < unstoredPages {
		c = l.awaited.next()
	}
	if c != nil || unstored >= idleUnstoredPages {
		return c
	}
	if len(l.flying) < idlePagesTogether {
		c = l.idle.next()
	}
	if c == nil && len(l.flying) <= l.moreReturning && !l.givesWay {
		c = l.returning.next()
	}
	return c
}

// advance makes a line's calls that have room. p.mu is held.
func (p *pageCalls) advance(l *pageLine) {
	if p.unstored >= idleUnstoredPages && !l.isStopped {
		l.isStopped, p.stopped = true, append(p.stopped, l)
	}
	for c := l.next(p.unstored); c != nil; c = l.next(p.unstored) {
		if l.flying == nil {
			l.flying = map[*pageCall]link.CallID{}
		}
		c.sentAt = time.Now()
		l.flying[c] = c.deputy.Call(wire.KindTakeLog, wire.Marshal(&c.q.Msg), buf.Buf{}, c.answered)
	}
}

func (c *pageCall) answered(code wire.Code, header []byte, changes buf.Buf) {
	s, l, size := c.u.s, c.line, len(changes.B)
	var page wire.LogPage
	if code == wire.OK && wire.Unmarshal(header, &page) != nil {
		code = wire.Invalid
	}
	s.counts.copiedBytes.Add(uint64(size))
	c.end(code, page, changes.B)
	s.pageCalls.change(l, func() {
		delete(l.flying, c)
		s.pageCalls.unstored += size
		l.paceReturns(size, time.Since(c.sentAt))
	})
	stored := func(error) { s.pageCalls.stored(size) }
	if size > 0 && s.store.Submit(store.Op{Kind: store.Barrier, Unit: c.u.id, Done: stored}) != nil {
		stored(nil)
	}
}

// paceReturns takes the size of a page, and the time that it took. pageCalls.mu is held.
func (l *pageLine) paceReturns(size int, took time.Duration) {
	if size < replica.LogPage/2 || took <= promptPage {
		l.moreReturning = min(l.moreReturning+1, idlePagesTogether-1)
	} else {
		l.moreReturning = max(l.moreReturning-1, 0)
	}
}

// holdReturns asks for no returning copy's page until the result is called. A refill gives way to any queue in the same way.
func (s *Server) holdReturns() (release func()) {
	s.mu.RLock()
	partners := slices.Collect(maps.Values(s.partners))
	s.mu.RUnlock()
	set := func(givesWay bool) {
		for _, p := range partners {
			s.pageCalls.change(&p.pages, func() { p.pages.givesWay = givesWay })
		}
	}
	set(true)
	return func() { set(false) }
}

func (p *pageCalls) change(l *pageLine, f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f()
	p.advance(l)
}

// stored takes the end of a page's wait for the disk.
func (p *pageCalls) stored(size int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.unstored -= size; p.unstored >= unstoredPages {
		return
	}
	lines := p.stopped
	p.stopped = nil
	for _, l := range lines {
		l.isStopped = false
		p.advance(l)
	}
}

func (c *pageCall) end(code wire.Code, page wire.LogPage, changes []byte) {
	c.u.do(func(r *replica.Replica) {
		if c.u.pages.call == c {
			c.u.endPageCall()
		}
		if code == wire.OK {
			c.u.pages.answeredIn = c.q.Msg.Epoch
			c.doubtLink(r.Record(), len(changes))
		}
		r.LogTaken(time.Now(), c.q, code, page, changes)
	})
}

// doubtLink has the server check its port if a returning copy's page has crawled. A server that has kept running may have been
// dropped for that port, and one with no current copy has no other cause to look.
func (c *pageCall) doubtLink(rec *replica.Record, size int) {
	s := c.u.s
	keptRunning := rec.HasDeputy() && s.joined < rec.Deputy.Named
	allowed := wire.Allowance(wire.Work{Steps: 4, Bytes: wire.SlowTimes * int64(size)}, s.settings().StallAfter)
	if c.q.Returning && keptRunning && time.Since(c.sentAt) > allowed {
		s.speed.pageCrawled.Store(true)
		s.speed.doubt(&s.speed.ofLink)
	}
}
