package manager

import (
	"context"
	"sync"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/control/placement"
	"causeway/internal/transport/timing"
)

// Why managers that restart forget no write.
//
// A receipt's head is in the log only some hundred milliseconds after its round. So a manager first appends it to a file, and answers
// no round before the file has every head that the answer may rest on. Its next process takes those as floors (floors_saved.go),
// for which every restarted copy waits.
//
// A disk that does not take the write within savePatience is not waited for, since receipts in memory are better than none.
// journal/design/receipts-on-disk.md has the choices.

const (
	// savePatience leaves a gateway most of its own.
	savePatience = timing.Tick / 2
	// maxUnsaved bounds the bytes that wait for a disk which has hung.
	maxUnsaved = 4 * fullReceiptFile
)

// unsavedReceipts has the heads that wait to be written, and the answers that wait for those.
type unsavedReceipts struct {
	wake chan struct{}

	mu     sync.Mutex
	floors []byte
	// next are the answers that the next write releases, and present those that the one under way does.
	next, present []func()
	writing       bool
	// late is set while that write has outlasted savePatience.
	late bool
}

// add may be called with any lock held.
func (u *unsavedReceipts) add(e earlyFloor) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.floors) < maxUnsaved {
		u.floors = appendFloor(u.floors, e)
	}
}

// afterSaving calls answer once all that has been added is written. It does not block.
func (u *unsavedReceipts) afterSaving(answer func()) {
	u.mu.Lock()
	waits := !u.late && (u.writing || len(u.floors) > 0)
	switch {
	case waits && len(u.floors) == 0:
		u.present = append(u.present, answer)
	case waits:
		u.next = append(u.next, answer)
	}
	if len(u.floors) > 0 {
		wait.Signal(u.wake)
	}
	u.mu.Unlock()
	if !waits {
		answer()
	}
}

// beginWrite appends the waiting floors to a frame.
func (u *unsavedReceipts) beginWrite(frame []byte) []byte {
	u.mu.Lock()
	defer u.mu.Unlock()
	frame = append(frame, u.floors...)
	u.floors, u.present, u.next, u.writing = u.floors[:0], u.next, nil, true
	return frame
}

func (u *unsavedReceipts) endWrite() {
	u.mu.Lock()
	answers := u.present
	u.present, u.writing, u.late = nil, false, false
	u.mu.Unlock()
	for _, answer := range answers {
		answer()
	}
}

func (u *unsavedReceipts) stopWaiting() {
	u.mu.Lock()
	var answers []func()
	if u.writing {
		answers, u.present, u.next, u.late = append(u.present, u.next...), nil, nil, true
	}
	u.mu.Unlock()
	for _, answer := range answers {
		answer()
	}
}

// writeReceipts runs until the manager stops.
func (m *Manager) writeReceipts(ctx context.Context) {
	patience := time.AfterFunc(time.Hour, m.unsaved.stopWaiting)
	defer patience.Stop()
	var own cluster.Nonce
	for frame := make([]byte, frameHeader); ; {
		select {
		case <-ctx.Done():
			return
		case <-m.unsaved.wake:
		}
		frame = m.unsaved.beginWrite(frame[:frameHeader])
		patience.Reset(savePatience)
		if own == 0 {
			m.View(func(s *placement.State) { own = s.Cluster() })
		}
		m.receiptFiles.append(frame, own)
		patience.Stop()
		m.unsaved.endWrite()
	}
}
