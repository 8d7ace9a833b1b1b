package store

import (
	"bytes"
	"io"
	"testing"

	"causeway/internal/base/disk"
)

// A frame that is larger than the buffer is asked for at once, at a length that the disk would refuse.
func TestAReadPastTheCacheMayHaveAnyLength(t *testing.T) {
	m, want := disk.OS(t.TempDir()), bytes.Repeat([]byte("0123456789abcdef"), 3*frameTarget/16)
	must(t, disk.WriteFile(m, "index", want))
	got := make([]byte, 2*frameTarget+7)
	must(t, readFromDisk(m, "index", int64(len(want)), func(r io.Reader) error {
		_, err := io.ReadFull(r, got)
		return err
	}))
	if !bytes.HasPrefix(want, got) {
		t.Error("it read other bytes")
	}
}
