package store

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"

	"causeway/internal/base/crc"
	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/cluster/writers"
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func checksum(seed uint32, p []byte) uint32 {
	for ; len(p) >= crc.BlockSize; p = p[crc.BlockSize:] {
		seed = crc.Block(seed, p)
	}
	return crc32.Update(seed, castagnoli, p)
}

// mix spreads every bit of x over the result, one to one (the SplitMix64 finaliser).
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func damaged(format string, args ...any) error {
	return fmt.Errorf("%s: %w", fmt.Sprintf(format, args...), ErrDamaged)
}

// unreadable describes the error of a read from a file that a start needs.
func unreadable(name string, err error) error {
	if disk.Unreadable(err) {
		return fmt.Errorf("%w: %s: %w", ErrUnreadable, name, err)
	}
	return err
}

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

func appendMask(b []byte, m Mask) []byte {
	for _, word := range m {
		b = le.AppendUint64(b, word)
	}
	return b
}

func appendTable(b []byte, t *writers.Table) []byte {
	b = appendNumbers(b, uint64(t.Horizon), t.Clock, uint64(len(t.Writers)))
	for _, g := range slices.Sorted(maps.Keys(t.Writers)) {
		w := t.Writers[g]
		b = appendNumbers(b, uint64(g), w.LowWater, w.LastUsed, uint64(len(w.Applied)))
		b = appendNumbers(b, w.Applied...)
	}
	return b
}

// tableSize is at least what appendTable, appendMarks and appendFenced add.
func tableSize(t *writers.Table) int {
	const perWriter, perMark = 5 * binary.MaxVarintLen64, 4
	var room [binary.MaxVarintLen64]byte
	size := perWriter
	if t.Fenced != nil {
		size += tableSize(t.Fenced)
	}
	for _, w := range t.Writers {
		size += perWriter + len(w.Marks)*perMark
		for _, n := range w.Applied {
			size += binary.PutUvarint(room[:], n)
		}
	}
	return size
}

// hasMarks reports whether appendMarks has anything to add to appendTable, whose layout is older.
func hasMarks(t *writers.Table) bool {
	for _, w := range t.Writers {
		if len(w.Marks) > 0 {
			return true
		}
	}
	return false
}

func appendMarks(b []byte, t *writers.Table) []byte {
	for _, g := range slices.Sorted(maps.Keys(t.Writers)) {
		marks := t.Writers[g].Marks
		b = appendNumbers(b, uint64(len(marks)))
		for _, mark := range marks {
			b = le.AppendUint32(b, mark)
		}
	}
	return b
}

// fencedFormat is the first that has the numbers of fenced writers.
const fencedFormat = 5

func appendFenced(b []byte, t *writers.Table) []byte {
	return appendMarks(appendTable(b, t.Fenced), t.Fenced)
}

// The flags of a term. Formats before 4 have only the first.
const (
	wroteFlag = 1 << iota
	unbrokenFlag
)

func appendTerms(b []byte, terms cluster.Terms) []byte {
	b = appendNumbers(b, uint64(len(terms)))
	for _, t := range terms {
		b = appendNumbers(b, uint64(t.Since), uint64(t.Inherited.Epoch), t.Inherited.Seq,
			bit(t.Wrote)*wroteFlag|bit(t.Unbroken)*unbrokenFlag)
	}
	return b
}

func appendPendingReplicas(b []byte, n cluster.PendingReplicas) []byte {
	b = appendNumbers(b, uint64(n.Epoch), uint64(len(n.Servers)))
	for _, id := range n.Servers {
		b = appendNumbers(b, uint64(id))
	}
	return b
}

func appendLayers(b []byte, t cluster.LayerTable) []byte {
	b = appendNumbers(b, uint64(t.Newest), uint64(t.Inherited), uint64(t.RolledBack), uint64(len(t.Layers)))
	for _, l := range t.Layers {
		b = appendNumbers(b, uint64(l.Number), uint64(l.Snapshot), bit(l.Merging))
	}
	return b
}

// decoder reads what the append functions wrote. After a mistake it returns zeros.
type decoder struct {
	rest []byte
	bad  bool
}

func (d *decoder) more() bool { return len(d.rest) > 0 }

func (d *decoder) require(ok bool) {
	if !ok {
		d.rest, d.bad = nil, true
	}
}

func (d *decoder) bytes(n int) []byte {
	if d.require(n <= len(d.rest)); d.bad {
		return make([]byte, n)
	}
	b := d.rest[:n:n]
	d.rest = d.rest[n:]
	return b
}

func (d *decoder) number() uint64 {
	x, n := binary.Uvarint(d.rest)
	if d.require(n > 0); d.bad {
		return 0
	}
	d.rest = d.rest[n:]
	return x
}

func (d *decoder) atMost(limit uint64) uint64 {
	x := d.number()
	if d.require(x <= limit); d.bad {
		return 0
	}
	return x
}

func (d *decoder) bit() bool { return d.atMost(1) == 1 }

// count reads the length of a list whose items take a byte or more each.
func (d *decoder) count() int { return int(d.atMost(uint64(len(d.rest)))) }

func (d *decoder) mask() (m Mask) {
	for i := range m {
		m[i] = le.Uint64(d.bytes(8))
	}
	return m
}

func (d *decoder) head() cluster.Head {
	return cluster.Head{Epoch: cluster.Epoch(d.number()), Seq: d.number()}
}

func (d *decoder) terms() (terms cluster.Terms) {
	for range d.count() {
		t := cluster.Term{Since: cluster.Epoch(d.number()), Inherited: d.head()}
		flags := d.atMost(wroteFlag | unbrokenFlag)
		t.Wrote, t.Unbroken = flags&wroteFlag != 0, flags&unbrokenFlag != 0
		terms = append(terms, t)
	}
	return terms
}

func (d *decoder) pendingReplicas() cluster.PendingReplicas {
	n := cluster.PendingReplicas{Epoch: cluster.Epoch(d.number())}
	for range d.atMost(cluster.MaxCopies) {
		n.Servers = append(n.Servers, cluster.NodeID(d.number()))
	}
	return n
}

func (d *decoder) layers() cluster.LayerTable {
	t := cluster.LayerTable{Newest: cluster.SnapshotID(d.number())}
	t.Inherited, t.RolledBack = int64(d.number()), cluster.Epoch(d.number())
	for range d.atMost(cluster.MaxLayers) {
		number := cluster.LayerNumber(d.atMost(cluster.LayerNumbers - 1))
		t.Layers = append(t.Layers, cluster.Layer{Number: number, Snapshot: cluster.SnapshotID(d.number()), Merging: d.bit()})
	}
	d.require(t.Valid())
	return t
}

// marksInto completes a table that has just been read.
func (d *decoder) marksInto(t *writers.Table) {
	for _, g := range slices.Sorted(maps.Keys(t.Writers)) {
		w, n := t.Writers[g], d.count()
		d.require(n == 0 || n == len(w.Applied))
		for range n {
			w.Marks = append(w.Marks, le.Uint32(d.bytes(4)))
		}
	}
}

func (d *decoder) fencedInto(t *writers.Table) {
	t.Fenced = new(d.table())
	d.marksInto(t.Fenced)
}

func (d *decoder) table() writers.Table {
	t := writers.Table{Horizon: cluster.Generation(d.number()), Clock: d.number()}
	for range d.count() {
		g := cluster.Generation(d.number())
		w := &writers.Writer{LowWater: d.number(), LastUsed: d.number()}
		for range d.count() {
			w.Applied = append(w.Applied, d.number())
		}
		if t.Writers == nil {
			t.Writers = map[cluster.Generation]*writers.Writer{}
		}
		t.Writers[g] = w
	}
	return t
}
