package cluster

import (
	"slices"
	"sort"
)

// Destroyed is the set of volumes that a log has destroyed. An ID that a restore only skipped is not in it: a disk
// that the restore did not see may have that volume. IDs are given out in order, so there is about one span for each volume left.
type Destroyed struct {
	// Restored is the epoch of the log's last restore, or zero.
	Restored Epoch `cbor:",omitempty"`
	// Issued is an ID up to which the log has given IDs out or skipped them. Earlier releases
	// left it zero, and their spans also cover the IDs that a restore skipped.
	Issued VolumeID `cbor:",omitempty"`
	// Spans are in order, and no two touch.
	Spans []VolumeSpan `cbor:",omitempty"`
	// RestoreHistories has one entry for each restore. Earlier releases left out those that were Partial. It is never changed in place.
	RestoreHistories []RestoreHistory `cbor:"Surveys,omitempty" json:"Surveys"`
}

// RestoreHistory says which history one restore followed: that of the restore with the epoch First, up to Last, with its Gaps.
// A server that last heard of one of those epochs had by then been removed, unless the restore read its disk or has it among Gone.
type RestoreHistory struct {
	First, Last Epoch
	Gone        []string `cbor:",omitempty"`
	Gaps        []Gap    `cbor:",omitempty"`
	// Partial means that the restore had no sure list of the servers, so Gone may lack some.
	Partial bool `cbor:",omitempty"`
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

// Remove takes a volume out of the set.
func (d *Destroyed) Remove(id VolumeID) {
	if !d.Has(id) {
		return
	}
	at := d.find(id)
	var rest []VolumeSpan
	if first := d.Spans[at].First; first < id {
		rest = append(rest, VolumeSpan{First: first, Last: id - 1})
	}
	if last := d.Spans[at].Last; last > id {
		rest = append(rest, VolumeSpan{First: id + 1, Last: last})
	}
	d.Spans = slices.Replace(d.Spans, at, at+1, rest...)
}

// Clone returns a copy that later changes leave alone.
func (d *Destroyed) Clone() *Destroyed {
	return &Destroyed{Restored: d.Restored, Issued: d.Issued, Spans: slices.Clone(d.Spans), RestoreHistories: slices.Clone(d.RestoreHistories)}
}
