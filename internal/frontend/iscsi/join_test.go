package iscsi_test

import (
	"testing"

	"causeway/internal/frontend/iscsi/pdu"
	"causeway/internal/frontend/scsi"
	"causeway/internal/testbed/iscsiclient"
)

// startBlocks starts a write of each block, and returns the PDUs that bring their last sectors.
func startBlocks(r *rig, blocks ...int64) (c *iscsiclient.Client, writes []*iscsiclient.Task, rest []byte) {
	const immediate = 3584
	c = r.login("FirstBurstLength=3584")
	for i, block := range blocks {
		write := c.Write(block*4096, filled(byte(1+i), 4096))
		write.Asked = make(chan pdu.Header, 1)
		r2t := <-write.Start().Asked
		h := pdu.New(pdu.DataOut, pdu.Final, r2t.Get(pdu.TaskTag))
		h.Set(pdu.TransferTag, r2t.Get(pdu.TransferTag))
		h.Set(pdu.BufferOffset, immediate)
		writes, rest = append(writes, write), pdu.Digests{}.Append(rest, &h, write.Out[immediate:])
	}
	return c, writes, rest
}

func (r *rig) send(c *iscsiclient.Client, bytes []byte) {
	_, err := c.Conn.Write(bytes)
	r.must(err)
}

func TestOnlyAdjacentWritesToOneChunkAreJoined(t *testing.T) {
	for requests, blocks := range map[int][]int64{1: {4, 5, 6}, 2: {254, 255, 256, 257}, 3: {1, 0, 2}} {
		withRig(t, func(r *rig) {
			r.hold()
			c, writes, rest := startBlocks(r, blocks...)
			r.send(c, rest)
			if got := r.release(); got != requests {
				r.Errorf("blocks %v took %d requests, not %d", blocks, got, requests)
			}
			for i, write := range writes {
				r.must(write.Wait())
				r.expectOnDisk(blocks[i]*4096, write.Out)
			}
		})
	}
}

func TestNoWriteWaitsForAnothersLastByte(t *testing.T) {
	withRig(t, func(r *rig) {
		c, writes, rest := startBlocks(r, 0, 1, 2)
		r.send(c, rest[:len(rest)-1])
		r.must(writes[0].Wait())
		r.must(writes[1].Wait())
	})
}

func TestAWriteThatLostDataIsNotJoined(t *testing.T) {
	withRig(t, func(r *rig) {
		c, writes, rest := startBlocks(r, 0, 1, 2)
		(*pdu.Header)(rest[len(rest)/3:]).Set(pdu.DataSN, 1)
		r.send(c, rest)
		r.must(writes[0].Wait())
		r.expect(writes[1].Wait(), iscsiclient.Check(scsi.DataLost))
		r.must(writes[2].Wait())
		r.expectOnDisk(4096, filled(0, 4096))
	})
}

func TestAnAbortOfOneJoinedWriteWaitsForAllAndSparesTheRest(t *testing.T) {
	withRig(t, func(r *rig) {
		const abortTask = 1
		r.hold()
		c, writes, rest := startBlocks(r, 0, 1)
		r.send(c, rest)
		abort := c.Manage(abortTask, writes[1]).Start()
		r.must(c.Ping().Do())
		if abort.Ended() || r.held[0].Failed() {
			r.Errorf("the abort has ended: %v; the request need not be done: %v", abort.Ended(), r.held[0].Failed())
		}
		r.release()
		r.must(abort.Wait())
		r.must(writes[0].Wait())
	})
}
