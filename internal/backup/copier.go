package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"

	"causeway/internal/backup/place"
	"causeway/internal/cluster"
)

// sparsest bounds what is kept of overwritten data. A pack is shared only while it is at most this many times its live
// bytes. Otherwise those are copied again, which costs at most a third of what has changed in that pack.
const sparsest = 4

// copier is one run's copying of a snapshot.
type copier struct {
	*Archive
	device Device
	begun  record
	// options has the recipients and the storage class of the packs.
	options Options
	// since is the base's snapshot, or nil if nothing may be shared.
	since *Snapshot
	// wary trusts no pack of an earlier run without reading it.
	wary bool
	// found has the findings by segment. No pack that one is against is used.
	found map[int64]findings
	blind sync.Once
}

// changes is what a segment has, and where it may differ from the base.
type changes struct{ data, changed Ranges }

// cost is how much of the data has changed.
func (c changes) cost() int64 { return c.data.bytes() - c.data.without(c.changed).bytes() }

// copyAll stores every pack and index, and returns the manifest.
func (c *copier) copyAll(ctx context.Context) (*record, error) {
	var mu sync.Mutex
	var used []int64
	costs := map[int64]int64{}
	// The maps are asked for twice, since those of a large volume would not fit in memory.
	err := each(ctx, segments(c.begun.Snapshot.Size), questionsAtOnce, func(ctx context.Context, segment int64) error {
		found, err := c.changes(ctx, segment)
		mu.Lock()
		defer mu.Unlock()
		if len(found.data) > 0 {
			used, costs[segment] = append(used, segment), found.cost()
			c.Total.Add(costs[segment])
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	slices.Sort(used)

	manifest := c.begun
	manifest.Indexes = map[int64]string{}
	if c.since == nil {
		manifest.Base, manifest.Follows = "", cmp.Or(c.begun.Follows, c.begun.Base)
	}
	err = each(ctx, len(used), segmentsAtOnce, func(ctx context.Context, i int) error {
		name, x, err := c.copySegment(ctx, used[i], costs[used[i]])
		mu.Lock()
		defer mu.Unlock()
		for _, p := range x {
			manifest.Indexes[used[i]] = name
			manifest.Data += p.ranges().bytes()
			if c.made(p.Name) {
				manifest.Added += p.Size
			}
		}
		return err
	})
	return &manifest, err
}

func (c *copier) made(name string) bool {
	maker, _ := splitName(name)
	return maker == c.begun.ID
}

// changes takes all of a segment for changed if the cluster cannot tell, as when a unit has lost the base's snapshot.
func (c *copier) changes(ctx context.Context, segment int64) (changes, error) {
	all := segmentRange(segment, c.begun.Snapshot.Size)
	sameSnapshot := c.since != nil && c.since.is(c.begun.Snapshot)
	if c.since != nil && !sameSnapshot {
		data, changed, err := c.device.Map(ctx, all, c.since)
		if err == nil {
			// The base has nothing beyond its size, even if the volume grew and was written while that snapshot was being taken.
			gained := Ranges{all}.without(Ranges{{0, c.since.Size}})
			return changes{data, union(append(changed, gained...))}, nil
		}
		if ctx.Err() == nil {
			c.blind.Do(func() { c.Notef("Some data is copied whole, since the cluster cannot tell what has changed: %v.", err) })
		}
	}
	data, _, err := c.device.Map(ctx, all, nil)
	if sameSnapshot {
		return changes{data: data}, err
	}
	return changes{data, Ranges{all}}, err
}

// copySegment returns a segment's index, and the name under which that is stored. counted is its share of Total so far.
func (c *copier) copySegment(ctx context.Context, segment, counted int64) (string, index, error) {
	present, err := list(ctx, c.place, c.segmentDir(segment))
	if err != nil {
		return "", nil, err
	}
	maps.DeleteFunc(present, func(name string, size int64) bool {
		return size == place.UnknownSize || c.found[segment].against(name) != nil
	})
	if c.wary {
		if err := c.forgetRotten(ctx, segment, present); err != nil {
			return "", nil, err
		}
	}
	if name, x := c.copiedEarlier(ctx, segment, present); x != nil {
		c.Total.Add(-counted)
		return name, x, c.ensureSpare(ctx, segment, name)
	}
	found, err := c.changes(ctx, segment)
	if err != nil {
		return "", nil, err
	}
	var old index
	if c.since != nil {
		old, err = c.readIndex(ctx, segment, c.begun.Indexes[segment])
	}
	if errors.Is(err, place.ErrArchived) {
		return "", nil, errArchivedBase(err)
	} else if err != nil && ctx.Err() == nil { // S3 answers for a rotten object as for a passing fault
		c.Notef("%v. This backup does without it, but earlier ones cannot.", err)
		found.changed = found.data
	} else if err != nil {
		return "", nil, err
	}
	x, unshared := c.share(segment, old, found.changed, present)
	needed := found.data.without(found.data.without(unshared))
	c.Total.Add(needed.bytes() - counted)

	packs := needed.packs()
	err = each(ctx, len(packs), packsAtOnce, func(ctx context.Context, i int) error {
		return c.withMemory(packs[i], func(memory []byte) (err error) {
			packs[i], err = c.copyPack(ctx, segment, packs[i], memory, present)
			return err
		})
	})
	x = append(x, slices.DeleteFunc(packs, func(p pack) bool { return p.Size == 0 })...)
	if err != nil || len(x) == 0 {
		return "", nil, err
	}
	// No index is shared, even if it is the base's over again. It shows a sweep that this backup exists, should its records be away.
	data, err := json.Marshal(x)
	if err != nil {
		return "", nil, err
	}
	name := indexName(c.begun.ID, data)
	if err := c.put(ctx, c.objectKey(segment, name), data); err != nil {
		return "", nil, err
	}
	return name, x, c.putSpare(ctx, segment, name, data)
}

// ensureSpare is for an index of an earlier run, which may have been interrupted before it stored the spare.
func (c *copier) ensureSpare(ctx context.Context, segment int64, name string) error {
	if !c.isTiered() {
		return nil
	}
	data, err := c.readIndexObject(ctx, segment, name)
	if err != nil {
		return err
	}
	return c.putSpare(ctx, segment, name, data)
}

// forgetRotten takes this backup's packs that do not read back out of a listing, so that they are stored again.
// An archived one cannot be checked, and is trusted.
func (c *copier) forgetRotten(ctx context.Context, segment int64, present map[string]int64) error {
	var packs []pack
	for name, size := range present {
		mayBeUsed := size > 0 && size <= packSize+maxSealing
		if c.made(name) && strings.HasSuffix(name, packSuffix) && mayBeUsed {
			packs = append(packs, pack{Name: name, Size: size})
			c.Total.Add(size)
		}
	}
	faults, err := c.verifyPacks(ctx, segment, packs)
	for i, fault := range faults {
		if fault != nil && !errors.Is(fault, place.ErrArchived) {
			delete(present, packs[i].Name)
		}
	}
	return err
}

// copiedEarlier returns the index that an interrupted run stored for a segment, if all its packs are there.
// That run may have had a base which this one lacks. A backup without a base is called full, and so must share nothing.
func (c *copier) copiedEarlier(ctx context.Context, segment int64, present map[string]int64) (string, index) {
	unusable := func(p pack) bool { return present[p.Name] != p.Size || c.since == nil && !c.made(p.Name) }
	for name := range present {
		if !c.made(name) || !strings.HasSuffix(name, indexSuffix) {
			continue
		}
		x, err := c.readIndex(ctx, segment, name)
		if err == nil && !slices.ContainsFunc(x, unusable) {
			return name, x
		}
	}
	return "", nil
}

// share returns the base's packs that still serve, and the ranges that the base does not answer for.
// Those include what it has lost, so that a new backup never inherits an object that is missing, or known to be bad.
func (c *copier) share(segment int64, old index, changed Ranges, present map[string]int64) (index, Ranges) {
	var shared index
	unshared := slices.Clone(changed)
	for _, p := range old {
		p = p.without(changed)
		lost := present[p.Name] != p.Size
		if recorded := c.found[segment].against(p.Name); recorded != nil {
			c.Notef("%v. This backup does without it, but earlier ones cannot.", c.bad(c.objectKey(segment, p.Name), recorded))
		} else if lost {
			c.Notef("%s is missing, or has another size. This backup does without it, but earlier ones cannot.",
				c.place.Name(c.objectKey(segment, p.Name)))
		}
		if lost || p.ranges().bytes()*sparsest < p.dataSize() {
			unshared = append(unshared, p.ranges()...)
		} else {
			shared = append(shared, p)
		}
	}
	return shared, union(unshared)
}

// copyPack reads some extents and stores them, unless an interrupted run has. The result is empty if they were all zeros.
func (c *copier) copyPack(ctx context.Context, segment int64, planned pack, memory []byte, present map[string]int64) (pack, error) {
	if err := c.device.Read(ctx, planned.pieces(memory)); err != nil {
		return pack{}, err
	}
	defer c.Done.Add(planned.Size)
	p := dropZeros(planned, memory)
	if p.Size == 0 {
		return p, nil
	}
	err := c.options.Recipients.withSealed(memory[:p.Size], func(stored []byte) error {
		if size := int64(len(stored)); size != p.Size {
			p.Plain, p.Size = p.Size, size
		}
		p.Name = packName(c.begun.ID, p.Extents[0].Offset, stored)
		if present[p.Name] == p.Size { // never so if it is encrypted, since no ciphertext repeats
			return nil
		}
		return c.putPack(ctx, c.objectKey(segment, p.Name), stored, c.options.StorageClass)
	})
	return p, err
}

var zeroBlock [cluster.BlockSize]byte

// dropZeros closes up a pack's memory over its blocks of zeros.
func dropZeros(p pack, memory []byte) (left pack) {
	for _, e := range p.Extents {
		offset, at := e.Offset, e.At
		for block := range slices.Chunk(e.in(memory), cluster.BlockSize) {
			n := int64(len(block))
			if !bytes.Equal(block, zeroBlock[:n]) {
				if left.Size != at {
					copy(memory[left.Size:], block)
				}
				left.add(Range{offset, n})
			}
			offset, at = offset+n, at+n
		}
	}
	return left
}
