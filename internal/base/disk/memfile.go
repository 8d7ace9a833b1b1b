package disk

import (
	"cmp"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"
)

const (
	pageSize   = 4096
	sectorSize = 512
)

// A page never changes once it is in an image, so images share pages.
type page [pageSize]byte

// zeroPage stands for space that is allocated but not written.
var zeroPage page

type image struct {
	pages map[int64]*page
	size  int64
}

func (im image) clone() image { return image{maps.Clone(im.pages), im.size} }

func (im image) page(index int64) *page {
	if p := im.pages[index]; p != nil {
		return p
	}
	return &zeroPage
}

// edit replaces a page (with nil: by a hole), or if resize is set, the size.
type edit struct {
	serial int
	resize bool
	at     int64
	page   *page
	// direct means that it passed the cache by, so no write-back can lose it.
	direct bool
}

func (im *image) apply(e edit) {
	switch {
	case e.resize:
		im.size = e.at
	case e.page == nil:
		delete(im.pages, e.at)
	default:
		im.pages[e.at] = e.page
	}
}

type inode struct {
	now, synced image
	edits       []edit // what turns synced into now
	serial      int    // of the latest edit
	failures    writeBackFailures
	// hidden has what the disk holds of each page that the cache has otherwise, and takes for clean.
	hidden map[int64]*page
	// bad has the offsets of the sectors that cannot be read until they are written, and how long a read of each takes.
	bad map[int64]time.Duration
}

func newInode(im image) *inode {
	return &inode{now: im, synced: im.clone(), hidden: map[int64]*page{}, bad: map[int64]time.Duration{}}
}

func (n *inode) clone() *inode {
	return &inode{now: n.now.clone(), synced: n.synced.clone(), edits: slices.Clone(n.edits), serial: n.serial, failures: n.failures,
		hidden: maps.Clone(n.hidden), bad: maps.Clone(n.bad)}
}

func (n *inode) edit(e edit) {
	n.serial++
	e.serial = n.serial
	if !e.resize {
		delete(n.hidden, e.at)
		maps.DeleteFunc(n.bad, func(off int64, _ time.Duration) bool { return off/pageSize == e.at })
	}
	n.now.apply(e)
	n.edits = append(n.edits, e)
}

func (n *inode) crash(r *rand.Rand, keep float64) *inode {
	im := n.synced.clone()
	for _, e := range n.edits {
		if r.Float64() >= keep {
			continue
		}
		if e.page != nil && r.Float64() >= keep {
			torn := *im.page(e.at)
			for at := 0; at < pageSize; at += sectorSize {
				if r.IntN(2) == 0 {
					copy(torn[at:at+sectorSize], e.page[at:])
				}
			}
			e.page = &torn
		}
		im.apply(e)
	}
	cut := &inode{now: im}
	cut.truncate(im.size)
	left := newInode(cut.now)
	maps.Copy(left.bad, n.bad)
	return left
}

// unreadable reports whether a range has a bad sector, and how long the disk tries to read it.
func (n *inode) unreadable(from, to int64) (struggle time.Duration, bad bool) {
	for off, takes := range n.bad {
		if from < off+sectorSize && off < to {
			struggle, bad = struggle+takes, true
		}
	}
	return struggle, bad
}

// wholePages widens a range to what the cache reads for it.
func wholePages(from, to int64) (int64, int64) {
	return from / pageSize * pageSize, (to + pageSize - 1) / pageSize * pageSize
}

func (n *inode) truncate(size int64) {
	var beyond []int64
	for i := range n.now.pages {
		if i*pageSize >= size {
			beyond = append(beyond, i)
		}
	}
	slices.Sort(beyond)
	n.edit(edit{resize: true, at: size})
	for _, i := range beyond {
		n.edit(edit{at: i})
	}
	if n.now.pages[size/pageSize] != nil {
		n.write(zeroPage[size%pageSize:], size)
	}
}

// write changes pages, but not the size.
func (n *inode) write(p []byte, off int64) {
	for len(p) > 0 {
		fresh := *n.now.page(off / pageSize)
		done := copy(fresh[off%pageSize:], p)
		n.edit(edit{at: off / pageSize, page: &fresh})
		p, off = p[done:], off+int64(done)
	}
}

// evict lets a range show what the disk holds. A length of zero means to the file's end.
func (n *inode) evict(off, length int64) {
	for i, p := range n.hidden {
		if i*pageSize >= off && (length == 0 || (i+1)*pageSize <= off+length) {
			n.now.pages[i] = p
			delete(n.hidden, i)
		}
	}
}

func (n *inode) grow(size int64) {
	if size > n.now.size {
		n.edit(edit{resize: true, at: size})
	}
}

type memFile struct {
	m    *Mem
	n    *inode
	name string
	told int // how many of the inode's failures it has reported, or another had before it was opened
}

// writeBackFailures is Linux's errseq_t: see FailWriteBack.
type writeBackFailures struct {
	count, told int // told is the most that any descriptor has reported
	last        error
}

func (f *memFile) Close() error { return nil }

func (f *memFile) ReadAt(p []byte, off int64) (int, error) { return f.readAt(p, off, false) }

func (f *memFile) readAt(p []byte, off int64, direct bool) (int, error) {
	if intercept := f.m.interceptor(); intercept != nil {
		if err := intercept(f.name, off, int64(len(p))); err != nil {
			return 0, err
		}
	}
	if struggle, bad := f.unreadable(off, len(p), direct); bad {
		time.Sleep(struggle)
		return 0, syscall.EIO
	}
	return f.read(p, off, direct)
}

func (f *memFile) unreadable(off int64, length int, direct bool) (struggle time.Duration, bad bool) {
	from, to := off, off+int64(length)
	if !direct {
		from, to = wholePages(from, to)
	}
	f.m.mu.Lock()
	defer f.m.mu.Unlock()
	return f.n.unreadable(from, to)
}

func (f *memFile) read(p []byte, off int64, direct bool) (done int, err error) {
	f.m.mu.Lock()
	defer f.m.mu.Unlock()
	if rest := max(0, f.n.now.size-off); rest < int64(len(p)) {
		p, err = p[:rest], io.EOF
	}
	for done < len(p) {
		at := off + int64(done)
		from := f.n.now.page(at / pageSize)
		if direct {
			from = cmp.Or(f.n.hidden[at/pageSize], from)
		}
		done += copy(p[done:], from[at%pageSize:])
	}
	return done, err
}

func (f *memFile) TryReadAt(p []byte, off int64) bool {
	if !f.Cached(off, len(p)) {
		return false
	}
	_, err := f.read(p, off, false)
	return err == nil
}

func (f *memFile) WriteAt(p []byte, off int64) (int, error) { return f.writeAt(p, off, false) }

func (f *memFile) writeAt(p []byte, off int64, direct bool) (int, error) {
	f.m.change()
	defer f.m.mu.Unlock()
	if len(p) == 0 {
		return 0, nil
	}
	if _, err := f.holes(off, int64(len(p))); err != nil {
		return 0, err
	}
	for _, edge := range [...]int64{off, off + int64(len(p))} { // the rest of a page is read first
		if _, bad := f.n.unreadable(wholePages(edge, edge)); bad && edge%pageSize != 0 {
			return 0, syscall.EIO
		}
	}
	before := len(f.n.edits)
	f.n.write(p, off)
	for i := before; i < len(f.n.edits); i++ {
		f.n.edits[i].direct = direct
	}
	f.n.grow(off + int64(len(p)))
	return len(p), nil
}

// holes returns a range's missing pages, or ErrFull if they would not fit.
func (f *memFile) holes(off, length int64) (missing []int64, err error) {
	for i := off / pageSize; i*pageSize < off+length; i++ {
		if f.n.now.pages[i] == nil {
			missing = append(missing, i)
		}
	}
	if len(missing) > 0 && f.m.used()+int64(len(missing))*pageSize > f.m.capacity {
		return nil, ErrFull
	}
	return missing, nil
}

// Holes counts the pages in a range of one of this disk's files that have no space yet.
func (m *Mem) Holes(f File, off, length int64) (int, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	missing, err := f.(*memFile).holes(off, length)
	return len(missing), err
}

func (f *memFile) Allocate(off, length int64) error {
	f.m.change()
	defer f.m.mu.Unlock()
	missing, err := f.holes(off, length)
	if err != nil {
		return err
	}
	for _, i := range missing {
		f.n.edit(edit{at: i, page: &zeroPage})
	}
	f.n.grow(off + length)
	return nil
}

func (f *memFile) Shares(from int64) (bool, int64, error) { return false, from, nil }

func (f *memFile) Punch(off, length int64) error {
	f.m.change()
	defer f.m.mu.Unlock()
	for end := min(off+length, f.n.now.size); off < end; {
		step := min(end-off, pageSize-off%pageSize)
		switch {
		case f.n.now.pages[off/pageSize] == nil:
		case step == pageSize:
			f.n.edit(edit{at: off / pageSize})
		default:
			f.n.write(zeroPage[:step], off)
		}
		off += step
	}
	return nil
}

func (f *memFile) Truncate(size int64) error {
	f.m.change()
	defer f.m.mu.Unlock()
	f.n.truncate(size)
	return nil
}

func (f *memFile) Size() (size int64, err error) {
	f.m.set(func() { size = f.n.now.size })
	return size, nil
}

func (f *memFile) WriteBack(int64, ...int64) error { return nil }

func (f *memFile) Evict(off, length int64) error {
	f.m.set(func() { f.n.evict(off, length) })
	return nil
}

func (f *memFile) Sync() error { return f.sync(func(edit) bool { return true }) }

func (f *memFile) WriteSync(p []byte, off int64) error {
	if off%Alignment != 0 || len(p)%Alignment != 0 {
		return syscall.EINVAL
	}
	var wait func(string)
	if f.m.set(func() { wait = f.m.writeWait }); wait != nil {
		wait(f.name)
	}
	if _, err := f.writeAt(p, off, true); err != nil {
		return err
	}
	return f.sync(func(e edit) bool {
		return e.resize || e.at*pageSize >= off && e.at*pageSize < off+int64(len(p))
	})
}

// sync makes durable the edits that came before the call and that it covers.
func (f *memFile) sync(covers func(edit) bool) error {
	var upTo int
	f.m.set(func() { upTo = f.n.serial })
	if err := f.m.awaitSync(); err != nil {
		return err
	}
	f.m.change()
	defer f.m.mu.Unlock()
	if failures := &f.n.failures; f.told < failures.count {
		f.told, failures.told = failures.count, failures.count
		return syncFailure(failures.last)
	}
	left := f.n.edits[:0]
	for _, e := range f.n.edits {
		if e.serial <= upTo && covers(e) {
			f.n.synced.apply(e)
		} else {
			left = append(left, e)
		}
	}
	clear(f.n.edits[len(left):])
	f.n.edits = left
	return nil
}
