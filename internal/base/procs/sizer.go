//go:build linux

package procs

import "time"

const (
	busyLook = 20 * time.Millisecond
	idleLook = 200 * time.Millisecond
	// busyAt is the cores from which the looks are busyLook apart.
	busyAt = 0.1
	// The processors double when they are busier than growAt and work waits longer
	// than lateAfter for them. Being busy is not enough: one processor that
	// batches small requests is always busy, and has room for several times as many.
	growAt    = 0.85
	lateAfter = time.Millisecond
	// restAt is the load from which one processor counts as busy, for Rest.
	restAt = 0.6
	// After shrinkAfter, the processors are cut to what would have been under
	// shrinkAt.
	shrinkAt    = 0.65
	shrinkAfter = 500 * time.Millisecond
	// Small requests keep any number of processors busy, so only trying shows that
	// fewer would do. Each time that more were needed, the next try comes later.
	mostPatience = 10 * time.Second
	// With busyGate bytes a second at the gate, they double when they are busier than gatedAt. Work
	// then waits at the gate, where no look sees it, and large work does not shrink to fit the time.
	busyGate = 64 << 20
	gatedAt  = 0.75
)

// sizer chooses the number of processors from the load that it is shown.
type sizer struct {
	least, most, processors int
	// The time and the CPU seconds since the last decision.
	span  time.Duration
	used  float64
	short bool // of processors, at the last look
	// No work has waited for calm. At patience, one processor fewer is tried.
	calm, patience time.Duration
}

// observe takes the cores used over some time, how long the look itself had to wait, and the bytes that passed the gate.
func (s *sizer) observe(cores float64, over, late time.Duration, gated int64) {
	defer func() { s.processors = max(s.processors, min(s.least, s.most)) }()
	s.span, s.used, s.calm = s.span+over, s.used+cores*over.Seconds(), s.calm+over
	wasShort, busy := s.short, cores/float64(s.processors)
	s.short = busy > growAt && late > lateAfter || busy > gatedAt && float64(gated) >= busyGate*over.Seconds()
	if s.short {
		s.calm = 0
	}
	switch {
	case s.short && wasShort:
		s.processors, s.short = min(2*s.processors, s.most), false
		s.patience = min(4*s.patience+shrinkAfter, mostPatience)
	case s.span < shrinkAfter:
		return
	case s.processors == 1:
		s.patience = 0
	default:
		if s.calm >= s.patience {
			s.processors--
		}
		s.processors = min(s.processors, int(s.used/s.span.Seconds()/shrinkAt)+1)
	}
	s.span, s.used = 0, 0
}
