package server

import (
	"sync"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/wait"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/fair"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// grantCredits gives the two fair.Schedulers a lock, a clock and the links.
func (s *Server) grantCredits() {
	var mu sync.Mutex
	born := time.Now()
	ways := map[bool]*fair.Scheduler[*link.Request]{false: fair.New[*link.Request](0), true: fair.New[*link.Request](time.Duration(fair.Try("WRITES", 4000)) * time.Microsecond)}
	update := func(writes bool, event func(*fair.Scheduler[*link.Request])) {
		mu.Lock()
		defer mu.Unlock()
		event(ways[writes])
		for {
			c, ok := ways[writes].Next(time.Since(born))
			if !ok {
				return
			}
			c.Ask.Reply(wire.OK, wire.Marshal(wire.Credit{Ticket: c.Ticket, Bytes: c.Bytes, At: time.Now().UnixNano()}), buf.Buf{})
		}
	}
	handle := func(call *link.Request) {
		var q wire.CreditAsk
		if wire.Unmarshal(call.Header, &q) != nil {
			call.Reply(wire.Invalid, nil, buf.Buf{})
			return
		}
		update(q.Writes, func(way *fair.Scheduler[*link.Request]) {
			if !q.Spent {
				if old, ok := way.Ask(time.Since(born), fair.Client(q.Client), q.Ticket, q.Use, call); ok {
					old.Reply(wire.Busy, nil, buf.Buf{})
				}
				return
			}
			call.Reply(wire.OK, nil, buf.Buf{})
			way.Done(time.Since(born), q.Ticket, q.Use, q.Took)
		})
	}
	s.link.Handle(wire.KindCredit, handle)
	s.link.Handle(wire.KindSpent, handle)
	for wait.Sleep(s.ctx, timing.Round) {
		for writes := range ways {
			update(writes, func(w *fair.Scheduler[*link.Request]) {})
		}
	}
}
