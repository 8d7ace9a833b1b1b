package disk

import (
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// osBulk is a Direct for several goroutines. Handing the processor to another thread costs a tenth of a large write,
// so it takes none where Linux allows: on space that is allocated and not cached. See journal/design/disk-calls.md.
type osBulk struct {
	osDirect
	writers *bulkWriters
}

// bulkWriters serve all of a directory's files. There are as many as there have been writes at once.
type bulkWriters struct {
	disk submissions

	mu   sync.Mutex
	idle []*asyncWriter
}

func (d *osFS) OpenBulk(name string) (Direct, error) {
	f, err := d.openLocked(name)
	if err != nil {
		return nil, err
	}
	return osBulk{f, &d.bulk}, nil
}

func (f osBulk) WriteSync(p []byte, off int64) error {
	began, disk := time.Now(), &f.writers.disk
	defer disk.noteRequest(began)
	if !disk.shown(began) {
		return f.osDirect.WriteSync(p, off)
	}
	w, err := f.writers.take()
	if err != nil { // a lack of descriptors must not stop the store
		return f.osDirect.WriteSync(p, off)
	}
	defer f.writers.put(w)
	return w.write(f.osDirect, p, off, disk)
}

// Close ends the idle writers. After the last file's last write, that is all of them.
func (f osBulk) Close() error {
	f.writers.mu.Lock()
	idle := f.writers.idle
	f.writers.idle = nil
	f.writers.mu.Unlock()
	var closing errgroup.Group // since each takes tens of milliseconds
	for _, w := range idle {
		closing.Go(w.async.Close)
	}
	return errors.Join(closing.Wait(), f.osDirect.Close())
}

func (b *bulkWriters) take() (*asyncWriter, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	last := len(b.idle) - 1
	if last < 0 {
		return newAsyncWriter()
	}
	w := b.idle[last]
	b.idle = b.idle[:last]
	return w, nil
}

func (b *bulkWriters) put(w *asyncWriter) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.idle = append(b.idle, w)
}
