package backup

import (
	"context"
	"sync"

	"causeway/internal/cluster"
)

// Restore makes a device of a backup's size read as that backup, whatever it had before.
// It fetches no plain pack that the device has already, and so goes on where an earlier call stopped. An encrypted pack is always
// fetched: a checksum of its data would let whoever reads the place confirm a guess at that data.
func (a *Archive) Restore(ctx context.Context, b Backup, to Device) error {
	a.Total.Add(b.Data)
	return each(ctx, segments(b.Snapshot.Size), questionsAtOnce, func(ctx context.Context, segment int64) error {
		x, written, err := a.compareSegment(ctx, b, segment, to)
		if err != nil {
			return err
		}
		if err := to.Zero(ctx, written.without(x.ranges())); err != nil {
			return err
		}
		return each(ctx, len(x), packsAtOnce, func(ctx context.Context, i int) error {
			return a.withMemory(x[i], func(memory []byte) error { return a.restorePack(ctx, segment, x[i], memory, to, written) })
		})
	})
}

// compareSegment returns a backup's index of a segment, and the parts of that segment that a device has data in.
func (a *Archive) compareSegment(ctx context.Context, b Backup, segment int64, to Device) (index, Ranges, error) {
	all, name := segmentRange(segment, b.Snapshot.Size), b.record.Indexes[segment]
	x, err := a.readIndex(ctx, segment, name)
	if err != nil {
		return nil, nil, err
	}
	if pastTheEnd := x.ranges().without(Ranges{all}); len(pastTheEnd) > 0 {
		return nil, nil, a.bad(a.objectKey(segment, name), errInvalid)
	}
	written, _, err := to.Map(ctx, all, nil)
	return x, written, err
}

// Growth returns, by unit, how many more bytes of data a device will have after Restore. It reads no pack.
func (a *Archive) Growth(ctx context.Context, b Backup, to Device, layout cluster.Layout) (map[int]int64, error) {
	var mu sync.Mutex
	growth := map[int]int64{}
	add := func(ranges Ranges, sign int64) {
		mu.Lock()
		defer mu.Unlock()
		for _, r := range ranges {
			for e := range layout.Extents(r.Offset, r.Length) {
				growth[e.Unit] += sign * e.Length
			}
		}
	}
	err := each(ctx, segments(b.Snapshot.Size), questionsAtOnce, func(ctx context.Context, segment int64) error {
		x, written, err := a.compareSegment(ctx, b, segment, to)
		add(x.ranges(), 1)
		add(written, -1)
		return err
	})
	return growth, err
}

// Earlier returns the backups with lower numbers than one that are either known to be older, or deleted.
// Of a deleted one only the Ref is known.
func (a *Archive) Earlier(ctx context.Context, b Backup) (older, deleted []Backup, _ error) {
	all, err := a.List(ctx)
	if err != nil {
		return nil, nil, err
	}
	marks, err := list(ctx, a.place, a.deletedDir())
	if err != nil {
		return nil, nil, err
	}
	for id := range marks {
		if numberOf(id) < b.number() {
			deleted = append(deleted, Backup{Description: Description{ID: id, Volume: a.volume}})
		}
	}
	return filter(all, func(e Backup) bool { return e.number() < b.number() && e.precedes(b) }), deleted, nil
}

// SameLayout reports whether two shapes have the same units, copies and sharing.
func (s Shape) SameLayout(o Shape) bool {
	sameUnits := s.UnitSize == o.UnitSize && s.Stripe == o.Stripe && s.StripeWidth == o.StripeWidth
	return sameUnits && s.Copies == o.Copies && s.Shared == o.Shared
}

func (a *Archive) restorePack(ctx context.Context, segment int64, p pack, memory []byte, to Device, written Ranges) error {
	live := p.ranges()
	defer a.Done.Add(live.bytes())
	mayBeThere := !p.sealed() && live.bytes() == p.Size && len(live.without(written)) == 0
	if mayBeThere && to.Read(ctx, p.pieces(memory)) == nil && matches(p.Name, memory) {
		return nil
	}
	return a.withData(ctx, segment, p, memory, func(data []byte) error { return to.Write(ctx, p.pieces(data)) })
}
