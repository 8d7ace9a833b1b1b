package server

import (
	"slices"
	"testing"

	"causeway/internal/storage/disk"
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
