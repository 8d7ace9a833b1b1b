package procs

import "time"

const (
	busyLook = 20 * time.Millisecond
	idleLook = 200 * time.Millisecond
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
	// busySlices a second, which is 64 MiB, make the gate busy.
	busySlices = 256
)

// sizer chooses the number of processors from the load that it is shown.
type sizer struct {
	most, processors int
	// The time and the CPU seconds since the last decision.
	span  time.Duration
	used  float64
	short bool // of processors, at the last look
	// No work has waited for calm. At patience, one processor fewer is tried.
	calm, patience time.Duration
}

// observe takes the cores used over some time, and how long the look itself had to wait.
func (s *sizer) observe(cores float64, over, late time.Duration) {
	s.span, s.used, s.calm = s.span+over, s.used+cores*over.Seconds(), s.calm+over
	wasShort := s.short
	if s.short = cores > growAt*float64(s.processors) && late > lateAfter; s.short {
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

// spare keeps the processors under half busy while much large work gives way to small requests. The gate lets
// work through only as fast as processors fall idle, so that work would otherwise wait with none looking short.
func (s *sizer) spare(cores float64, over time.Duration, slices int64) {
	if float64(slices) >= busySlices*over.Seconds() {
		s.processors = max(s.processors, min(int(2*cores)+2, s.most))
	}
}
