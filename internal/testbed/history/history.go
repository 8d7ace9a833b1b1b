// Package history records what clients sent to volumes and what they got, and
// checks it against the promises:
//
//   - A 4 KiB block is never torn, and holds only what was written to it.
//   - Each block is linearizable. A request of many blocks need not be atomic.
//   - A write that failed or went unanswered takes effect once or never, at any
//     later time, but never on top of a write that was begun after it was given
//     up and then acknowledged to the same writer or, unless the volume is
//     shared, to a later writer. On a shared volume, a client that closes its
//     connection and makes another stays the same writer.
//
// Volumes must start as zeros, and every write to them must be recorded.
// Requests are aligned to blocks.
package history

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"
)

// Mode says how much a History keeps.
type Mode uint8

const (
	// Full keeps every request, and Check tests linearizability.
	Full Mode = iota
	// Light keeps 16 bytes per block written, however long the run. It finds
	// torn, misplaced and invented blocks, and reads of data that had been
	// replaced before they began. It cannot tell the order of writes that overlap
	// in time, nor judge a shared block's later writes after one has failed.
	Light
)

// Kind classifies a violation.
type Kind string

// The kinds of violation.
const (
	Torn      Kind = "torn"      // not any one write's data
	Misplaced Kind = "misplaced" // data meant for another block or volume
	Invented  Kind = "invented"  // data of a write that had not been sent
	// Stale data had been replaced before the read began: an old copy answered,
	// an acknowledged write was lost, or an earlier write landed late.
	Stale           Kind = "stale"
	NotLinearizable Kind = "not linearizable"
	Undecided       Kind = "undecided" // the search for a linearization timed out
)

// maxViolations bounds how many are kept.
const maxViolations = 20

// Violation is a wrong answer.
type Violation struct {
	Kind   Kind
	Volume string
	Block  int64
	At     time.Duration // since the History was made
	Detail string
}

func (v *Violation) Error() string {
	return fmt.Sprintf("%s: block %d of volume %s at %v: %s", v.Kind, v.Block, v.Volume, v.At, v.Detail)
}

// History is the record of a run. It is safe for concurrent use.
type History struct {
	mode  Mode
	start time.Time

	mu         sync.Mutex
	volumes    []*Volume
	violations []error
}

// New returns an empty History.
func New(mode Mode) *History { return &History{mode: mode, start: time.Now()} }

// Volume starts the record of a volume. Call it once for each.
func (h *History) Volume(name string, shared bool) *Volume {
	v := newVolume(h, name, shared)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.volumes = append(h.volumes, v)
	return v
}

// Err returns the violations found so far, joined, or nil. It is cheap, and
// knows only of those that Light mode finds until Check is called.
func (h *History) Err() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	return errors.Join(h.violations...)
}

// Check tests everything recorded so far and returns Err. Writes still in
// flight count as unanswered.
func (h *History) Check() error {
	h.mu.Lock()
	volumes := h.volumes
	h.mu.Unlock()
	for _, v := range volumes {
		v.check()
	}
	return h.Err()
}

func (h *History) full() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.violations) >= maxViolations
}

func (h *History) report(v *Violation) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.violations) < maxViolations {
		h.violations = append(h.violations, v)
	}
}

// describe lists requests for a person who must find the bug.
func describe(accesses []access) string {
	var b strings.Builder
	for _, a := range accesses {
		fmt.Fprintf(&b, "\n\t%v to %v (steps %d to %d): ", a.calledAt, a.returnedAt, a.call, a.ret)
		switch {
		case a.kind == opRead && a.value == 0:
			b.WriteString("read zeros")
		case a.kind == opRead:
			fmt.Fprintf(&b, "read write %d", a.value)
		case a.kind == opZero:
			fmt.Fprintf(&b, "writer %d zeroes", a.writer)
		default:
			fmt.Fprintf(&b, "writer %d sends write %d", a.writer, a.value)
		}
		if !a.ok {
			b.WriteString(", not acknowledged")
		}
	}
	return b.String()
}
