package resync

import (
	"context"

	"golang.org/x/sync/errgroup"

	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
	"causeway/internal/transport/link"
)

// regionsAtOnce keeps the comparison of a large unit, on a busy link, from taking a round trip for each GiB.
const regionsAtOnce = 16

// difference is a chunk of which the learner has another version, held. The primary's has growth more blocks.
type difference struct {
	chunk  uint32
	held   store.Version
	growth int
}

// compare finds the chunks whose versions differ, and notes them one at a time. It looks only into regions whose digests do.
func (j *Job) compare(ctx context.Context, note func(difference)) error {
	theirs, err := j.inspect(ctx, wire.InspectRegions, 0)
	if err != nil {
		return err
	}
	differing := map[int64]bool{}
	ours := j.Store.Regions(j.unit())
	for _, regions := range []map[int64]uint64{ours, theirs.Regions} {
		for region := range regions {
			if ours[region] != theirs.Regions[region] {
				differing[region] = true
			}
		}
	}
	regions, ctx := errgroup.WithContext(ctx)
	regions.SetLimit(regionsAtOnce)
	for region := range differing {
		_, there := theirs.Regions[region]
		regions.Go(func() error { return j.compareRegion(ctx, region, there, note) })
	}
	return regions.Wait()
}

// compareRegion is told whether the learner has any of the region's chunks.
func (j *Job) compareRegion(ctx context.Context, region int64, there bool, note func(difference)) (err error) {
	var other wire.Inspected
	if there {
		if other, err = j.inspect(ctx, wire.InspectVersions, region); err != nil {
			return err
		}
	}
	versions, held := j.Store.Versions(j.unit(), region), map[uint32]store.Version{}
	for chunk := region * store.RegionChunks; chunk < (region+1)*store.RegionChunks; chunk++ {
		if version := store.VersionIn(other.Versions, chunk); version != store.VersionIn(versions, chunk) {
			held[uint32(chunk)] = version
			d := difference{uint32(chunk), version, j.growth(chunk, other.Sizes)}
			j.mu.Lock()
			note(d)
			j.mu.Unlock()
		}
	}
	return j.Source.Differ(held)
}

// growth returns how many blocks a chunk will gain on the learner. sizes are the learner's, for the chunk's region.
func (j *Job) growth(chunk int64, sizes []uint16) int {
	_, blocks, _ := j.Store.Chunk(j.unit(), chunk) // describe meets the same error
	if i := int(chunk % store.RegionChunks); i < len(sizes) {
		return blocks.Count() - int(sizes[i])
	}
	return blocks.Count()
}

func (j *Job) inspect(ctx context.Context, op wire.InspectOp, index int64) (wire.Inspected, error) {
	return link.Ask[wire.Inspect, wire.Inspected](ctx, j.Peer, wire.KindInspect, wire.Inspect{Session: j.Open.Session, Op: op, Index: index})
}
