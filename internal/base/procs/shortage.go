//go:build linux

package procs

import (
	"math/bits"
	"time"
)

// shortLooks of the last sixteen must have found work waiting. One pause makes only one of them late.
const shortLooks = 10

// shortage has a bit for each of the last looks, which is set if the process was at work, and yet had to wait for a processor.
type shortage uint16

func (s *shortage) observe(cores float64, late time.Duration) {
	*s <<= 1
	if cores > busyAt && late > lateAfter {
		*s |= 1
	}
}

func (s shortage) lasts() bool { return bits.OnesCount16(uint16(s)) >= shortLooks }

// Short reports whether work keeps waiting for a processor, though the process takes as many as it may.
func (g *Governor) Short() bool { return g != nil && g.short.Load() }
