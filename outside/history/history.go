// Package history judges what the clients of one volume sent and got back.
package history

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// Never is the end of something that has not ended.
const Never = time.Duration(math.MaxInt64)

// Writer is whoever trusts one cache: a plain connection, or one mount behind attach.
type Writer struct {
	Name, Identity string
	// Client is the same for a writer that gave a connection up, and the one that carries on its work.
	Client string
	// Asked is when its first handshake began, and Opened when it ended.
	Asked, Opened time.Duration
	ReadOnly      bool
	// Goodbye is when it began an orderly disconnect, or Never.
	Goodbye time.Duration
	// Mount, if set, is the connection that filled the cache which this one still trusts.
	Mount *Writer
}

// Value names what a block holds. Each write has its own, and a new block has Zeros.
type Value uint64

// The values that no write has.
const (
	Zeros   Value = 0
	Garbage Value = math.MaxUint64
)

// Op is one request's part in one block. Reads that failed are left out.
type Op struct {
	By    *Writer
	Block int64
	Write bool
	Value Value
	// End is when the answer came, or when the client stopped waiting for it.
	Start, End time.Duration
	// OK is false for a write that failed or was given up. It may still take effect.
	OK bool
}

func (o *Op) String() string {
	what := "read"
	if o.Write && o.OK {
		what = "write"
	} else if o.Write {
		what = "unacknowledged write"
	}
	return fmt.Sprintf("%s's %s of #%d (%.3f to %.3f s)", o.By.Name, what, o.Value, o.Start.Seconds(), o.End.Seconds())
}

// Span is a stretch of time.
type Span struct{ Start, End time.Duration }

// Bar is a stretch in which an identity was barred for certain.
type Bar struct {
	Identity string
	Span
}

// History is one volume's record. Times are from one monotonic clock.
type History struct {
	Shared bool
	// UnitBlocks is how many blocks in a row go to one unit. Runs, if set, has the unit of each such run.
	UnitBlocks int64
	Runs       []int64
	Ops        []*Op
	// Claimants are the writers that asked to own the volume as they opened it.
	Claimants []*Writer
	// Releases are the runs of `volume release`. One that failed, and may yet take effect, has no end.
	Releases []Span
	Bars     []Bar
}

// Check returns a sentence for each broken promise.
func (h *History) Check() []string {
	return h.withClaimsInOrder(h.check)
}

func (h *History) check() []string {
	blocks, faults := h.effects()
	units := h.units(blocks)
	owners := h.owners(units)
	faults = append(faults, h.checkRefusals()...)
	if !h.Shared {
		faults = slices.Concat(faults, h.checkOwners(owners, units), h.checkCaches(owners, units))
	}
	for _, t := range inOrder(owners) {
		requireReleased(t, h.releasedBy(t), units)
	}
	for _, u := range units {
		u.requireGivenUp()
		faults = append(faults, u.check()...)
	}
	return faults
}
