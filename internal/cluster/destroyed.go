package cluster

import (
	"slices"
	"sort"
)

// Destroyed is the set of volumes that a log has made and no longer has. IDs are
// given out in order, so it takes at most one span more than there are volumes left.
type Destroyed struct {
	// Restored is the epoch of the log's last restore, or zero. The spans cover the IDs that
	// a restore skipped, so they say nothing of a volume that was last heard of before then.
	Restored Epoch `cbor:",omitempty"`
	// Spans are in order, and no two touch.
	Spans []VolumeSpan `cbor:",omitempty"`
}

// VolumeSpan is the IDs from First to Last, both included.
type VolumeSpan struct {
	_ struct{} `cbor:",toarray"`

	First, Last VolumeID
}

// find returns the index of the first span that does not end before id.
func (d *Destroyed) find(id VolumeID) int {
	return sort.Search(len(d.Spans), func(i int) bool { return d.Spans[i].Last >= id })
}

// Has reports whether the set has a volume.
func (d *Destroyed) Has(id VolumeID) bool {
	i := d.find(id)
	return i < len(d.Spans) && d.Spans[i].First <= id
}

// Add puts a volume in the set.
func (d *Destroyed) Add(id VolumeID) {
	if d.Has(id) {
		return
	}
	from, span := d.find(id), VolumeSpan{First: id, Last: id}
	to := from
	if to < len(d.Spans) && d.Spans[to].First == id+1 {
		span.Last = d.Spans[to].Last
		to++
	}
	if from > 0 && d.Spans[from-1].Last == id-1 {
		from--
		span.First = d.Spans[from].First
	}
	d.Spans = slices.Replace(d.Spans, from, to, span)
}

// Clone returns a copy that shares no memory.
func (d *Destroyed) Clone() *Destroyed {
	return &Destroyed{Restored: d.Restored, Spans: slices.Clone(d.Spans)}
}
