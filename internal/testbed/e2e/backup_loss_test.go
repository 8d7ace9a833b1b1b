package e2e

import (
	"bytes"
	"context"
	"log/slog"
	"os/exec"
	"sync"
	"testing"

	"causeway/internal/backup"
	"causeway/internal/backup/place"
	"causeway/internal/backup/volumes"
	"causeway/internal/testbed/lab"
)

// afterLastWrite runs f when a restore that has written everything first asks whether it was cancelled.
type afterLastWrite struct {
	context.Context
	watcher *backup.Watcher
	f       func()
}

func (c afterLastWrite) Err() error {
	total := c.watcher.Total.Load()
	if total > 0 && c.watcher.Done.Load() == total {
		c.f()
	}
	return c.Context.Err()
}

func TestARestoreWhoseWritesWereGivenUpIsNoSuccess(t *testing.T) {
	r := newRigWith(t, lab.Options{Managers: 1, Racks: 2, Servers: 2, Gateways: 1})
	v := vault{rig: r, address: t.TempDir()}
	r.do("volume create masters --size 1MiB")
	r.scribble("masters", 0, 1<<20)
	backupAnswer[any](v, "create masters")
	watcher := &backup.Watcher{Note: func(sentence string) { t.Log(sentence) }}
	archive, err := backup.Open(&place.Directory{Path: v.address}, "masters", watcher)
	r.must(err)
	into, err := volumes.Open(t.Context(), r.Lab.Dir(), r.Admin, "test", slog.New(slog.DiscardHandler))
	r.must(err)
	b, err := archive.Choose(t.Context(), "", into.Name)
	r.must(err)

	v.interruptRestore()
	copies := r.units(v.halfRestored()[0].Name)[0].Copies
	newer, older := copies[0], copies[1]
	r.do("lab stop " + older)
	giveUp := sync.OnceFunc(func() {
		r.do("lab stop " + newer)
		r.do("lab start " + older)
		r.until("the acceptance", func() bool {
			return exec.CommandContext(t.Context(), binary, "node", "accept-loss", older, "--yes", "--dir", r.Lab.Dir()).Run() == nil
		})
		r.do("lab start " + newer)
	})
	_, err = into.Restore(afterLastWrite{t.Context(), watcher, giveUp}, archive, b, volumes.Target{Name: "back"})
	if err == nil {
		t.Fatal("it succeeded")
	}
	backupAnswer[any](v, "restore masters --as back")
	if !bytes.Equal(r.wholeExport("back"), r.wholeExport("masters")) {
		t.Fatal("the restored volume differs")
	}
}
