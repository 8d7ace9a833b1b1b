package disk

import (
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"testing"

	"causeway/internal/base/buf"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func write(t *testing.T, f File, fill byte, off, n int) {
	t.Helper()
	_, err := f.WriteAt(bytes.Repeat([]byte{fill}, n), int64(off))
	must(t, err)
}

func TestMemAndOSAgree(t *testing.T) {
	for name, directory := range map[string]FS{"mem": NewMem(1), "os": OS(t.TempDir())} {
		t.Run(name, func(t *testing.T) {
			lock, err := directory.Lock()
			must(t, err)
			if _, err := directory.Lock(); !errors.Is(err, ErrLocked) {
				t.Errorf("a second lock gave %v", err)
			}
			if _, err := directory.Open("a"); !errors.Is(err, fs.ErrNotExist) {
				t.Errorf("a missing file gave %v", err)
			}
			f, err := directory.Create("a")
			must(t, err)
			direct, err := directory.OpenDirect("a")
			must(t, err)
			write(t, f, 1, 100, 12000)
			must(t, direct.WriteSync(bytes.Repeat([]byte{2}, 1+Alignment)[1:], Alignment))
			must(t, f.Punch(200, 300))
			must(t, f.Truncate(10000))
			must(t, f.Allocate(0, 20000))
			must(t, errors.Join(f.WriteBack(0, 8192, 20000), f.Sync(), f.Close(), direct.Close(), directory.Rename("a", "b"), lock.Close()))

			want := make([]byte, 20000)
			copy(want[100:], bytes.Repeat([]byte{1}, 9900))
			copy(want[Alignment:], bytes.Repeat([]byte{2}, Alignment))
			clear(want[200:500])
			if got, err := ReadFile(directory, "b"); err != nil || !bytes.Equal(got, want) {
				t.Errorf("the file has other content (%v)", err)
			}
			if names, err := directory.List(); err != nil || !slices.Equal(names, []string{"b"}) {
				t.Errorf("List gave %v, %v", names, err)
			}
		})
	}
}

func TestCrashLosesOnlyWhatIsNotSynced(t *testing.T) {
	m := NewMem(1)
	must(t, WriteFile(m, "a", bytes.Repeat([]byte{1}, 3*pageSize)))
	f, err := m.Open("a")
	must(t, err)
	direct, err := m.OpenDirect("a")
	must(t, err)
	write(t, f, 2, 0, 3*pageSize)
	must(t, direct.WriteSync(bytes.Repeat([]byte{3}, pageSize), 2*pageSize))
	var lost, kept, torn, reordered bool
	for range 200 {
		got, err := ReadFile(m.Clone().Crash(), "a")
		must(t, err)
		first, second := bytes.Count(got[:pageSize], []byte{2}), bytes.Count(got[pageSize:], []byte{2})
		if first%sectorSize != 0 || bytes.Count(got, []byte{3}) != pageSize || bytes.Contains(got, []byte{0}) {
			t.Fatal("a crash split a sector or lost synced data")
		}
		lost, kept = lost || first+second == 0, kept || first+second == 2*pageSize
		torn, reordered = torn || first%pageSize != 0, reordered || first == 0 && second > 0
	}
	if !lost || !kept || !torn || !reordered {
		t.Errorf("lost %v, kept %v, torn %v, reordered %v", lost, kept, torn, reordered)
	}
}

func TestWriteFileIsAtomic(t *testing.T) {
	m := NewMem(1)
	before, after := bytes.Repeat([]byte("old"), 3000), bytes.Repeat([]byte("new!"), 3000)
	must(t, WriteFile(m, "a", before))
	crashes := func(allowed ...[]byte) {
		for range 50 {
			got, err := ReadFile(m.Crash(), "a")
			if err != nil || !slices.ContainsFunc(allowed, func(b []byte) bool { return bytes.Equal(b, got) }) {
				t.Fatalf("a crash left %d other bytes (%v)", len(got), err)
			}
		}
	}
	m.Observe(func() { crashes(before, after) })
	must(t, WriteFile(m, "a", after))
	crashes(after)

	m.Observe(nil)
	m.SetCapacity(m.Used())
	if err := WriteFile(m, "a", before); !errors.Is(err, ErrFull) {
		t.Errorf("a full disk gave %v", err)
	}
	crashes(after)
}

// TestLogWritesReachTheFile makes writes that can be asynchronous, and others that must wait: to new space, and over cached pages.
func TestLogWritesReachTheFile(t *testing.T) {
	directory := OS(t.TempDir())
	f, err := directory.Create("a")
	must(t, err)
	log, err := directory.OpenLog("a")
	must(t, err)
	want := buf.Get(8 * Alignment).B
	for round := range byte(6) {
		for i := range 8 {
			block := want[i*Alignment:][:Alignment]
			copy(block, bytes.Repeat([]byte{round, byte(i)}, Alignment/2))
			must(t, log.WriteSync(block, int64(i*Alignment)))
		}
		if round%2 == 1 {
			if got, err := ReadFile(directory, "a"); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("the file has other content after round %d (%v)", round, err)
			}
		}
	}
	must(t, errors.Join(log.Close(), f.Close()))
}

func TestWriteEachNamesItsFailure(t *testing.T) {
	directory := OS(t.TempDir())
	f, err := directory.Create("a")
	must(t, err)
	err = directory.WriteEach([]Write{{f, []byte("ab"), 0}, {f, []byte("c"), 1}, {f, []byte("d"), -1}, {f, []byte("e"), 0}})
	if got, _ := ReadFile(directory, "a"); err == nil || string(got) != "ac" {
		t.Errorf("the file holds %q, and the error is %v", got, err)
	}
	must(t, f.Close())
}

func TestQueueReadsMoreThanItsDepthAtOnce(t *testing.T) {
	directory := OS(t.TempDir())
	f, err := directory.Create("a")
	must(t, err)
	const blocks = 3 * QueueDepth
	for i := range blocks {
		write(t, f, byte(i), i*Alignment, Alignment)
	}
	q := directory.NewQueue(nil, slog.Default())
	uncached, err := q.Open("a")
	must(t, errors.Join(err, f.Sync(), f.Evict(0, 0), f.Close()))
	var reads sync.WaitGroup
	for i := range blocks + 1 {
		p := buf.Get(Alignment).B
		reads.Add(1)
		uncached.StartRead(p, int64(i*Alignment), func(n int) {
			defer reads.Done()
			// A file system that is in memory refuses them all.
			if n > 0 && (i == blocks || !bytes.Equal(p, bytes.Repeat([]byte{byte(i)}, n))) {
				t.Errorf("block %d gave %d other bytes", i, n)
			}
		})
	}
	reads.Wait()
	must(t, q.Close())
}
