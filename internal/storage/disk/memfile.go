package disk

import (
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
)

const (
	pageSize   = 4096
	sectorSize = 512
)

// A page never changes once it is in an image, so images share pages.
type page [pageSize]byte

// zeroPage stands for room that is allocated but not written.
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
	unreported  error  // see FailWriteBack
}

func newInode(im image) *inode { return &inode{now: im, synced: im.clone()} }

func (n *inode) clone() *inode {
	return &inode{now: n.now.clone(), synced: n.synced.clone(), edits: slices.Clone(n.edits), serial: n.serial, unreported: n.unreported}
}

func (n *inode) edit(e edit) {
	n.serial++
	e.serial = n.serial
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
	return newInode(cut.now)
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

func (n *inode) grow(size int64) {
	if size > n.now.size {
		n.edit(edit{resize: true, at: size})
	}
}

type memFile struct {
	m    *Mem
	n    *inode
	name string
}

func (f *memFile) Close() error { return nil }

func (f *memFile) ReadAt(p []byte, off int64) (int, error) {
	if intercept := f.m.interceptor(); intercept != nil {
		if err := intercept(f.name, off, int64(len(p))); err != nil {
			return 0, err
		}
	}
	return f.read(p, off)
}

func (f *memFile) read(p []byte, off int64) (done int, err error) {
	f.m.mu.Lock()
	defer f.m.mu.Unlock()
	if rest := max(0, f.n.now.size-off); rest < int64(len(p)) {
		p, err = p[:rest], io.EOF
	}
	for done < len(p) {
		at := off + int64(done)
		done += copy(p[done:], f.n.now.page(at / pageSize)[at%pageSize:])
	}
	return done, err
}

func (f *memFile) TryReadAt(p []byte, off int64) bool {
	if !f.Cached(off, len(p)) {
		return false
	}
	_, err := f.read(p, off)
	return err == nil
}

func (f *memFile) WriteAt(p []byte, off int64) (int, error) {
	f.m.change()
	defer f.m.mu.Unlock()
	if len(p) == 0 {
		return 0, nil
	}
	if _, err := f.holes(off, int64(len(p))); err != nil {
		return 0, err
	}
	f.n.write(p, off)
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

func (f *memFile) Evict(_, _ int64) error { return nil }

func (f *memFile) Sync() error { return f.sync(func(edit) bool { return true }) }

func (f *memFile) WriteSync(p []byte, off int64) error {
	if off%Alignment != 0 || len(p)%Alignment != 0 {
		return syscall.EINVAL
	}
	if _, err := f.WriteAt(p, off); err != nil {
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
	if err := f.n.unreported; err != nil {
		f.n.unreported = nil
		return syncFailure(err)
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
