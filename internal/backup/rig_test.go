package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/backup/place"
	"causeway/internal/cluster"
)

const (
	block      = cluster.BlockSize
	perSegment = segmentSize / block
	perPack    = packSize / block
)

var errStaged = errors.New("a staged fault")

// memory is a Place whose calls first pass a hook.
type memory struct {
	mu      *sync.Mutex
	objects map[string][]byte
	hook    func(call, key string) error
}

func (m memory) Name(key string) string { return "/vault/" + key }

func (m memory) do(call, key string, f func()) error {
	if m.hook != nil {
		if err := m.hook(call, key); err != nil {
			return err
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	f()
	return nil
}

func (m memory) Put(_ context.Context, key string, data []byte) error {
	return m.do("put", key, func() { m.objects[key] = append([]byte{}, data...) })
}

func (m memory) PutNew(_ context.Context, key string, data []byte) error {
	taken := fs.ErrExist
	err := m.do("put", key, func() {
		if m.objects[key] == nil {
			m.objects[key], taken = bytes.Clone(data), nil
		}
	})
	return cmp.Or(err, taken)
}

func (m memory) Delete(_ context.Context, key string) error {
	return m.do("delete", key, func() { delete(m.objects, key) })
}

func (m memory) Get(_ context.Context, key string, _ []byte) (data []byte, err error) {
	err = m.do("get", key, func() { data = bytes.Clone(m.objects[key]) })
	if err == nil && data == nil {
		err = fs.ErrNotExist
	}
	return data, err
}

func (m memory) List(_ context.Context, dir string) (map[string]int64, error) {
	sizes := map[string]int64{}
	return sizes, m.do("list", dir, func() {
		for key, data := range m.objects {
			if name, under := strings.CutPrefix(key, dir+"/"); under {
				sizes[strings.SplitAfter(name, "/")[0]] = int64(len(data))
			}
		}
	})
}

// image is a Device. Each of its blocks repeats one word.
type image struct {
	mu    sync.Mutex
	words map[int64]uint64
	// touched has the latest snapshot at each block's last change.
	touched map[int64]cluster.SnapshotID
	of      *volume
	id      cluster.SnapshotID
}

func newImage() *image { return &image{words: map[int64]uint64{}} }

func (m *image) Close() {}

func (m *image) Map(_ context.Context, r Range, since *Snapshot) (Ranges, Ranges, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if since != nil && m.of.image(since.ID) == nil {
		return nil, nil, errStaged
	}
	var data, changed []Range
	within := func(n int64) bool { return n*block >= r.Offset && n*block < r.end() }
	for n := range m.words {
		if within(n) {
			data = append(data, Range{n * block, block})
		}
	}
	for n, after := range m.touched {
		if within(n) && since != nil && after >= since.ID {
			changed = append(changed, Range{n * block, block})
		}
	}
	return union(data), union(changed), nil
}

func (m *image) blocks(pieces []Piece, f func(n int64, data []byte)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, p := range pieces {
		for at := int64(0); at < int64(len(p.Data)); at += block {
			f((p.Offset+at)/block, p.Data[at:at+block])
		}
	}
}

func (m *image) Read(_ context.Context, pieces []Piece) error {
	if m.of != nil && m.of.image(m.id) == nil {
		return errStaged
	}
	m.blocks(pieces, func(n int64, data []byte) {
		copy(data, bytes.Repeat(binary.BigEndian.AppendUint64(nil, m.words[n]), block/8))
		if m.of != nil {
			m.of.blocksRead.Add(1)
		}
	})
	return nil
}

func (m *image) Write(_ context.Context, pieces []Piece) (err error) {
	m.blocks(pieces, func(n int64, data []byte) {
		m.words[n] = binary.BigEndian.Uint64(data)
		if !bytes.Equal(data[8:], data[:block-8]) {
			err = errors.New("a torn block was written")
		}
	})
	return err
}

func (m *image) Zero(_ context.Context, ranges Ranges) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, r := range ranges {
		for n := r.Offset / block; n < r.end()/block; n++ {
			delete(m.words, n)
		}
	}
	return nil
}

// content leaves out the blocks that read as zeros.
func (m *image) content() map[int64]uint64 {
	words := maps.Clone(m.words)
	maps.DeleteFunc(words, func(_ int64, word uint64) bool { return word == 0 })
	return words
}

// volume is a Source.
type volume struct {
	origin     Origin
	size       int64
	live       *image
	writes     uint64
	blocksRead atomic.Int64

	mu        sync.Mutex
	snapshots []Snapshot
	history   []*image // of every snapshot that it ever had
}

func newVolume(in string, id cluster.VolumeID) *volume {
	v := &volume{origin: Origin{in, id}, size: 3 * segmentSize, live: newImage(), writes: uint64(in[0])<<48 | uint64(id)<<32}
	v.live.touched = map[int64]cluster.SnapshotID{}
	return v
}

func (v *volume) change(first, count int64, f func(n int64)) *volume {
	for n := first; n < min(first+count, v.size/block); n++ {
		f(n)
		v.live.touched[n] = cluster.SnapshotID(len(v.history))
	}
	return v
}

func (v *volume) write(first, count int64) *volume {
	return v.change(first, count, func(n int64) {
		v.writes++
		v.live.words[n] = v.writes
	})
}

func (v *volume) writeZeros(first, count int64) *volume {
	return v.change(first, count, func(n int64) { v.live.words[n] = 0 })
}

func (v *volume) trim(first, count int64) *volume {
	return v.change(first, count, func(n int64) { delete(v.live.words, n) })
}

func (v *volume) Describe() (Origin, Shape) {
	return v.origin, Shape{UnitSize: 64 << 20, Stripe: 4 << 20, StripeWidth: 8, Copies: 3, Writers: []string{"edit1"}}
}

func (v *volume) Snapshots(context.Context) ([]Snapshot, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.Clone(v.snapshots), nil
}

func (v *volume) Take(_ context.Context, name string) (Snapshot, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	id := cluster.SnapshotID(len(v.history) + 1)
	s := Snapshot{name, id, v.size, time.Unix(1e9-int64(id), 0).UTC()} // its clock runs backwards
	v.snapshots = append(v.snapshots, s)
	v.history = append(v.history, &image{words: maps.Clone(v.live.words), touched: maps.Clone(v.live.touched), of: v, id: id})
	return s, nil
}

func (v *volume) Drop(_ context.Context, s Snapshot) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.snapshots = slices.DeleteFunc(v.snapshots, s.is)
	return nil
}

func (v *volume) image(id cluster.SnapshotID) *image {
	v.mu.Lock()
	defer v.mu.Unlock()
	if !slices.ContainsFunc(v.snapshots, func(s Snapshot) bool { return s.ID == id }) {
		return nil
	}
	return v.history[id-1]
}

func (v *volume) Open(_ context.Context, s Snapshot) (Device, error) {
	if m := v.image(s.ID); m != nil {
		return m, nil
	}
	return nil, errStaged
}

// rig is a place with an archive called masters.
type rig struct {
	*testing.T
	*Archive
	objects map[string][]byte
}

func rigAt(t *testing.T, p place.Place) rig {
	a, err := Open(p, "masters", &Watcher{Note: func(sentence string) { t.Log(sentence) }})
	r := rig{T: t, Archive: a}
	r.must(err)
	if m, ok := p.(memory); ok {
		r.objects = m.objects
	}
	return r
}

func newRig(t *testing.T) rig {
	return rigAt(t, memory{mu: new(sync.Mutex), objects: map[string][]byte{}})
}

// with returns the same place as another command sees it, through a hook.
func (r rig) with(hook func(call, key string) error) rig {
	m := r.place.(memory)
	m.hook = hook
	return rigAt(r.T, m)
}

// stoppingAt fails the nth call, and all later ones. reached tells whether there were so many.
func (r rig) stoppingAt(n int64) (_ rig, reached func() bool) {
	var calls atomic.Int64
	return r.with(func(string, string) error {
		if calls.Add(1) >= n {
			return errStaged
		}
		return nil
	}), func() bool { return calls.Load() >= n }
}

// pausingAt holds up all calls from the nth on, while f runs.
func (r rig) pausingAt(n int64, f func()) (_ rig, reached func() bool) {
	var mu sync.Mutex
	return r.with(func(string, string) error {
		mu.Lock()
		defer mu.Unlock()
		n--
		if n == 0 {
			f()
		}
		return nil
	}), func() bool { return n <= 0 }
}

func (r rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r rig) refused(err error, say string) {
	r.Helper()
	if err == nil || !strings.Contains(err.Error(), say) {
		r.Fatalf("got %v, want an error with %q", err, say)
	}
}

func (r rig) create(v *volume) Backup {
	r.Helper()
	b, err := r.Create(r.Context(), v, Options{})
	r.must(err)
	return b
}

func (r rig) all() []Backup {
	r.Helper()
	all, err := r.List(r.Context())
	r.must(err)
	return all
}

func (r rig) prune(keep int) error {
	doomed, err := r.Surplus(r.Context(), Retention{Keep: keep})
	if err == nil {
		_, err = r.Delete(r.Context(), doomed)
	}
	return err
}

func (r rig) restores(b Backup, want *image) {
	r.Helper()
	got := newImage()
	r.must(r.Restore(r.Context(), b, got))
	if !maps.Equal(got.words, want.content()) || b.Data != int64(len(got.words))*block {
		r.Fatalf("%s, with %d bytes of data, restores other blocks: %d for %d", b.Ref(), b.Data, len(got.words), len(want.content()))
	}
}

// check restores every backup that looks whole.
func (r rig) check(v *volume) {
	r.Helper()
	for _, b := range r.all() {
		if b.State == Whole && b.Origin == v.origin {
			r.restores(b, v.history[b.Snapshot.ID-1])
		}
	}
}

func (r rig) keys(suffix string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.objects)), func(key string) bool { return !strings.HasSuffix(key, suffix) })
}

// contents returns every key but the claims to snapshots and the marks, which are empty.
func (r rig) contents() []string {
	return slices.DeleteFunc(r.keys(""), func(key string) bool {
		return slices.Contains([]string{"snapshots", "finished", "deleted"}, strings.Split(key, "/")[1]) && len(r.objects[key]) == 0
	})
}

func (r rig) under(directory string) []string {
	return slices.DeleteFunc(r.keys(""), func(key string) bool { return !strings.HasPrefix(key, "masters/"+directory+"/") })
}

func (r rig) stored(suffix string) (n int64) {
	for _, key := range r.keys(suffix) {
		n += int64(len(r.objects[key]))
	}
	return n
}
