package disk

import (
	"errors"
	"syscall"
	"testing"
)

func TestAFileIsReplacedThoughAKilledProcessLostAWriteToItsSpare(t *testing.T) {
	for name, replace := range map[string]func(FS, string, []byte) error{"SwapIn": SwapIn, "WriteFile": WriteFile} {
		m := NewMem(1)
		if err := WriteFile(m, "f", []byte("old")); err != nil {
			t.Fatal(err)
		}
		spare, err := m.Create("f.tmp")
		if err == nil {
			_, err = spare.WriteAt([]byte("lost"), 0)
		}
		if err != nil {
			t.Fatal(err)
		}
		m.FailWriteBack(syscall.EIO)
		m = m.Clone()
		if err := errors.Join(replace(m, "f", []byte("new")), m.SyncDir()); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		if got, err := ReadFile(m.Crash(), "f"); string(got) != "new" {
			t.Errorf("%s left %q, with error %v", name, got, err)
		}
	}
}
