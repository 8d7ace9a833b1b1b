package store

import "causeway/internal/storage/disk"

// The journal grows in the background, so that no commit waits for zeros to be written. It is the free
// file that grows: a file system holds up all writes to a file while one of them extends it.
// The current file is left as soon as its filled room is used up, if the free one has more.

// aheadStep bounds one write of zeros, which a commit may find ahead of it in the disk's queue.
const aheadStep = 512 << 10

// fillAhead starts one step towards twice what this turn has written, if the free file is short of that.
func (c *committer) fillAhead() {
	j := c.journal
	f := j.other()
	step := min(max(f.filled, minJournalStep), aheadStep)
	if c.crowded || f.filled >= min(2*j.next.off, c.turnSize()) || !c.space.roomy() {
		return
	}
	done := make(chan error, 1)
	c.filling = done
	go func() { done <- f.zero(f.filled, f.filled+step) }()
}

// filled takes the end of a step.
func (c *committer) filled(err error) {
	c.filling = nil
	if c.crowded = disk.Passing(err); !c.crowded {
		c.fail(err)
	}
}

// awaitFilling gives the free file back to the committer.
func (c *committer) awaitFilling() {
	if c.filling != nil {
		c.filled(<-c.filling)
	}
}

// readierFile reports whether the journal should turn early, because only the free file has filled room up to end.
func (c *committer) readierFile(end int64) bool {
	if end <= c.journal.current().filled || c.checkpointed != nil || !c.otherIsFree() {
		return false
	}
	c.awaitFilling() // which takes no longer than filling this file would
	return c.journal.other().filled > end
}
