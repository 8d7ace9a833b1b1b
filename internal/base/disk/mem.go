package disk

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"
)

// Mem is a directory in memory that knows what is synced, and injects faults.
type Mem struct {
	mu        sync.Mutex
	rand      *rand.Rand
	names     map[string]*inode
	synced    map[string]*inode
	renames   []rename // what turns synced into names
	locked    bool
	capacity  int64
	latency   time.Duration
	syncErr   error
	openErr   error
	readFault func(name string, off, length int64) error
	writeWait func(name string)
	hang      chan struct{} // non-nil while syncs hang
	observer  func()
}

// rename is one change to the directory. A creation has no from, a removal no to.
type rename struct {
	from, to string
	node     *inode
	// back, for an exchange, is the file that takes the name from.
	back *inode
}

func (r rename) apply(names map[string]*inode) {
	if names[r.from] == r.node {
		delete(names, r.from)
	}
	if r.to != "" {
		names[r.to] = r.node
	}
	if r.back != nil {
		names[r.from] = r.back
	}
}

// NewMem returns an empty directory of 1 PiB. The seed decides what crashes lose.
func NewMem(seed uint64) *Mem {
	return &Mem{
		rand:     rand.New(rand.NewPCG(seed, 0)),
		names:    map[string]*inode{},
		synced:   map[string]*inode{},
		capacity: 1 << 50,
	}
}

// Crash returns the directory as a power loss might leave it: all that was
// synced, and any part of the rest, sector by sector. m is unchanged.
// Like Clone's, the result is unlocked, and of m's faults keeps only the capacity.
func (m *Mem) Crash() *Mem {
	m.mu.Lock()
	defer m.mu.Unlock()
	keep := []float64{0, 0.1, 0.5, 0.9, 0.99, 1}[m.rand.IntN(6)]
	c := m.sibling()
	for name, node := range m.synced {
		c.names[name] = node
	}
	for _, r := range m.renames {
		if m.rand.Float64() < keep {
			r.apply(c.names)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(c.names)) {
		c.names[name] = c.names[name].crash(m.rand, keep)
	}
	c.synced = maps.Clone(c.names)
	return c
}

// Clone returns the directory as a killed process would leave it: nothing is
// lost, and what was not synced is still not synced.
func (m *Mem) Clone() *Mem {
	m.mu.Lock()
	defer m.mu.Unlock()
	c := m.sibling()
	twins := map[*inode]*inode{}
	twin := func(n *inode) *inode {
		if n != nil && twins[n] == nil {
			twins[n] = n.clone()
		}
		return twins[n]
	}
	for name, node := range m.names {
		c.names[name] = twin(node)
	}
	for name, node := range m.synced {
		c.synced[name] = twin(node)
	}
	for _, r := range m.renames {
		c.renames = append(c.renames, rename{r.from, r.to, twin(r.node), twin(r.back)})
	}
	return c
}

func (m *Mem) sibling() *Mem {
	c := NewMem(m.rand.Uint64())
	c.capacity = m.capacity
	return c
}

// Open implements FS.
func (m *Mem) Open(name string) (File, error) { return m.open(name, true) }

// OpenToRead implements FS. It passes a FailOpens of EROFS.
func (m *Mem) OpenToRead(name string) (File, error) { return m.open(name, false) }

func (m *Mem) open(name string, toWrite bool) (File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.openErr != nil && (toWrite || !errors.Is(m.openErr, syscall.EROFS)) {
		return nil, m.openErr
	}
	if m.names[name] == nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	return &memFile{m, m.names[name], name, m.names[name].failures.told}, nil
}

// OpenDirect implements FS.
func (m *Mem) OpenDirect(name string) (Direct, error) {
	f, err := m.Open(name)
	if err != nil {
		return nil, err
	}
	return f.(*memFile), nil
}

// OpenBulk implements FS.
func (m *Mem) OpenBulk(name string) (Direct, error) { return m.OpenDirect(name) }

// OpenLog implements FS.
func (m *Mem) OpenLog(name string) (Direct, error) { return m.OpenDirect(name) }

// WriteEach implements FS.
func (m *Mem) WriteEach(writes []Write) error {
	for _, w := range writes {
		if err := w.do(); err != nil {
			return err
		}
	}
	return nil
}

// Create implements FS.
func (m *Mem) Create(name string) (File, error) {
	m.change()
	defer m.mu.Unlock()
	if m.openErr != nil {
		return nil, m.openErr
	}
	if m.names[name] == nil {
		m.rename(rename{to: name, node: newInode(image{pages: map[int64]*page{}})})
	}
	m.names[name].truncate(0)
	return &memFile{m, m.names[name], name, m.names[name].failures.told}, nil
}

// Rename implements FS.
func (m *Mem) Rename(from, to string) error { return m.move(from, to, false) }

// Exchange implements FS.
func (m *Mem) Exchange(a, b string) error { return m.move(a, b, true) }

func (m *Mem) move(from, to string, exchange bool) error {
	m.change()
	defer m.mu.Unlock()
	if m.names[from] == nil {
		return &fs.PathError{Op: "unlink", Path: from, Err: fs.ErrNotExist}
	}
	r := rename{from: from, to: to, node: m.names[from]}
	if exchange {
		r.back = m.names[to]
	}
	m.rename(r)
	return nil
}

// Remove implements FS.
func (m *Mem) Remove(name string) error { return m.Rename(name, "") }

func (m *Mem) rename(r rename) {
	r.apply(m.names)
	m.renames = append(m.renames, r)
}

// List implements FS.
func (m *Mem) List() ([]string, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Sorted(maps.Keys(m.names)), m.openErr
}

// SyncDir implements FS.
func (m *Mem) SyncDir() (err error) {
	if m.set(func() { err = m.openErr }); err != nil {
		return err
	}
	if err := m.awaitSync(); err != nil {
		return err
	}
	m.change()
	defer m.mu.Unlock()
	m.synced, m.renames = maps.Clone(m.names), nil
	return nil
}

// Lock implements FS.
func (m *Mem) Lock() (io.Closer, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.locked {
		return nil, ErrLocked
	}
	m.locked = true
	return memLock{m}, nil
}

type memLock struct{ m *Mem }

func (l memLock) Close() error {
	l.m.set(func() { l.m.locked = false })
	return nil
}

// Space implements FS.
func (m *Mem) Space() (free, total int64, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return max(0, m.capacity-m.used()), m.capacity, nil
}

// Used returns the bytes that the files take, holes excepted.
func (m *Mem) Used() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.used()
}

func (m *Mem) used() (bytes int64) {
	for _, n := range m.names {
		bytes += int64(len(n.now.pages)) * pageSize
	}
	return bytes
}
