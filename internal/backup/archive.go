package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"

	"causeway/internal/backup/place"
	"causeway/internal/base/buf"
	"causeway/internal/control/placement"
)

const (
	// packsAtOnce bounds the memory, and hides a distant server's round trips.
	packsAtOnce = 12
	// segmentsAtOnce bounds what is read again after an interruption.
	segmentsAtOnce = 4
	// questionsAtOnce bounds the calls that move no data.
	questionsAtOnce = 16
)

// Watcher is how a command's user follows it. Its counts may be read at any time.
type Watcher struct {
	// Done and Total are bytes. Total grows as work is found.
	Done, Total atomic.Int64
	// Note gets a sentence that the user should see. Any goroutine may call it.
	Note func(sentence string)
}

// Notef words a note.
func (w *Watcher) Notef(format string, args ...any) { w.Note(fmt.Sprintf(format, args...)) }

// Archive is what one place has under one volume's name.
type Archive struct {
	*Watcher
	// Keys open the encrypted backups. Restore needs them, and with them Verify also decrypts. Set them before any call.
	Keys   Identities
	place  place.Place
	volume string
	turns  chan struct{} // has a token for each pack in memory
}

// Open returns a volume's archive, which may be empty.
func Open(p place.Place, volume string, w *Watcher) (*Archive, error) {
	if err := placement.CheckVolumeName(volume); err != nil {
		return nil, err
	}
	return &Archive{w, nil, p, volume, make(chan struct{}, packsAtOnce)}, nil
}

// Volumes returns, in order, the names that may have backups in a place.
func Volumes(ctx context.Context, p place.Place) (names []string, _ error) {
	entries, err := list(ctx, p, "")
	for entry := range entries {
		name, isDirectory := strings.CutSuffix(entry, "/")
		if isDirectory && placement.CheckVolumeName(name) == nil {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names, err
}

// BadObject is the error for an object that is missing, damaged or unreadable.
type BadObject struct {
	Name  string
	Cause error
}

func (e *BadObject) Unwrap() error { return e.Cause }

// IsDamage reports whether another try would find the same fault.
func (e *BadObject) IsDamage() bool { return isDamage(e) }

func (e *BadObject) Error() string {
	switch {
	case errors.Is(e.Cause, fs.ErrNotExist):
		return e.Name + " is missing"
	case isDamage(e):
		return fmt.Sprintf("%s is damaged (%v)", e.Name, e.Cause)
	}
	return fmt.Sprintf("%s cannot be read (%v)", e.Name, e.Cause)
}

// isDamage tells what is wrong with an object from what may be wrong only with the way to it.
func isDamage(err error) bool {
	wrongContent := errors.Is(err, errChecksum) || errors.Is(err, errInvalid) || errors.Is(err, errUndecryptable) || errors.Is(err, place.ErrTooLarge)
	missing := errors.Is(err, fs.ErrNotExist) || errors.Is(err, errNotPresent)
	return wrongContent || missing || errors.Is(err, syscall.EIO) || errors.Is(err, errFoundDamaged)
}

func list(ctx context.Context, p place.Place, dir string) (map[string]int64, error) {
	sizes, err := p.List(ctx, dir)
	if err != nil {
		return nil, fmt.Errorf("cannot list %s: %w", p.Name(dir), err)
	}
	return sizes, nil
}

func (a *Archive) recordsDir() string { return a.volume + "/backups" }

func (a *Archive) recordKey(id, suffix string) string { return a.recordsDir() + "/" + id + suffix }

func (a *Archive) dataDir() string { return a.volume + "/data" }

func (a *Archive) segmentDir(segment int64) string { return fmt.Sprint(a.dataDir(), "/", segment) }

func (a *Archive) objectKey(segment int64, name string) string {
	return a.segmentDir(segment) + "/" + name
}

func (a *Archive) bad(key string, cause error) error {
	if cause == nil {
		return nil
	}
	return &BadObject{a.place.Name(key), cause}
}

func (a *Archive) put(ctx context.Context, key string, data []byte) error {
	return a.stored(key, a.place.Put(ctx, key, data))
}

// stored words the outcome of storing an object.
func (a *Archive) stored(key string, err error) error {
	if err != nil {
		return fmt.Errorf("cannot store %s: %w", a.place.Name(key), err)
	}
	return nil
}

func (a *Archive) remove(ctx context.Context, key string) error {
	if err := a.place.Delete(ctx, key); err != nil {
		return fmt.Errorf("cannot delete %s: %w", a.place.Name(key), err)
	}
	return nil
}

func (a *Archive) writeRecord(ctx context.Context, r *record, suffix string) error {
	data, err := r.encode()
	if err != nil {
		return err
	}
	return a.put(ctx, a.recordKey(r.ID, suffix), data)
}

func (a *Archive) readRecord(ctx context.Context, id, suffix string) (*record, error) {
	key := a.recordKey(id, suffix)
	data, err := a.place.Get(ctx, key, nil)
	if err != nil {
		return nil, a.bad(key, err)
	}
	r, err := decodeRecord(data)
	if err == nil && (r.ID != id || r.Volume != a.volume) {
		r, err = nil, fmt.Errorf("%w: it is backup %s of volume %s", errInvalid, r.ID, r.Volume)
	}
	return r, a.bad(key, err)
}

func (a *Archive) readObject(ctx context.Context, segment int64, name string, into []byte) ([]byte, error) {
	key := a.objectKey(segment, name)
	data, err := a.place.Get(ctx, key, into)
	if err == nil && !matches(name, data) {
		err = errChecksum
	}
	return data, a.bad(key, err)
}

// readIndex takes an empty name for a segment with no data.
func (a *Archive) readIndex(ctx context.Context, segment int64, name string) (index, error) {
	if name == "" {
		return nil, nil
	}
	data, err := a.readIndexObject(ctx, segment, name)
	if err != nil {
		return nil, err
	}
	x, err := decodeIndex(data, segment)
	return x, a.bad(a.objectKey(segment, name), err)
}

func (a *Archive) readPack(ctx context.Context, segment int64, p pack, into []byte) ([]byte, error) {
	data, err := a.readObject(ctx, segment, p.Name, into)
	if err == nil && int64(len(data)) != p.Size {
		err = a.bad(a.objectKey(segment, p.Name), errInvalid)
	}
	return data, err
}

// withData reads a pack, decrypts it if need be, and lends f its data.
func (a *Archive) withData(ctx context.Context, segment int64, p pack, memory []byte, f func(data []byte) error) error {
	stored, err := a.readPack(ctx, segment, p, memory)
	if err != nil {
		return err
	}
	err = a.Keys.withOpened(p, stored, f)
	if errors.Is(err, errNoKey) || errors.Is(err, errUndecryptable) {
		return a.bad(a.objectKey(segment, p.Name), err)
	}
	return err
}

// withMemory lends f the room for a pack, once fewer than packsAtOnce are in memory.
func (a *Archive) withMemory(p pack, f func(memory []byte) error) error {
	a.turns <- struct{}{}
	defer func() { <-a.turns }()
	memory := buf.Get(int(p.Size))
	defer memory.Release()
	return f(memory.B)
}

// each calls f for 0 up to count, several at once, until one fails.
func each[N int | int64](ctx context.Context, count N, atOnce int, f func(context.Context, N) error) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for i := N(0); i < count && running.Err() == nil; i++ {
		group.Go(func() error { return f(running, i) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
