package consensus

import (
	"fmt"
	"time"

	"causeway/internal/base/disk"
)

// A read error may pass, as after a controller's reset. One that lasts for unreadableAfter is rot like any other.
const unreadableAfter, rereadEvery = 10 * time.Second, 200 * time.Millisecond

// readLog returns the log's file. If part of that stays unreadable, it returns what lies before, and the error.
func readLog(directory disk.FS) ([]byte, error) {
	for began := time.Now(); time.Since(began) < unreadableAfter; time.Sleep(rereadEvery) {
		if data, err := disk.ReadFile(directory, logFile); !disk.Unreadable(err) {
			return data, err
		}
	}
	f, err := directory.Open(logFile)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }()
	size, err := f.Size()
	data := make([]byte, size)
	for at := int64(0); err == nil && at < size; at += disk.Alignment {
		if _, err := f.ReadAt(data[at:min(at+disk.Alignment, size)], at); err != nil {
			return data[:at], err
		}
	}
	return data, err
}

// quarantineLog renames an unreadable log, and keeps it for good: if too many managers' logs are damaged, it may yet be read.
// The log is marked as damaged first, so that a crash cannot make the directory pass for an empty one.
func quarantineLog(directory disk.FS, readable []byte) error {
	if err := disk.WriteFile(directory, damagedFile, readable); err != nil {
		return err
	}
	return directory.Rename(logFile, fmt.Sprintf("%s.unreadable-%d", logFile, time.Now().Unix()))
}
