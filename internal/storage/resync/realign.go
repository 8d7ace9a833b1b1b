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
//
// Whatever frees room goes as soon as its turn has come. So if the learner runs out of room,
// the next session first finishes the columns that this one has begun.
func (j *Job) realign(ctx context.Context) error {
	if err := j.Source.BeginRealigning(); err != nil {
		return err
	}
	var held, shrinking roaring.Bitmap
	growth := map[uint32]int{}
	err := j.compare(ctx, func(d difference) {
		column := store.InLayer(0, d.chunk)
		growth[column] += d.growth
		if d.held != 0 {
			held.Add(column)
		}
		if d.growth <= 0 {
			shrinking.Add(d.chunk)
		}
	})
	if err != nil {
		return err
	}
	all := held.ToArray()
	slices.SortStableFunc(all, func(a, b uint32) int { return cmp.Compare(growth[a], growth[b]) })
	grows := func(chunk uint32) bool { return !shrinking.Contains(chunk) && !j.Source.Retired(chunk) }
	for _, putOff := range []func(uint32) bool{grows, func(uint32) bool { return false }} {
		for columns := range slices.Chunk(all, columnsAtOnce) {
			if err := j.realignColumns(ctx, columns, putOff); err != nil {
				return err
			}
		}
	}
	return j.Source.Realigned()
}

// realignColumns sends one chunk of each column at a time, up to the first that is put off.
func (j *Job) realignColumns(ctx context.Context, columns []uint32, putOff func(chunk uint32) bool) error {
	for {
		chunks, err := j.Source.NextIn(columns)
		chunks = slices.DeleteFunc(chunks, putOff)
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
