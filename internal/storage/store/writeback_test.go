package store

import (
	"bytes"
	"errors"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/disk"
)

// reopened returns a store whose files hold these ops, with nothing left to replay.
func reopened(t *testing.T, m *disk.Mem, ops ...Op) *Store {
	s := open(t, m, Options{})
	do(t, s, ops...)
	must(t, s.Close())
	return open(t, m, Options{})
}

func TestFailedWriteBackNeverShowsOldData(t *testing.T) {
	old := write(1, 0, ChunkBlocks, 1000)
	for name, op := range map[string]Op{
		"a held write":   write(1, 0, 1, 2000),
		"a larger write": write(1, 0, 2*maxHeldWrite, 2000),
		"a lost block":   {Kind: SetChunk, Unit: 1, Version: 2, Patch: true, Changed: Span(0, 1), Bad: Span(0, 1)},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := disk.NewMem(1)
				s := reopened(t, m, old)
				do(t, s, op)
				time.Sleep(2 * heldTime)
				m.FailWriteBack(syscall.EIO)
				m.DropCache()
				got := make([]byte, blockSize)
				if s.TryRead(1, 0, got) {
					t.Error("TryRead gave the block as it was before")
				}
				var corrupt *CorruptError
				if err := s.Read(1, 0, got); !errors.As(err, &corrupt) || bytes.Equal(got, old.Data.B[:blockSize]) {
					t.Errorf("Read gave the block as it was before, and %v", err)
				}
			})
		})
	}
}

func TestIdleStoreLearnsOfAFailedWriteBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, op := disk.NewMem(1), write(1, 0, 1, 2000)
		s := reopened(t, m, write(1, 0, ChunkBlocks, 1000))
		do(t, s, op)
		time.Sleep(2 * heldTime)
		m.FailWriteBack(syscall.EIO)
		m.DropCache()
		time.Sleep(30 * time.Second)
		if !s.Usage().Failed {
			t.Error("the store goes on")
		}
		_ = s.Close() // with the failure
		holds(t, open(t, m, Options{}), op)
	})
}

// errorForEach is a disk on which, as on Linux, a file's write error also reaches each
// direct descriptor that was opened before a sync had reported it.
type errorForEach struct {
	*disk.Mem
	unseen map[string]bool
}

type seeingFile struct {
	disk.File
	see func()
}

func (f seeingFile) Sync() error {
	f.see()
	return f.File.Sync()
}

type staleDirect struct{ disk.Direct }

func (staleDirect) WriteSync([]byte, int64) error { return syscall.EIO }

func (d errorForEach) Open(name string) (disk.File, error) {
	f, err := d.Mem.Open(name)
	if !d.unseen[name] {
		return f, err
	}
	return seeingFile{f, func() { delete(d.unseen, name) }}, err
}

func (d errorForEach) OpenBulk(name string) (disk.Direct, error) { return d.OpenDirect(name) }

func (d errorForEach) OpenDirect(name string) (disk.Direct, error) {
	f, err := d.Mem.OpenDirect(name)
	if d.unseen[name] {
		f = staleDirect{f}
	}
	return f, err
}

func TestRestartedStoreDoesNotMeetTheOldError(t *testing.T) {
	m := disk.NewMem(1)
	must(t, open(t, m, Options{}).Close())
	s := open(t, errorForEach{m, map[string]bool{dataName(0): true}}, Options{})
	must(t, try(s, write(1, 0, ChunkBlocks, 1000)))
}

func TestReadOfALostWriteHasTheStoreFindOutAtOnce(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(m *disk.Mem)
		stops bool
	}{
		"a failed write-back": {func(m *disk.Mem) { m.FailWriteBack(syscall.EIO); m.DropCache() }, true},
		"rot":                 {func(m *disk.Mem) { m.FlipBit(dataName(0), 0) }, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			m := disk.NewMem(1)
			s := reopened(t, m, write(1, 0, ChunkBlocks, 1000))
			do(t, s, write(1, 0, 2*maxHeldWrite, 2000))
			c.spoil(m)
			if bad := badBlocks(s, 0); !bad.Failed.Has(0) {
				t.Errorf("after %s, the block is given up before a sync", name)
			}
			synctest.Wait()
			if bad := badBlocks(s, 0); s.Usage().Failed != c.stops || !c.stops && (!bad.Blocks.Has(0) || !bad.Failed.Empty()) {
				t.Errorf("after %s, the store says %+v, and a read %+v", name, s.Usage(), bad)
			}
		})
	}
}

// slowToTell is a disk on which a direct write that has failed returns a minute late.
type slowToTell struct{ *disk.Mem }

type slowDirect struct{ disk.Direct }

func (d slowToTell) OpenBulk(name string) (disk.Direct, error) { return d.OpenDirect(name) }

func (d slowToTell) OpenDirect(name string) (disk.Direct, error) {
	f, err := d.Mem.OpenDirect(name)
	return slowDirect{f}, err
}

func (f slowDirect) WriteSync(p []byte, off int64) error {
	err := f.Direct.WriteSync(p, off)
	if err != nil {
		time.Sleep(time.Minute)
	}
	return err
}

// Linux tells each descriptor once, so staged writes must not share theirs with the checkpoint.
func TestACheckpointHearsOfALossThatAStagedWriteHeardFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := disk.NewMem(1)
		s, lost := open(t, slowToTell{m}, Options{}), write(1, 0, 1, 1000)
		do(t, s, lost)
		time.Sleep(checkpointAfter - time.Second)
		sums, err := m.Open(sumsName)
		must(t, err)
		must(t, sums.Sync()) // as the checkpoint may have, since it syncs its files side by side
		m.FailWriteBack(syscall.EIO)
		if try(s, write(1, minStaged, stagedBlocks, 2000)) == nil {
			t.Error("the staged write heard nothing")
		}
		holds(t, open(t, m.Crash(), Options{}), lost)
	})
}
