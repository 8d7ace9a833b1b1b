package manager

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

func floorAt(seq uint64) earlyFloor { return earlyFloor{3, wire.Floor{Unit: 1, Epoch: 2, Seq: seq}} }

func (f *receiptFiles) appendOne(of cluster.Nonce, seq uint64) {
	f.append(appendFloor(make([]byte, frameHeader), floorAt(seq)), of)
}

func expectFound(t *testing.T, directory disk.FS, want ...earlyFloor) *receiptFiles {
	t.Helper()
	f := new(receiptFiles)
	if found := f.open(directory); !slices.Equal(found.Early, want) || f.failure != nil {
		t.Fatalf("the files have %+v, want %+v: %v", found.Early, want, f.failure)
	}
	return f
}

func TestATornFrameCostsOnlyItsOwnReceipts(t *testing.T) {
	directory := disk.NewMem(1)
	f := expectFound(t, directory)
	f.appendOne(7, 1)
	f.appendOne(7, 2)
	check(t, f.inUse.Truncate(f.inUse.size-1))
	expectFound(t, directory, floorAt(1)).appendOne(7, 3)
	expectFound(t, directory, floorAt(3)).appendOne(8, 4)
	expectFound(t, directory) // it has served two clusters
}

func TestAFileOfReceiptsIsEmptiedOnlyOnceItsFloorsAreSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := disk.NewMem(1)
		f := expectFound(t, directory)
		f.appendOne(7, 1)
		time.Sleep(oldReceiptFile)
		if f.takeTurn(func() error { return disk.ErrFull }) == nil {
			t.Error("a failed save is not reported")
		}
		expectFound(t, directory, floorAt(1))
		check(t, f.takeTurn(func() error { return nil }))
		expectFound(t, directory)
		f.appendOne(7, 2)
		check(t, f.takeTurn(func() error { return errors.New("nothing is due") }))
		expectFound(t, directory, floorAt(2))
	})
}

func TestARoundWaitsForItsReceiptsButNotForAHungDisk(t *testing.T) {
	var u unsavedReceipts
	answered := 0
	answer := func() { answered++ }
	expect := func(want int, when string) {
		if t.Helper(); answered != want {
			t.Fatalf("%s, %d rounds are answered", when, answered)
		}
	}
	u.afterSaving(answer)
	expect(1, "with nothing to save")
	u.add(floorAt(1))
	u.afterSaving(answer)
	u.beginWrite(nil)
	u.afterSaving(answer) // it may have been shown that receipt
	u.add(floorAt(2))
	u.afterSaving(answer)
	expect(1, "during the first write")
	u.endWrite()
	expect(3, "after the first write")
	u.beginWrite(nil)
	u.stopWaiting()
	u.add(floorAt(3))
	u.afterSaving(answer)
	expect(5, "while the second write hangs")
}
