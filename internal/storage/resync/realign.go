package resync

import (
	"cmp"
	"context"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"causeway/internal/storage/store"
)

// columnsAtOnce bounds the MiB that a learner stores twice while it is realigned.
const columnsAtOnce = 32

// realign puts right the columns that a learner has, before it gets the layer table. replica/columns.go says why.
// Those that free the most room go first.
func (j *Job) realign(ctx context.Context) error {
	var held roaring.Bitmap
	growth := map[uint32]int{}
	err := j.compare(ctx, func(d difference) {
		column := store.InLayer(0, d.chunk)
		growth[column] += d.growth
		if d.held != 0 {
			held.Add(column)
		}
	})
	if err != nil {
		return err
	}
	all := held.ToArray()
	slices.SortStableFunc(all, func(a, b uint32) int { return cmp.Compare(growth[a], growth[b]) })
	for columns := range slices.Chunk(all, columnsAtOnce) {
		if err := j.realignColumns(ctx, columns); err != nil {
			return err
		}
	}
	return j.Source.Realigned()
}

// realignColumns sends one chunk of each column at a time.
func (j *Job) realignColumns(ctx context.Context, columns []uint32) error {
	for {
		chunks, err := j.Source.NextIn(columns)
		if err != nil || len(chunks) == 0 {
			return err
		}
		err = j.pass(ctx, func(from uint32) (uint32, bool, error) {
			i, _ := slices.BinarySearch(chunks, from)
			if i == len(chunks) {
				return 0, false, nil
			}
			return chunks[i], true, nil
		})
		if err != nil {
			return err
		}
	}
}
