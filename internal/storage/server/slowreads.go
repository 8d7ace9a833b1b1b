package server

import (
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// A late read says little: it may have met a bad sector, or waited behind many others. So it only has the server time
// reads of a block that it has just written, and count all else that the disk does meanwhile. A disk with much to do is not slow.

// slowRead is the least time for a read that raises a doubt. It is several times a hard disk's.
const slowRead = 100 * time.Millisecond

// checkReads runs when a read has been late.
func (s *Server) checkReads(b *backoff) *wire.Slowness {
	work, doubtful := s.timeReads()
	if !doubtful {
		b.rest()
		return nil
	}
	return s.compare(wire.Slowness{Reads: true, Work: work}, s.panel(0), b)
}

// timeReads returns what the disk has done while its reads were slow for some seconds, or false as soon as that leaves no doubt.
func (s *Server) timeReads() (work wire.Work, doubtful bool) {
	w, stallAfter := &s.watchdog, s.settings().StallAfter
	requests := func() int64 { return int64(w.reads.finished.Load() + w.syncs.finished.Load()) }
	for work.Took < cluster.StallsAtMost*stallAfter {
		requestsBefore, movedBefore := requests(), w.moved.Load()
		own, err := s.burst(s.ctx, s.readTrial(), 0)
		if err != nil || own.Took <= time.Duration(own.Steps)*slowRead {
			return work, false
		}
		work.Steps += own.Steps + requests() - requestsBefore
		work.Bytes += w.moved.Load() - movedBefore
		work.Took += own.Took
	}
	return work, work.Took > 2*wire.Allowance(work, stallAfter)
}

// readTrial is the one that a server gives its own disk's reads.
func (s *Server) readTrial() wire.Trial {
	trial := s.longestTrial(false)
	trial.Reads, trial.Size = true, disk.Alignment
	return trial
}

func readPastCache(f disk.File, p []byte) error {
	if err := f.Evict(0, 0); err != nil {
		return err
	}
	_, err := f.ReadAt(p, 0)
	return err
}
