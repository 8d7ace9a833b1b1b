package disk

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"causeway/internal/base/buf"
)

// Some of the writes can be asynchronous, and others must wait: to new space, and over cached pages.
func TestBulkWritesAtOnceReachTheFile(t *testing.T) {
	const writers, size = 8, 16 * Alignment
	directory := OS(t.TempDir())
	f, err := directory.Create("a")
	must(t, err)
	bulk, err := directory.OpenBulk("a")
	must(t, err)
	want := buf.Get(writers * size).B
	for round := range byte(9) {
		var writes errgroup.Group
		for i := range writers {
			part := want[i*size:][:size]
			copy(part, bytes.Repeat([]byte{round, byte(i)}, size/2))
			writes.Go(func() error { return bulk.WriteSync(part, int64(i*size)) })
		}
		must(t, writes.Wait())
		if round%3 == 2 {
			got, err := ReadFile(directory, "a")
			if err != nil || !bytes.Equal(got, want) {
				t.Fatalf("the file has other content after round %d (%v)", round, err)
			}
		}
	}
	if bulk.WriteSync(want, -Alignment) == nil {
		t.Error("a write before the file's start succeeded")
	}
	must(t, errors.Join(bulk.Close(), f.Close()))
}

// The lock must be that of the descriptor that writes, since only that one outlives a killed process.
func TestABulkFileIsLockedWhileItCanBeWritten(t *testing.T) {
	directory := OS(t.TempDir())
	must(t, WriteFile(directory, "a", []byte{1}))
	bulk, err := directory.OpenBulk("a")
	must(t, err)
	unfinished, err := unix.Dup(int(bulk.(osBulk).Fd()))
	must(t, errors.Join(err, bulk.Close()))
	next, err := os.Open(bulk.(osBulk).Name())
	must(t, err)
	lock := func() error { return unix.Flock(int(next.Fd()), unix.LOCK_EX|unix.LOCK_NB) }
	if err := lock(); !errors.Is(err, unix.EWOULDBLOCK) {
		t.Errorf("locking it beside an unfinished write gave %v", err)
	}
	must(t, errors.Join(unix.Close(unfinished), lock(), next.Close()))
}
