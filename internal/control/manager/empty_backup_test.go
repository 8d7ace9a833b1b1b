package manager

import (
	"strings"
	"testing"

	"causeway/internal/base/disk"
)

func TestTheBackupOfAnEmptyManagerIsNotRestored(t *testing.T) {
	backup, _ := newManager(Config{}).Backup()
	if err := Restore(disk.NewMem(1), nil, backup); err == nil || !strings.Contains(err.Error(), "had no log") {
		t.Errorf("got %v", err)
	}
}
