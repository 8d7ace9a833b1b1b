package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/dustin/go-humanize"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
)

// Hole is a range of a volume that a backup cannot supply.
type Hole struct {
	Range
	// Fault names the object that had its data. If that is an index, some of the range may have had none.
	Fault string `json:"fault"`
}

// Incomplete is the error of a restore that has written all but some holes. It has left those as the device had them.
type Incomplete struct {
	// Holes are in order, and do not overlap.
	Holes []Hole
	cause error // of one of them
}

func (e *Incomplete) Unwrap() error { return e.cause }

// Ranges returns those of the holes.
func (e *Incomplete) Ranges() (all Ranges) {
	for _, h := range e.Holes {
		all = all.Append(h.Range)
	}
	return all
}

// Bytes counts those of the holes.
func (e *Incomplete) Bytes() int64 { return e.Ranges().bytes() }

func (e *Incomplete) Error() string {
	return fmt.Sprintf("all is restored but %s in %s, the first at byte %d, since %v",
		humanize.IBytes(uint64(e.Bytes())), words.Count(len(e.Ranges()), "range"), e.Holes[0].Offset, e.Holes[0].Fault)
}

// Restore makes a device of a backup's size read as that backup, whatever it had before. It goes on past a bad object, and
// the error is then an *Incomplete.
// It fetches no plain pack that the device has already, and so goes on where an earlier call stopped. An encrypted pack is always
// fetched: a checksum of its data would let whoever reads the place confirm a guess at that data.
func (a *Archive) Restore(ctx context.Context, b Backup, to Device) error {
	a.Total.Add(b.Data)
	r := a.newRestoration(ctx)
	err := each(ctx, segments(b.Snapshot.Size), questionsAtOnce, func(ctx context.Context, segment int64) error {
		x, written, err := a.compareSegment(ctx, b, segment, to)
		if err != nil {
			return r.passOver(ctx, segment, b.record.Indexes[segment], Ranges{segmentRange(segment, b.Snapshot.Size)}, err)
		}
		if err := to.Zero(ctx, written.without(x.ranges())); err != nil {
			return err
		}
		return each(ctx, len(x), packsAtOnce, func(ctx context.Context, i int) error {
			err := a.withMemory(x[i], func(memory []byte) error { return a.restorePack(ctx, segment, x[i], memory, to, written) })
			return r.passOver(ctx, segment, x[i].Name, x[i].ranges(), err)
		})
	})
	if err != nil || len(r.left.Holes) == 0 {
		return err
	}
	if _, err := a.readRecord(ctx, b.ID, manifestSuffix); err != nil { // the objects were not lost one by one
		return fmt.Errorf("the backup has been deleted, or its place is away: %v", err)
	}
	slices.SortFunc(r.left.Holes, func(x, y Hole) int { return cmp.Compare(x.Offset, y.Offset) })
	return &r.left
}

// restoration collects the holes of one restore.
type restoration struct {
	found map[int64]findings
	mu    sync.Mutex
	left  Incomplete
}

func (a *Archive) newRestoration(ctx context.Context) *restoration {
	found, _ := a.readFindings(ctx) // without them a restore only stops sooner
	return &restoration{found: found}
}

// passOver makes holes of an object's ranges if its fault is lasting, and returns any other error. An object that the place
// does not serve may only be out of reach, so it counts as lost only if an earlier check has failed on it too.
func (r *restoration) passOver(ctx context.Context, segment int64, name string, ranges Ranges, fault error) error {
	bad, isBad := errors.AsType[*BadObject](fault)
	failedBefore := len(r.found[segment][name]) > 0 && flawOf(name, fault) != ""
	if !isBad || ctx.Err() != nil || !bad.IsDamage() && !failedBefore {
		return fault
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, lost := range ranges {
		r.left.Holes = append(r.left.Holes, Hole{lost, fault.Error()})
	}
	r.left.cause = cmp.Or(r.left.cause, fault)
	return nil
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
	r := a.newRestoration(ctx)
	err := each(ctx, segments(b.Snapshot.Size), questionsAtOnce, func(ctx context.Context, segment int64) error {
		x, written, err := a.compareSegment(ctx, b, segment, to)
		add(x.ranges(), 1)
		add(written, -1)
		return r.passOver(ctx, segment, b.record.Indexes[segment], nil, err)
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
