package disk

import (
	"context"
	"sync"
	"testing"
)

func TestTheCheckKeepsNoStartingServerFromItsFolder(t *testing.T) {
	dir := t.TempDir()
	checks, done := context.WithCancel(t.Context())
	var checking sync.WaitGroup
	defer checking.Wait()
	checking.Go(func() {
		defer done()
		for range 20000 {
			IsLocked(dir)
		}
	})
	directory := OS(dir)
	for checks.Err() == nil {
		lock, err := directory.Lock()
		if err != nil {
			t.Fatal(err)
		}
		_ = lock.Close()
	}
}
