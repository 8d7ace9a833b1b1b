package store

import (
	"bytes"
	"sync"
	"testing"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, fs disk.FS, o Options) *Store {
	t.Helper()
	s, err := Open(fs, o)
	must(t, err)
	t.Cleanup(func() { _ = s.Close() })
	return s
}

// try submits an op and waits for it.
func try(s *Store, op Op) error {
	done := make(chan error, 1)
	op.Done = func(err error) { done <- err }
	if err := s.Submit(op); err != nil {
		return err
	}
	return <-done
}

// do submits ops all at once and waits for them.
func do(t testing.TB, s *Store, ops ...Op) {
	t.Helper()
	var wg sync.WaitGroup
	for _, op := range ops {
		wg.Add(1)
		op.Done = func(err error) {
			if err != nil {
				t.Error(err)
			}
			wg.Done()
		}
		must(t, s.Submit(op))
	}
	wg.Wait()
}

// write makes an op that writes blocks tagged from tag on.
func write(u cluster.UnitID, off int64, blocks int, tag uint64) Op {
	return Op{Kind: Write, Unit: u, Offset: off, Data: tagged(blocks, tag), Version: Version(tag), Head: cluster.Head{Seq: tag}}
}

// holds checks that the store has what a Write wrote.
func holds(t testing.TB, s *Store, op Op) {
	t.Helper()
	got := make([]byte, len(op.Data.B))
	must(t, s.Read(op.Unit, op.Offset, got))
	if !bytes.Equal(got, op.Data.B) {
		t.Fatalf("unit %v holds other data at %d", op.Unit, op.Offset)
	}
}
