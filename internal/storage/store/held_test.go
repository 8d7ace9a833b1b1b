package store

import (
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
)

// slowSets is a disk on which held blocks take a minute to set out.
type slowSets struct{ *disk.Mem }

func (d slowSets) WriteEach(writes []disk.Write) error {
	time.Sleep(time.Minute)
	return d.Mem.WriteEach(writes)
}

func TestAHeldBlockNeverLandsOnSomethingNewer(t *testing.T) {
	// Each ends with a write to the held block's place in its slot.
	for name, ops := range map[string][]Op{
		"a larger write":       {write(1, 0, maxHeldWrite+1, 3<<16)},
		"a repair":             {{Kind: Repair, Unit: 1, Data: tagged(1, 3<<16)}},
		"a write onto holes":   {{Kind: Zero, Unit: 1, Length: minStaged, Version: 9}, write(1, 0, stagedBlocks, 3<<16)},
		"the slot's next user": {{Kind: Drop, Unit: 1}, write(2, 0, ChunkBlocks, 3<<16)},
		"two whole chunks":     {write(1, 0, ChunkBlocks, 4<<16), write(1, 0, ChunkBlocks, 3<<16)},
	} {
		for _, pause := range []time.Duration{0, 2 * heldTime} { // before and while it is written
			t.Run(name+" after "+pause.String(), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					m := disk.NewMem(1)
					s := open(t, slowSets{m}, Options{})
					do(t, s, write(1, 0, ChunkBlocks, 1<<16), write(1, 0, 1, 2<<16))
					time.Sleep(pause)
					for _, op := range ops {
						do(t, s, op)
					}
					time.Sleep(time.Hour)
					holds(t, s, ops[len(ops)-1])
				})
			})
		}
	}
}

func TestHeldBlocksAreReadAndSurviveCheckpoints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunks = 3 * heldBlocks / ChunkBlocks
		m := disk.NewMem(1)
		s := open(t, slowSets{m}, Options{})
		var want []Op
		for u := range cluster.UnitID(chunks) {
			want = append(want, write(u, 0, ChunkBlocks, 1<<16))
			do(t, s, write(u, 0, ChunkBlocks, 1<<16))
		}
		for i := range uint64(chunks * ChunkBlocks) { // several sets, and turns of the journal
			op := write(cluster.UnitID(i%chunks), int64(mix(i)%(ChunkBlocks-2))*blockSize, 1+int(i%3), (i+2)<<16)
			do(t, s, op)
			copy(want[op.Unit].Data.B[op.Offset:], op.Data.B)
			if i%100 == 0 {
				after := open(t, m.Crash(), Options{})
				for _, chunk := range want {
					holds(t, s, chunk)
					holds(t, after, chunk)
				}
				must(t, after.Close())
			}
		}
	})
}
