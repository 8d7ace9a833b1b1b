package deputylog_test

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/storage/deputylog"
)

// interleave gives each log the same number of changes, in turn.
func (p process) interleave(changes int, logs ...*deputylog.Log) {
	p.Helper()
	for range changes {
		for _, l := range logs {
			if !appendNext(l) || !synced(l) {
				p.Fatalf("the log of unit %d has found no space among %d bytes", l.Name().Unit, p.Bytes())
			}
		}
	}
}

func (p process) beginEach(from, to cluster.UnitID) (logs []*deputylog.Log) {
	for unit := from; unit <= to; unit++ {
		logs = append(logs, p.begin(unit))
	}
	return logs
}

func TestAPageReadsOnlyItsOwnEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := start(t, disk.NewMem(1), 1<<30)
		logs := p.beginEach(1, 50)
		for range 20 {
			for _, l := range logs {
				p.addSmall(l, make([]byte, block))
			}
		}
		var read atomic.Int64
		p.disk.InterceptReads(func(_ string, _, length int64) error { read.Add(length); return nil })
		for _, l := range logs {
			if changes, _, err := l.Read(cluster.Head{}, 1<<20); err != nil || len(changes) < 20*block {
				t.Fatalf("a page has %d bytes: %v", len(changes), err)
			}
		}
		if read.Load() == 0 || read.Load() > p.Bytes() {
			t.Errorf("%d bytes were read, and the logs have %d", read.Load(), p.Bytes())
		}
	})
}

func TestDroppedLogsFreeTheirSpaceBesideOneThatLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 64 << 20
		p := start(t, disk.NewMem(1), limit)
		p.disk.SetLatency(time.Millisecond) // so that the disk, and not the scheduler, decides how fast writer and packer are
		light := p.begin(1)
		for round := range cluster.UnitID(8) {
			bulk := p.begin(2 + round)
			for range 48 {
				p.addSmall(bulk, make([]byte, 1<<20))
				p.addSmall(light, make([]byte, block))
			}
			bulk.Drop()
		}
		if time.Sleep(5 * time.Second); p.Bytes() > 8<<20 || p.disk.Used() > 9<<20 {
			t.Errorf("the files count as %d bytes, and take %d", p.Bytes(), p.disk.Used())
		}
		for _, l := range []*deputylog.Log{light, start(t, p.disk.Crash(), limit).Claim(light.Name())} {
			if changes, end, err := l.Read(cluster.Head{}, limit); len(changes) < 8*48*block || end != markAt(first+8*48) || l.InDoubt() {
				t.Errorf("the log has %d bytes, up to %v (%v)", len(changes), end, err)
			}
		}
		light.Drop()
		time.Sleep(time.Second)
		p.expectNoFiles()
	})
}

func TestPackingLosesNothingToReadersOrToAPowerCut(t *testing.T) {
	for seed := range uint64(8) {
		synctest.Test(t, func(t *testing.T) {
			random, p := rand.New(rand.NewPCG(seed, 0)), start(t, disk.NewMem(seed), 1<<30)
			logs := p.beginEach(1, 6)
			p.interleave(12, logs...)
			before, kept := p.Bytes(), logs[random.IntN(len(logs))]
			for _, l := range logs {
				if l != kept {
					l.Drop()
				}
			}
			p.disk.SetLatency(time.Millisecond)
			time.Sleep(time.Second)
			for range 10 {
				time.Sleep(time.Duration(random.IntN(3000)) * time.Microsecond)
				found := start(t, p.disk.Crash(), 1<<30).Claim(kept.Name())
				if p.readAll(found, first) != first+12 || found.InDoubt() || p.readAll(kept, first) != first+12 {
					t.Fatalf("seed %d: the log has lost changes", seed)
				}
			}
			if time.Sleep(time.Second); p.Bytes() > before/2 {
				t.Errorf("seed %d: %d of %d bytes are left", seed, p.Bytes(), before)
			}
		})
	}
}

func TestAFileThatCannotBePackedKeepsItsEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := start(t, disk.NewMem(1), 1<<30)
		logs := p.beginEach(1, 4)
		p.interleave(12, logs...)
		p.disk.FailSyncs(errors.New("the disk says no"))
		for _, l := range logs[1:] {
			l.Drop()
		}
		if time.Sleep(5 * time.Second); p.readAll(logs[0], first) != first+12 {
			t.Error("the log has lost changes")
		}
		logs[0].Drop()
		p.expectNoFiles()
	})
}

func TestOnlyLogsThatYieldGiveWayAndTheOldestFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, each = 32 << 20, 9
		p := start(t, disk.NewMem(1), limit)
		old := p.beginEach(1, 3)
		for _, l := range old {
			for range each {
				p.addSmall(l, make([]byte, 1<<20))
			}
		}
		old[0].SetYields(true)
		old[1].SetYields(true)
		old[2].SetYields(true)
		old[0].SetYields(false)

		live := p.begin(4)
		for range each {
			p.addSmall(live, make([]byte, 1<<20))
		}
		expectKept := func(want ...bool) {
			t.Helper()
			for i, l := range old {
				if _, kept := l.End(); kept != want[i] {
					t.Errorf("log %d is kept: %v", i, kept)
				}
			}
		}
		expectKept(true, false, true)
		for appendNext(live) && synced(live) {
		}
		expectKept(true, false, false)
		if time.Sleep(5 * time.Second); p.Bytes() > limit {
			t.Errorf("the files take %d bytes", p.Bytes())
		}
	})
}

// countedOpens is a directory that counts the files that are opened to be read, and those that still are open.
type countedOpens struct {
	disk.FS
	opened, open atomic.Int64
}

type countedClose struct {
	disk.File
	open *atomic.Int64
}

func (c *countedOpens) OpenToRead(name string) (disk.File, error) {
	file, err := c.FS.OpenToRead(name)
	c.opened.Add(1)
	c.open.Add(1)
	return countedClose{file, &c.open}, err
}

func (c countedClose) Close() error {
	c.open.Add(-1)
	return c.File.Close()
}

func TestPagesShareTheFilesThatTheyOpenForAShortTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		counts := &countedOpens{FS: disk.NewMem(1)}
		p := process{T: t, Files: run(t, counts, 1<<30)}
		logs := p.beginEach(1, 50)
		for range 60 {
			for _, l := range logs {
				p.addSmall(l, make([]byte, block))
			}
		}
		files, _ := counts.List()
		counts.opened.Store(0)
		for _, l := range logs {
			if changes, _, err := l.Read(cluster.Head{}, 1<<20); err != nil || len(changes) < 60*block {
				t.Fatalf("a page has %d bytes: %v", len(changes), err)
			}
		}
		if opened := counts.opened.Load(); opened != int64(len(files)) {
			t.Errorf("the files %q were opened %d times", files, opened)
		}
		if time.Sleep(2 * time.Second); counts.open.Load() != 0 {
			t.Errorf("%d files are still open", counts.open.Load())
		}
	})
}
