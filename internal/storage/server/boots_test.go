package server

import (
	"slices"
	"testing"

	"causeway/internal/base/disk"
)

func TestAStartAndAStopAreRecordedWithoutNewRoom(t *testing.T) {
	m := disk.NewMem(1)
	for start := range 5 {
		b, err := recordBoot(m, "s1", false)
		if err != nil {
			t.Fatalf("start %d: %v", start, err)
		}
		if err := recordStop(m, "s1", b.latest()); err != nil {
			t.Fatalf("stop %d: %v", start, err)
		}
		saved, err := readBoots(m.Crash(), "", "s1")
		if err != nil || !slices.Equal(saved.Nonces, b.Nonces) || saved.Stopped != b.latest() {
			t.Fatalf("after a power loss the disk has %+v (%v)", saved, err)
		}
		m.SetCapacity(1)
	}
}

// fullWithoutSpares returns a full disk with one start recorded, as c42e6f0d leaves it.
func fullWithoutSpares(t *testing.T) *disk.Mem {
	m := disk.NewMem(1)
	if _, err := recordBoot(m, "s1", false); err != nil {
		t.Fatal(err)
	}
	for _, file := range []string{bootsFile, bootsCopy} {
		_ = m.Remove(file + ".tmp") // there may be none
	}
	m.SetCapacity(1)
	return m
}

func TestAStartIsRecordedOnAFullDiskThatHasNoSpares(t *testing.T) {
	for _, lost := range []string{bootsFile, bootsCopy} {
		m := fullWithoutSpares(t)
		b, err := recordBoot(m, "s1", false)
		if err != nil {
			t.Fatal(err)
		}
		m = m.Crash()
		if err := m.Remove(lost); err != nil {
			t.Fatal(err)
		}
		saved, err := readBoots(m, "", "s1")
		if err != nil || !slices.Equal(saved.Nonces, b.Nonces) {
			t.Errorf("without %s the disk has %+v (%v)", lost, saved, err)
		}
	}
}

func TestTheOnlyRecordOfStartsIsNotOverwrittenInPlace(t *testing.T) {
	m := fullWithoutSpares(t)
	if err := m.Remove(bootsCopy); err != nil {
		t.Fatal(err)
	}
	_, failure := recordBoot(m, "s1", false)
	saved, err := readBoots(m, "", "s1")
	if failure == nil || err != nil || len(saved.Nonces) != 1 {
		t.Errorf("the start gave %v, and the disk has %+v (%v)", failure, saved, err)
	}
}

func TestAStartIsRecordedOnAFullDiskThoughOneRecordIsDamaged(t *testing.T) {
	for _, damaged := range []string{bootsFile, bootsCopy} {
		m := fullWithoutSpares(t)
		if err := disk.Overwrite(m, damaged, []byte("rot")); err != nil {
			t.Fatal(err)
		}
		_, err := recordBoot(m, "s1", false)
		m = m.Crash()
		if err != nil || !outlastsCrash(m, bootsFile) || !outlastsCrash(m, bootsCopy) {
			t.Errorf("%s was not mended: %v", damaged, err)
		}
	}
}
