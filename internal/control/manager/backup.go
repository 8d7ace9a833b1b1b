package manager

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/control/consensus"
	"causeway/internal/control/placement"
)

// A backup is this line, the state's snapshot, and the SHA-256 of both.
// placement/restore.go says why restoring an old one is safe.
const backupHeader = "causeway managers' backup 1\n"

// Backup returns the state as this manager has applied it, and its epoch.
func (m *Manager) Backup() (backup []byte, epoch cluster.Epoch) {
	var snapshot func() []byte
	m.Survey(func(s *placement.State) { snapshot, epoch = s.Freeze(), s.Epoch() })
	backup = append([]byte(backupHeader), snapshot()...)
	sum := sha256.Sum256(backup)
	return append(backup, sum[:]...), epoch
}

// Restore writes a backup into the empty directory of one stopped manager. The
// other managers must start on empty directories. The cluster then serves nothing
// until every server has been restarted and FinishRestore has been called.
func Restore(fs disk.FS, managers []cluster.Address, backup []byte) error {
	end := len(backup) - sha256.Size
	if end < len(backupHeader) || !bytes.HasPrefix(backup, []byte(backupHeader)) {
		return errors.New("this is not a backup that this version of causeway can read; check the file's name")
	}
	if sha256.Sum256(backup[:end]) != [sha256.Size]byte(backup[end:]) {
		return errors.New("the backup is damaged or cut short; use another")
	}
	s := placement.New()
	if err := s.Restore(backup[len(backupHeader):end]); err != nil {
		return fmt.Errorf("cannot read the backup: %w", err)
	}
	if s.Cluster() == 0 {
		return errors.New("this backup was taken from a manager that had no log; use another")
	}
	s.BeginRestore()
	return consensus.Seed(fs, managers, s.Snapshot())
}
