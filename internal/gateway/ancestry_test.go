package gateway

import (
	"math/rand/v2"
	"slices"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

func TestAnAncestorIsPassedOverOnlyForBlocksThatItsMapsLeft(t *testing.T) {
	const blocks, block = 200, cluster.BlockSize
	root, middle := cluster.Parent{Volume: 1, Snapshot: 7}, cluster.Parent{Volume: 2, Snapshot: 9}
	for seed := range uint64(200) {
		dice := rand.New(rand.NewPCG(seed, 0))
		a := ancestry{clones: map[cluster.VolumeID]*clone{}}
		a.follow(cluster.Volume{ID: middle.Volume, Parent: root})
		var left [blocks]bool
		for range 12 {
			var extents []wire.Extent
			from := dice.IntN(blocks)
			for at := from; at < blocks && dice.IntN(8) > 0; {
				n, inherited := min(1+dice.IntN(9), blocks-at), dice.IntN(3) > 0
				extents = append(extents, wire.Extent{Length: int64(n) * block, Inherited: inherited})
				for ; n > 0; at, n = at+1, n-1 {
					left[at] = left[at] || inherited
				}
			}
			a.learn(a.clones[middle.Volume], snapshotUnit{middle.Snapshot, 3}, int64(from)*block, extents)
			for range 100 {
				offset := dice.Int64N(blocks * block)
				length := min(1+dice.Int64N(6*block), blocks*block-offset)
				want := root
				if slices.Contains(left[offset/block:(offset+length+block-1)/block], false) {
					want = middle
				}
				if got := a.holder(middle, 3, offset, length); got != want {
					t.Fatalf("seed %d: %d bytes at %d go to %v", seed, length, offset, got)
				}
				later := cluster.Parent{Volume: middle.Volume, Snapshot: 10}
				if a.holder(middle, 4, offset, length) != middle || a.holder(later, 3, offset, length) != later {
					t.Fatalf("seed %d: another unit or snapshot was passed over", seed)
				}
			}
		}
		a.follow(cluster.Volume{ID: middle.Volume})
		if a.runs != 0 || len(a.clones) != 0 {
			t.Fatalf("seed %d: %d runs outlast a flattening", seed, a.runs)
		}
	}
}

func TestAGatewayRemembersABoundedNumberOfRuns(t *testing.T) {
	a := ancestry{clones: map[cluster.VolumeID]*clone{}}
	a.follow(cluster.Volume{ID: 2, Parent: cluster.Parent{Volume: 1, Snapshot: 7}})
	scattered := slices.Repeat([]wire.Extent{{Length: cluster.BlockSize, Inherited: true}, {Length: cluster.BlockSize}}, 512)
	for unit := range 3 * maxRuns / 512 {
		a.learn(a.clones[2], snapshotUnit{9, unit}, 0, scattered)
		if held := len(a.clones[2].leaves) * 512; held == 0 || held > maxRuns {
			t.Fatalf("it holds %d", held)
		}
	}
}
