package fair

import (
	"time"

	"causeway/internal/transport/timing"
)

// Short pieces keep a slow port's queue short, but cost processors and disks several times as much for each byte. And a
// processor that is short of time delays them just as a port does, so cutting for it would feed itself. Only large pieces
// tell the two apart: a slow port delays them all, and a busy processor only some. So one quick piece outweighs many slow ones.
// See journal/bugs/overload/cutting-for-a-busy-processor.md.
const (
	// Ports are quick if they carry a largePiece in this time, so 170 MiB/s, and disks if they take a mediumPiece.
	quickTime = 3 * time.Millisecond
	// quickFor is how long a sender believes one quick piece.
	quickFor = 2 * time.Second
	// A sender that cuts sends one large piece, as a trial, after trialEvery bytes, or after trialGap if its ports are known
	// to be quick. One that fills a port for long is followed by trialRest without any.
	trialEvery, trialGap, trialRest = 16 * largePiece, quickFor / 32, 3 * timing.Memory
)

// best is the most bytes that have lately been seen to pass within quickTime. It has, for each doubling of mediumPiece, when that lapses.
type best [4]time.Duration

func (b *best) note(now time.Duration, bytes float64) {
	for i := 0; i < len(b) && bytes >= float64(int(mediumPiece)<<i); i++ {
		b[i] = now + quickFor
	}
}

func (b *best) bytes(now time.Duration) (bytes float64) {
	for i := 0; i < len(b) && now < b[i]; i++ {
		bytes = float64(int(mediumPiece) << i)
	}
	return bytes
}

// speed is what a sender knows of all its paths together.
type speed struct {
	ports, reads, writes best // the last two are of disks
	// doubted is set from a sign of a narrow port until a large piece next comes in time. After a mere pause that is at once.
	doubted bool
	// narrowUntil is a while after the last such sign.
	narrowUntil time.Duration
	// busyUntil is a while after a gateway last said that it was short of processors. See busy.go.
	busyUntil time.Duration
	// cut is the bytes that have been cut since the last trial, and trialAt the soonest time for the next.
	cut     int64
	trialAt time.Duration
}

// pathSpeed is what sets one path apart from the others.
type pathSpeed struct {
	// doubted is set from a sign of a narrow port until its next prompt answer.
	doubted bool
	// slowFor is the time that large pieces have spent in its ports since the last quick one, which was at quickAt.
	slowFor, quickAt time.Duration
}

func (s *speed) disks(writes bool) *best {
	if writes {
		return &s.writes
	}
	return &s.reads
}

// least returns the smallest window that a class may have, and so its shortest piece. It is zero if the path's ports may be slow.
func (p *path[T]) least(now time.Duration, c class) float64 {
	const ownFor = quickFor / 4
	ports, disks := p.all.ports.bytes(now), p.all.disks(p.writes).bytes(now)
	provedItself := p.quickAt > p.port.silentAt && now-p.quickAt < ownFor
	likeTheOthers := !p.all.doubted && p.slowFor < ownFor
	if ports < largePiece || p.doubted || p.took > timing.Retry || !provedItself && !likeTheOthers {
		return 0
	}
	if p.flooded && p.needFor(c) != Easy { // a heavy piece then has 64 KiB at 170 MiB/s, and is whole from four times that speed
		times := ports / largePiece
		ports = 2 * c.piece() * times * times
	}
	if !c.isLight() && p.need == Behind {
		return min(ports, disks/4, largePiece)
	}
	return min(ports, max(2*disks, mediumPiece), largePiece)
}

// judgeSpeed takes what a piece met.
func (p *path[T]) judgeSpeed(now time.Duration, met sample) {
	inQuickTime := func(bytes float64, took time.Duration) float64 {
		return bytes * float64(quickTime) / float64(max(took, 1))
	}
	s, large := p.all, met.bytes >= mediumPiece
	var beyondBurst, together float64
	if met.bytes >= largePiece { // a capped port lets a shorter piece through at once
		beyondBurst = met.bytes
	}
	if met.bytes >= smallPiece && met.spellBytes >= largePiece {
		together = inQuickTime(met.spellBytes, met.spell)
	}
	s.ports.note(now, max(together, inQuickTime(beyondBurst, met.firstHop)))
	s.disks(p.writes).note(now, together)
	if large {
		s.disks(p.writes).note(now, inQuickTime(met.bytes, met.disks))
	}
	switch {
	case max(together, inQuickTime(beyondBurst, max(met.firstHop, met.onward))) >= largePiece:
		p.quickAt, p.slowFor = now, 0
	case beyondBurst > 0:
		p.slowFor += min(met.ports, now-p.answeredAt)
	}
	p.doubted, s.doubted = false, s.doubted && !large
	if met.queued > lightTarget {
		p.doubt(now + timing.Memory)
	}
	switch {
	case met.trial && met.queued > timing.MaxPatience:
		s.trialAt = now + trialRest
	case met.trial:
		s.trialAt = now + trialGap
	}
}

// doubt takes a sign of a narrow port, which is remembered until a time.
func (p *path[T]) doubt(until time.Duration) {
	p.doubted, p.all.doubted, p.all.narrowUntil = true, true, max(p.all.narrowUntil, until)
}

// tries reports whether a line's next piece, which would be cut to so many bytes, is a trial instead.
func (l *line[T]) tries(now time.Duration, most int64) bool {
	p, s, c, next := l.path, l.path.all, l.class(), l.queue.Peek()
	if next.bytes() < largePiece || most >= largePiece {
		return false
	}
	s.cut += most
	due := now >= s.trialAt && (s.cut >= trialEvery || s.ports.bytes(now) >= largePiece)
	narrow := l.stalls > 0 || p.doubted || p.windows[c].size < c.piece()
	if !due || narrow {
		return false
	}
	s.cut, s.trialAt = 0, now+quickFor // or sooner, once this one has been answered
	return true
}
