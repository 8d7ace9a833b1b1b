package aimed

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"causeway/internal/cluster"
)

// watched is how many blocks at the start of each chunk the model follows. Those are a volume's places.
const watched = 6

func offsetOf(place int) int64 {
	return int64(place/watched)*cluster.ChunkSize + int64(place%watched)*cluster.BlockSize
}

// stamp names one write. Zero stands for zeros.
type stamp uint64

// at returns the block that the write leaves at an offset.
func (s stamp) at(offset int64) []byte {
	if s == 0 {
		return make([]byte, cluster.BlockSize)
	}
	word := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(s)), uint64(offset))
	return bytes.Repeat(word, cluster.BlockSize/len(word))
}

func stampIn(block []byte, offset int64) (_ stamp, whole bool) {
	s := stamp(binary.BigEndian.Uint64(block))
	return s, bytes.Equal(block, s.at(offset))
}

// cell is what one place may read as. Its slices are never changed in place.
type cell struct {
	// One of held is there now. Any of failed may yet land on it.
	held, failed []stamp
	// lost allows EIO while there is no fault.
	lost bool
	// inherited means that a clone may still read it from its parent.
	inherited bool
}

func union[T cmp.Ordered](a, b []T) []T {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

func (c cell) allowed() []stamp { return union(c.held, c.failed) }

// or returns the cell that allows whatever either does.
func (c cell) or(o cell) cell {
	return cell{union(c.held, o.held), union(c.failed, o.failed), c.lost || o.lost, c.inherited || o.inherited}
}

// export is a volume or a snapshot, and its cells by place.
type export struct {
	name  string
	cells []cell
}

type volume struct {
	export
	snapshots []*export // oldest first
	parent    *export
	// past allows all that each place has held in this round. Every copy was current as the round began, so none is older.
	past []cell
	// settled has the snapshots that every copy had then.
	settled []*export
}

func emptyVolume(name string, chunks int) *volume {
	v := &volume{export: export{name, slices.Repeat([]cell{{held: []stamp{0}}}, chunks*watched)}}
	v.beginRound()
	return v
}

func (v *volume) beginRound() { v.past, v.settled = slices.Clone(v.cells), slices.Clone(v.snapshots) }

func (v *volume) exports() []*export { return append([]*export{&v.export}, v.snapshots...) }

func (v *volume) set(place int, c cell) { v.cells[place], v.past[place] = c, v.past[place].or(c) }

func (v *volume) wrote(place int, s stamp, acknowledged bool) {
	if acknowledged {
		v.set(place, cell{held: []stamp{s}})
	} else {
		v.set(place, v.cells[place].or(cell{failed: []stamp{s}}))
	}
}

func (v *volume) snapshotTaken(name string) {
	cells := slices.Clone(v.cells)
	for i, c := range cells {
		cells[i].held, cells[i].failed = c.allowed(), nil
	}
	v.snapshots = append(v.snapshots, &export{cluster.SnapshotExport(v.name, name), cells})
}

func (v *volume) snapshotDeleted(snapshot *export) {
	v.snapshots = slices.DeleteFunc(v.snapshots, func(other *export) bool { return other == snapshot })
}

func (v *volume) rolledBack(to *export) {
	v.snapshots = v.snapshots[:1+slices.Index(v.snapshots, to)]
	for place, c := range to.cells {
		v.set(place, c)
	}
}

func cloneOf(parent *export, name string) *volume {
	v := &volume{export: export{name, slices.Clone(parent.cells)}, parent: parent}
	for i := range v.cells {
		v.cells[i].inherited = true
	}
	v.beginRound()
	return v
}

// accepted allows what an operator gave up at a place: the round's writes and snapshots, and anything if the copy is incomplete.
// A snapshot never reads as other data than its own.
func (v *volume) accepted(place int, incomplete bool) {
	c := v.past[place]
	flattened := c.inherited && v.parent == nil
	c.lost = c.lost || incomplete || flattened
	v.set(place, c)
	for _, snapshot := range v.snapshots {
		c := &snapshot.cells[place]
		flattened := c.inherited && v.parent == nil
		c.lost = c.lost || incomplete || flattened || !slices.Contains(v.settled, snapshot)
	}
}

// inheritLosses lets a clone fail where its parent may.
func (v *volume) inheritLosses() {
	for _, e := range v.exports() {
		for place := range e.cells {
			c := &e.cells[place]
			c.inherited = c.inherited && v.parent != nil
			c.lost = c.lost || c.inherited && v.parent.cells[place].lost
		}
	}
}
