package server

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/base/chores"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/storage/replica"
)

const (
	// These bound the bytes in all of a server's tails (replica/tail.go), in multiples of link.MayHoldBack. That makes an eighth
	// and a half of its memory setting, up to 64 and 256 MiB. Beyond the first, most are of writes in flight.
	largeTails, maxTails = 2, 8
	sweepEvery           = time.Second
	// freeTailsLevel is the first with wire.AckFreeTails.
	freeTailsLevel cluster.Level = 9
)

// tails knows which units have a tail, so that a sweep visits no others.
type tails struct {
	bytes    atomic.Int64
	sweeping chores.Chore

	mu    sync.Mutex // taken after a unit's
	units []*unit
}

// unitTail is what tails has of one unit. The unit's lock guards it.
type unitTail struct {
	bytes  int
	listed bool
	// writtenFor is the number of sweeps for which it still counts as written lately.
	writtenFor int
}

func (t *unitTail) noteWrite() { t.writtenFor = 2 }

// unitHost is the replica.Host of one unit.
type unitHost struct {
	host
	u *unit
}

func (h unitHost) HoldTail(bytes int) bool {
	h.u.tail.bytes += bytes
	h.s.tails.list(h.u)
	return h.s.tails.bytes.Add(int64(bytes)) > maxTails*h.s.link.MayHoldBack()
}

func (h unitHost) WrittenLately() bool { return h.u.tail.listed && h.u.tail.writtenFor > 0 }

func (h host) TailsAreLarge() bool { return h.s.tails.bytes.Load() > largeTails*h.s.link.MayHoldBack() }

// asksToFreeTails leaves a quarter of the share for the tails that absent copies need.
func (s *Server) asksToFreeTails() bool {
	return s.tails.bytes.Load() > largeTails*s.link.MayHoldBack()*3/4 && s.member.View().Level >= freeTailsLevel
}

func (h host) NoteReplay(bytes int) {
	h.s.counts.copiedBytes.Add(uint64(bytes))
	h.s.counts.replayedBytes.Add(uint64(bytes))
}

// list has a unit swept once, if it has a tail or has been written lately. The caller holds the unit's lock.
func (t *tails) list(u *unit) {
	if u.tail.listed || u.tail.bytes == 0 && u.tail.writtenFor == 0 {
		return
	}
	u.tail.listed = true
	t.mu.Lock()
	defer t.mu.Unlock()
	t.units = append(t.units, u)
	t.sweeping.Wake()
}

// listed returns the units that have been written in the last second or two.
func (t *tails) listed() []*unit {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clone(t.units)
}

func (t *tails) sweep() {
	t.mu.Lock()
	units := t.units
	t.units = nil
	t.mu.Unlock()
	for _, u := range units {
		u.do(func(r *replica.Replica) {
			r.Sweep()
			u.tail.listed, u.tail.writtenFor = false, max(u.tail.writtenFor-1, 0)
			t.list(u)
		})
	}
}

func (p *partner) Answers() bool {
	return p.main.Answered() < sweepEvery && p.Silent() < replica.TickEvery
}

// awaitLogsBeginning lets a server that stops give its tails to the deputies that have just been named.
// Its next process would otherwise wait for the dropped copies (replica/meeting.go).
func (s *Server) awaitLogsBeginning() {
	ctx, cancel := context.WithTimeout(s.ctx, s.settings().StallAfter)
	defer cancel()
	for units := s.tails.listed(); ; {
		units = slices.DeleteFunc(units, func(u *unit) (hasBegun bool) {
			u.do(func(r *replica.Replica) {
				if hasBegun = !r.BeginsLog(); !hasBegun {
					u.leaveLines()
				}
			})
			return hasBegun
		})
		if len(units) == 0 || !wait.Sleep(ctx, replica.TickEvery/4) {
			return
		}
	}
}
