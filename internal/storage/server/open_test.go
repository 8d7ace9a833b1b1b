package server

import (
	"errors"
	"log/slog"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/disk"
)

// The errors end just before, at or after the moment at which a start gives up.
func TestDiskThatFailsEveryReadHasNothingSetAside(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cfg := Config{FS: disk.NewMem(1), Log: slog.New(slog.DiscardHandler)}
		m := cfg.FS.(*disk.Mem)
		for failures := 0; ; failures++ {
			left, began := failures, time.Now()
			m.InterceptReads(func(string, int64, int64) error {
				if left--; left >= 0 {
					return syscall.EIO
				}
				return nil
			})
			st, err := openStore(t.Context(), cfg)
			if err == nil {
				err = st.Close()
			} else if errors.Is(err, syscall.EIO) && time.Since(began) >= 10*time.Second {
				err = nil
			}
			if names, _ := m.List(); err != nil || slices.ContainsFunc(names, isDamaged) {
				t.Fatalf("after %d failed reads the folder has %v (%v)", failures, names, err)
			}
			if left > 0 { // the errors have outlasted the start
				return
			}
		}
	})
}
