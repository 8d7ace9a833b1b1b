package deputylog

import (
	"context"
	"errors"
	"io/fs"
	"math"

	"causeway/internal/base/disk"
	"causeway/internal/cluster/wire"
)

// loadReliefs takes a damaged file to cover every epoch.
func (f *Files) loadReliefs() error {
	data, err := disk.ReadFile(f.cfg.FS, reliefsFile)
	var saved reliefs
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil || !wire.UnmarshalFile(data, &saved):
		f.relieved = math.MaxUint64
	case saved.Version != FormatVersion:
		return errVersion(reliefsFile, saved.Version)
	default:
		f.relieved = saved.Highest
	}
	return nil
}

// NoteRelief durably records that a relief is given from a log. It waits for the disk.
func (f *Files) NoteRelief(ctx context.Context, name Name) error {
	f.mu.Lock()
	f.relieving = max(f.relieving, name.Named)
	f.mu.Unlock()
	if err := f.reliefsTurn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.reliefsTurn.Release(1)
	f.mu.Lock()
	noted, highest := name.Named <= f.relieved, f.relieving
	f.mu.Unlock()
	if noted {
		return nil
	}
	if err := disk.WriteFile(f.cfg.FS, reliefsFile, wire.MarshalFile(reliefs{FormatVersion, highest})); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.relieved = highest
	return nil
}

// MayHaveRelieved is false only if NoteRelief has not been called for a log on this disk.
func (f *Files) MayHaveRelieved(name Name) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return name.Named <= max(f.relieved, f.relieving)
}
