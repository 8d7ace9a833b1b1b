package archives

import (
	"testing"
	"time"
)

// One block is bad in four shards, and lost. Another of the same row is bad in one, so it can be built again.
func TestABadBlockIsRepairedBesideALostOneOfItsRow(t *testing.T) {
	const lost = 10 * block
	for name, bad := range map[string]int{"in another shard": 4*mib + 20*block, "in the same shard": mib + 20*block} {
		t.Run(name, func(t *testing.T) {
			tellArchived(t, wide, func(f *film) {
				time.Sleep(time.Minute)
				for shard := range 4 {
					f.rot(shard*mib + lost)
				}
				f.Set("scrub-every", "20s")
				f.AwaitWithin(time.Minute, "the scrub", func() bool { return f.listed().Damaged == 4 })
				f.rot(bad)
				time.Sleep(2 * time.Minute)
				f.Must(f.read(f.open("g1"), bad, block))
				if damaged := f.listed().Damaged; damaged != 4 {
					f.Errorf("%d shards are listed as damaged, want those with the lost block", damaged)
				}

				f.kill(f.holders()[5:8]...)
				f.Must(f.read(f.open("g1"), bad, block))
				if !f.GaveEIO(f.read(f.open("g1"), lost, block)) {
					f.Error("the lost block can be read")
				}
			})
		})
	}
}
