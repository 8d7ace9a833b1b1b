package server

import (
	"sync"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/fifo"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/storage/store"
	"causeway/internal/transport/link"
)

// Thousands of copies may want one deputy's logs at once. If all asked together, each would wait so long behind the others that it
// timed out, and asked again behind them. So they take turns, and a call is given up only when the deputy has stopped answering.

const (
	// pagesTogether bounds the calls to one deputy, and unstoredPages the bytes of its pages that wait for this server's disk.
	pagesTogether, unstoredPages = 16, 16 << 20
	// takeLogWait is how long a deputy may give no page before its calls are given up.
	takeLogWait = 5 * time.Second
)

// pageCall is a replica.TakeLog on its way. The lock of its line guards it.
type pageCall struct {
	u      *unit
	line   *pageLine
	deputy *link.Peer
	q      replica.TakeLog
	// left is set once it no longer waits for a turn.
	left bool
}

// pageLine has this server's calls for one deputy's logs.
type pageLine struct {
	mu sync.Mutex // taken after a unit's
	// awaited has the calls of the units that clients wait for. A call may be in both queues.
	awaited, others fifo.Queue[*pageCall]
	flying          map[*pageCall]link.CallID
	unstored        int
	// silence runs while calls are flying, since the last answer.
	silence *time.Timer
}

// takeLog carries out a replica.TakeLog. The unit is locked.
func (u *unit) takeLog(q replica.TakeLog) {
	if earlier := u.pageCall; earlier != nil { // the replica would ignore its answer
		earlier.line.mu.Lock()
		earlier.left = true
		earlier.line.mu.Unlock()
	}
	deputy := u.s.partner(q.To)
	u.pageCall = &pageCall{u: u, line: &deputy.pages, deputy: deputy.main, q: q}
	if u.replica.Awaited() {
		u.pageCall.enter(&deputy.pages.awaited)
	} else {
		u.inLine = true
		u.pageCall.enter(&deputy.pages.others)
	}
}

// hurryPage moves the unit's call, if one waits, ahead of those that no client waits for. The unit is locked.
func (u *unit) hurryPage() {
	if c := u.pageCall; c != nil {
		c.enter(&c.line.awaited)
	}
}

func (c *pageCall) enter(queue *fifo.Queue[*pageCall]) {
	c.line.mu.Lock()
	defer c.line.mu.Unlock()
	queue.Push(c)
	c.line.advance()
}

// next takes the call whose turn it is out of the line, or returns nil.
func (l *pageLine) next() *pageCall {
	for _, queue := range []*fifo.Queue[*pageCall]{&l.awaited, &l.others} {
		for queue.Len() > 0 {
			if c := queue.Pop(); !c.left {
				c.left = true
				return c
			}
		}
	}
	return nil
}

// advance makes the calls that have room. l.mu is held.
func (l *pageLine) advance() {
	for len(l.flying) < pagesTogether && l.unstored < unstoredPages {
		c := l.next()
		if c == nil {
			return
		}
		s, deputy := c.u.s, c.deputy
		if l.flying == nil {
			l.flying, l.silence = map[*pageCall]link.CallID{}, time.AfterFunc(takeLogWait, func() { s.spawn(func() { l.giveUp(deputy) }) })
		} else if len(l.flying) == 0 {
			l.silence.Reset(takeLogWait)
		}
		l.flying[c] = deputy.Call(wire.KindTakeLog, wire.Marshal(&c.q.Msg), buf.Buf{}, c.answered)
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
	l.change(func() {
		if delete(l.flying, c); len(l.flying) > 0 {
			l.silence.Reset(takeLogWait)
		} else {
			l.silence.Stop()
		}
		l.unstored += size
	})
	stored := func(error) { l.change(func() { l.unstored -= size }) }
	if size > 0 && s.store.Submit(store.Op{Kind: store.Barrier, Unit: c.u.id, Done: stored}) != nil {
		stored(nil)
	}
}

func (l *pageLine) change(f func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f()
	l.advance()
}

func (c *pageCall) end(code wire.Code, page wire.LogPage, changes []byte) {
	c.u.do(func(r *replica.Replica) {
		if c.u.pageCall == c {
			c.u.pageCall = nil
		}
		r.LogTaken(time.Now(), c.q, code, page, changes)
	})
}

// giveUp ends the calls that wait too, so that every copy learns of the deputy's silence.
func (l *pageLine) giveUp(deputy *link.Peer) {
	var late []*pageCall
	l.change(func() {
		for c, id := range l.flying {
			if deputy.Cancel(id) {
				late = append(late, c)
				delete(l.flying, c)
			}
		}
		for c := l.next(); c != nil; c = l.next() {
			late = append(late, c)
		}
	})
	for _, c := range late {
		c.end(wire.TimedOut, wire.LogPage{}, nil)
	}
}
