package main

import (
	"io"
	"path/filepath"
	"testing"
	"time"
)

func TestAProcessThatHasFailedExitsThoughItsOutputHasStalled(t *testing.T) {
	missing := filepath.Join(t.TempDir(), "missing")
	for _, args := range [][]string{{"server", "--settings", missing}, {"attach", "v", "--listen", "unix:" + missing, "--dir", missing}, {"web", "--dir", missing}} {
		unread, output := io.Pipe()
		status := make(chan int, 1)
		go func() { status <- run(t.Context(), args, nil, output, output) }()
		select {
		case got := <-status:
			if got != 1 {
				t.Errorf("%s exits with %d", args[0], got)
			}
		case <-time.After(20 * time.Second):
			t.Errorf("%s does not exit", args[0])
		}
		_ = unread.Close()
	}
}
