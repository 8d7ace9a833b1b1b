package server

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/median"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// This file has the reads that the managers confirm, because another copy is slow. replica/hedge.go has the rule.

// handleHedge serves a read whose primary is slow.
func (s *Server) handleHedge(call *link.Request) {
	q := spareRequests.Get().(*request)
	if len(call.Header) != wire.HedgeSize || q.IO.Parse(call.Header[:wire.IOSize]) != wire.OK {
		call.Reply(wire.Invalid, nil, buf.Buf{})
		return
	}
	u := s.unit(q.IO.Unit)
	if u == nil {
		call.Reply(wire.Busy, nil, buf.Buf{})
		return
	}
	s.noteRequest(call, &q.IO)
	q.call, q.Call, q.Gateway, q.hedge = call, q, call.From.Name, true
	u.take(q)
}

// readHedged holds no range, so it repairs nothing. The replica throws its data away if a change has come meanwhile.
func (u *unit) readHedged(q *request) {
	s := u.s
	from, to := q.Range()
	blocks := buf.Get(int(to - from))
	s.procs.GiveWay(len(blocks.B))
	runs, err := s.store.Locate(nil, u.id, q.IO.Snapshot, from, len(blocks.B))
	switch {
	case err != nil:
	case len(runs) > 1:
		err = s.readStandingIn(s.readingRuns(runs), u.id, runs[0].Offset, blocks.B)
	case !s.store.TryRead(u.id, runs[0].Offset, blocks.B):
		err = s.readStandingIn(s.store.Read, u.id, runs[0].Offset, blocks.B)
	}
	u.do(func(r *replica.Replica) {
		if err == nil {
			u.haveBlocks(q, blocks)
			return
		}
		blocks.Release()
		r.ReadDone(&q.Request, wire.Busy)
	})
}

// maxStandIns bounds the reads that a disk makes for all primaries. With its own probes, they stay within maxHedges.
const maxStandIns = maxHedges - 2

// readStandingIn waits its turn briefly, so that an overloaded disk does not overload its partners too.
func (s *Server) readStandingIn(read storeRead, id cluster.UnitID, offset int64, p []byte) error {
	ctx, cancel := context.WithTimeout(s.ctx, timing.QuorumRead)
	defer cancel()
	if err := s.standIns.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.standIns.Release(1)
	return s.readDisk(read, id, offset, p)
}

// questions has the units that wait to ask the managers whether their records stand.
type questions struct {
	mu    sync.Mutex
	units map[*unit]bool
	// asking is set while askManagers runs.
	asking bool
	// confirming is how long the partners take to confirm reads.
	confirming median.Running
}

func (u *unit) wantManagers() {
	qs := &u.s.questions
	qs.mu.Lock()
	defer qs.mu.Unlock()
	if qs.units == nil {
		qs.units = map[*unit]bool{}
	}
	qs.units[u] = true
	if !qs.asking {
		qs.asking = true
		u.s.spawn(u.s.askManagers)
	}
}

func (qs *questions) take() []*unit {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	units := slices.Collect(maps.Keys(qs.units))
	clear(qs.units)
	qs.asking = len(units) > 0
	return units
}

// askManagers has one call in flight for all units, while the next gathers.
func (s *Server) askManagers() {
	for units := s.questions.take(); len(units) > 0; units = s.questions.take() {
		began := time.Now()
		asked, records := make([]replica.Question, len(units)), make([]wire.UnitAt, len(units))
		for i, u := range units {
			asked[i] = look(u, (*replica.Replica).Question)
			records[i] = asked[i].UnitAt
		}
		s.counts.quorumReads.Add(1)
		for i, stands := range s.member.Stand(records) {
			confirmed := get(units[i], func(r *replica.Replica) int { return r.Stood(asked[i], stands) })
			s.counts.managerConfirmed.Add(uint64(confirmed))
		}
		if !wait.Sleep(s.ctx, s.member.QuorumGap()-time.Since(began)) {
			return
		}
	}
}

// confirmPatience is how long a partner has to confirm reads. Where all are slow, none is late.
func (qs *questions) confirmPatience() time.Duration {
	return max(timing.LateConfirm, timing.LateTimes*qs.usualConfirm())
}

func (qs *questions) usualConfirm() time.Duration {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	return qs.confirming.Value()
}

func (qs *questions) noteConfirm(took time.Duration) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	qs.confirming.Add(took)
}

// lateness times the batch of confirmations that is in flight to a partner. The partner's lock guards it.
type lateness struct {
	batch  []confirmation
	sentAt time.Time
	timer  *time.Timer
	// late is set from the timer's end until the batch's.
	late bool
}

func (p *partner) timeConfirms(batch []confirmation) {
	l, patience := &p.lateness, batch[0].stream.u.s.questions.confirmPatience()
	if e := p.main.Evidence(); e.InCrowd(patience) {
		patience = min(e.Crowd, timing.QuorumRead)
	}
	l.batch, l.sentAt = batch, time.Now()
	if l.timer == nil {
		l.timer = time.AfterFunc(patience, p.confirmsAreLate)
	} else {
		l.timer.Reset(patience)
	}
}

func (l *lateness) end() {
	l.timer.Stop()
	l.batch[0].stream.u.s.questions.noteConfirm(time.Since(l.sentAt))
	l.batch, l.late = nil, false
}

func (p *partner) confirmsAreLate() {
	p.mu.Lock()
	p.lateness.late = p.asking
	unconfirmed := slices.Concat(p.lateness.batch, p.waiting)
	p.mu.Unlock()
	for _, c := range unconfirmed {
		c.stream.u.do((*replica.Replica).FollowerIsLate)
	}
}
