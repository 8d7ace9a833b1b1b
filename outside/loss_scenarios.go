package main

import (
	"errors"
	"regexp"
	"strings"
	"syscall"
	"time"

	"causeway/outside/history"
	"causeway/outside/nbd"
)

var lossScenarios = []scenario{
	{"accept-half-filled-copy", acceptHalfFilledCopy},
	{"accept-empty-copy-of-new-writes", acceptEmptyCopyOfNewWrites},
	{"accept-copy-known-to-be-old", acceptCopyKnownToBeOld},
	{"accept-stale-copy-and-go-back", acceptStaleCopyAndGoBack},
}

var saysIncomplete = regexp.MustCompile(`(?i)empty|incomplete`)

// acceptLoss insists, since the command is refused until the managers have missed the other server.
func (t *trial) acceptLoss(server string) (said string) {
	t.await("the loss accepted", func() bool {
		var err error
		said, err = t.try("node", "accept-loss", server, "--yes")
		return err == nil
	})
	return said
}

// lostBlocks reads the first block of each MiB. Each must give its last write, which the record checks, or EIO.
func (v *volume) lostBlocks() (lost []int64) {
	c := v.connect(auditor, "g1")
	defer c.goodbye()
	for block := int64(0); block < v.blocks; block += mib / blockSize {
		if _, err := c.read(block, 1); errors.Is(err, syscall.EIO) {
			lost = append(lost, block)
		} else {
			v.t.must(err)
		}
	}
	v.t.note("lost blocks: %v", lost)
	return lost
}

func acceptHalfFilledCopy(t *trial) {
	t.up(6, 1) // two in each rack, so that the drain has a target whichever server dies
	v := t.create("v", 1, 32*mib)
	c := v.connect(alice, "g1")
	c.fill()
	dies, refilled := v.copies()
	t.do("settings", "set", "copy-rate-server=1MiB")
	t.inflict("wipe", refilled)
	t.inflict("start", refilled)
	t.sleep(4 * time.Second)
	t.inflict("kill", dies)
	said := t.acceptLoss(refilled)
	t.expect(saysIncomplete.MatchString(said), "accept-loss did not say that the copy is incomplete: %q", said)
	t.do("settings", "set", "copy-rate-server=200MiB")
	lost := v.lostBlocks()
	if len(lost) == 0 {
		t.must(errors.New("no block gave EIO"))
	}

	t.expect(c.unrecorded(nbd.Read, 0, blockSize, nil).Err != nil, "a connection from before the accepted loss reads on")
	c.goodbye()
	c = v.connect(bob, "g1")

	// Touching part of a lost block, or its neighbour, must not turn the rest into zeros.
	at := lost[len(lost)-1]
	c.put(at + 1)
	c.unrecorded(nbd.Write, at*blockSize+512, 512, make([]byte, 512))
	c.unrecorded(nbd.Zero, at*blockSize+512, 2*512, nil)
	c.unrecorded(nbd.Trim, at*blockSize-512, 2*512, nil)
	t.awaitWhole()
	t.inflict("kill", refilled)
	v.lostBlocks()
	t.inflict("start", refilled)
	t.awaitWhole()
	t.do("node", "drain", refilled)
	v.lostBlocks()
	t.do("node", "undrain", refilled)

	c.goodbye()
	t.inflict("start", dies)
	t.sleep(3 * time.Second) // for a resync to spoil it, if one would
	v.judge()
	t.do("node", "use-aside", dies, "--yes")
	v.expectFirstWrites()
}

// expectFirstWrites checks a volume that has gone back to what the trial's first fill wrote.
func (v *volume) expectFirstWrites() {
	c := v.connect(auditor, "g1")
	defer c.goodbye()
	for i := range v.blocks * blockSize / mib {
		r := c.unrecorded(nbd.Read, i*mib, mib, nil)
		good := r.Err == nil
		for j := int64(0); good && j < mib/blockSize; j++ {
			good = valueOf(i*mib/blockSize+j, r.Data[j*blockSize:][:blockSize]) == history.Value(i+1)
		}
		v.t.expect(good, "MiB %d is not as it was on the copy that was set aside (error: %v)", i, r.Err)
	}
}

// Both copies had the writes, and the log has not heard of any. The gateway has.
func acceptEmptyCopyOfNewWrites(t *trial) {
	t.up(3, 1)
	v := t.create("v", 1, 4*mib, "--shared")
	c := v.connect(alice, "g1")
	dies, emptied := v.copies()
	t.inflict("kill", "managers")
	c.fill()
	t.inflict("kill", dies)
	t.inflict("wipe", emptied)
	t.inflict("start", "managers", emptied)
	said := t.acceptLoss(emptied)
	t.expect(saysIncomplete.MatchString(said), "accept-loss did not say that the copy is empty: %q", said)
	v.lostBlocks()
}

// Both copies had every write. One comes back on an old disk, which the log's record of the writes shows.
func acceptCopyKnownToBeOld(t *trial) {
	t.up(3, 1)
	v := t.create("v", 1, 4*mib)
	c := v.own(alice, "g1")
	dies, old := v.copies()
	t.snapshot("old", dies, old)
	c.fill()
	t.sleep(floorWindow)
	t.inflict("kill", dies, old)
	t.revert("old", old)
	t.inflict("start", old)
	said := t.acceptLoss(old)
	t.expect(!strings.Contains(said, "Nothing is lost") && !strings.Contains(said, "took alone"), "accept-loss understates the loss: %q", said)
}

func acceptStaleCopyAndGoBack(t *trial) {
	t.up(3, 1)
	t.do("settings", "set", "deputy-log=off") // or the stale copy would take over with every write
	v := t.create("v", 1, 4*mib)
	newest, stale := v.copies()
	c := v.connect(alice, "g1")
	t.must(c.unrecorded(nbd.Write, 0, blockSize, content(0, 1000)).Err)
	t.inflict("kill", stale)
	c.fill()
	c.goodbye()
	t.inflict("kill", newest)
	t.inflict("start", stale)
	v.look("g1")
	v.judge()
	t.acceptLoss(stale)
	c = v.connect(bob, "g1")
	r := c.unrecorded(nbd.Read, 0, blockSize, nil)
	t.expect(r.Err == nil && valueOf(0, r.Data) == 1000, "the accepted copy does not read as it was (error: %v)", r.Err)
	t.must(c.unrecorded(nbd.Zero, 0, 4*mib, nil).Err)
	t.inflict("start", newest)
	t.sleep(3 * time.Second)
	t.refused("the volume is in use", "node", "use-aside", newest, "--yes")
	c.goodbye()
	t.do("node", "use-aside", newest, "--yes")
	v.expectFirstWrites()
}
