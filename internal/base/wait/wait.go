// Package wait has the ways in which goroutines everywhere pause and wake each other.
package wait

import (
	"context"
	"time"
)

// Sleep reports whether d passed before ctx ended.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// Oversleep is Sleep, and returns by how much it was woken late.
func Oversleep(ctx context.Context, d time.Duration) time.Duration {
	began := time.Now()
	Sleep(ctx, d)
	return time.Since(began) - d
}

// Signal leaves a token in a channel of capacity one, unless one is there. It never blocks.
func Signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Happens reports whether a channel is closed before ctx ends.
func Happens(ctx context.Context, event <-chan struct{}) bool {
	select {
	case <-event:
		return true
	case <-ctx.Done():
		return false
	}
}

// Happened reports whether a channel is closed.
func Happened(event <-chan struct{}) bool {
	select {
	case <-event:
		return true
	default:
		return false
	}
}
