package server

import (
	"math/rand/v2"

	"causeway/internal/cluster"
	"causeway/internal/storage/store"
)

// One read can stick on a disk that does all others. If the server is otherwise idle, that looks like a disk that has
// stopped, and a server that then refuses every request never finds out better. So while reads stand still, it reads
// some other block. The watchdog counts that like any read, and so finds the disk stopped only if it hangs too.

// probeReads is woken while the disk has reads and finishes none.
func (d *hangDetector) probeReads() {
	s := d.s
	if id, offset, found := anyBlock(s.store); found {
		data, _, _ := s.readPromptly(s.store.Verify, id, offset, cluster.BlockSize) // an error is an answer too
		data.Release()
	}
}

// anyBlock picks a block that is stored, since a hole needs no disk.
func anyBlock(st *store.Store) (id cluster.UnitID, offset int64, found bool) {
	units := st.Units()
	for _, i := range rand.Perm(len(units)) {
		for region := range st.Regions(units[i]) {
			for _, n := range rand.Perm(store.RegionChunks) {
				chunk := region*store.RegionChunks + int64(n)
				_, blocks, _ := st.Chunk(units[i], chunk) // a failed store answers at once
				for first, count := range blocks.Runs() {
					return units[i], chunk*cluster.ChunkSize + int64(first+rand.N(count))*cluster.BlockSize, true
				}
			}
		}
	}
	return 0, 0, false
}
