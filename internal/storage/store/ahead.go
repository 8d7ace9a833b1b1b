package store

import "causeway/internal/base/disk"

// The journal grows in the background, so that no commit waits for filler to be written. It is the free
// file that grows: a file system holds up all writes to a file while one of them extends it.
// The current file is left as soon as its filled space is used up, if the free one has more.

// aheadStep bounds one write of filler, which a commit may find ahead of it in the disk's queue.
const aheadStep = 512 << 10

// filling is a step that is under way. Until it has ended, nothing else writes to its file beyond filled.
type filling struct {
	file *journalFile
	to   int64
	done chan error // nil if there is no step
}

// fillAhead starts one step towards twice what this turn has written, if the free file is short of that.
// A store that has written little gets no more space.
func (c *committer) fillAhead() {
	j := c.journal
	f := j.other()
	if c.crowded || j.next.off < minJournalSize || f.filled >= min(2*j.next.off, c.turnSize()) || !c.space.ample() {
		return
	}
	from, done := f.filled, make(chan error, 1)
	to := from + min(max(from, minJournalStep), aheadStep)
	c.filling = filling{f, to, done}
	go func() { done <- c.blocks.upkeep.count(f.writeFiller(from, to)) }()
}

// filled takes the end of a step.
func (c *committer) filled(err error) {
	if err == nil {
		c.filling.file.grew(c.filling.to)
	} else if disk.Passing(err) {
		c.crowded = true
	} else {
		c.fail(err)
	}
	c.filling = filling{}
}

func (c *committer) awaitFilling() {
	if c.filling.done != nil {
		c.filled(<-c.filling.done)
	}
}

// fill readies the current file up to end. A step that began before the turn may be at work there.
func (c *committer) fill(end int64) error {
	if f := c.journal.current(); c.filling.file == f && end > f.filled {
		c.awaitFilling()
	}
	if err := c.failure(); err != nil {
		return err
	}
	if j := c.journal; end <= max(j.current().filled, j.next.off) {
		return nil
	}
	return c.blocks.upkeep.count(c.journal.fill(end))
}

// readierFile reports whether the journal should turn early, because only the free file has filled space up to end.
func (c *committer) readierFile(end int64) bool {
	j := c.journal
	return end > max(j.current().filled, minJournalSize) && end < j.other().filled && c.checkpointed == nil && c.otherIsFree()
}
