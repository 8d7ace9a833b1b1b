package frontend

import "causeway/internal/base/buf"

// Request is a command that lies within its export, is allowed there, and has a positive Length.
type Request struct {
	Op             Op
	Offset, Length int64
	Data           buf.Buf // a write's bytes, borrowed until the request is finished
	// Since, if set, is the version against which a status request finds what is Dirty.
	Since *Base
	// Joined counts the client's further writes that this one includes.
	Joined int
	// Allowed means that it has had a Permit, or that there was no limit as it got its memory. So it waits for none.
	Allowed bool
	Reply
}

// Reply is the front end's side of a Request. Exactly one call of Done, DoneRead
// or DoneStatus finishes it, from any goroutine. Those calls never block and never
// call the Export. The Request is reused after them, so it must not be touched again.
type Reply interface {
	// Done fails any request, or finishes a write or a zeroing.
	Done(Result)
	// DoneRead finishes a read with parts that add up to its Length. It copies or
	// retains them, so their bytes must not change while any reference is left.
	DoneRead(parts ...buf.Buf)
	// DoneStatus finishes a status request with extents that start at its Offset.
	// They must cover at least one byte, and need not end where the request does.
	DoneStatus([]Extent)
	// Failed reports whether an earlier part of the client's command has failed, or the client has aborted it, so that this one need not be done.
	Failed() bool
}

// Op is what a Request asks for.
type Op uint8

// The operations. OpZero stands for both trim and write-zeroes, so a trimmed
// range reads as zeros.
const (
	OpRead Op = iota
	OpWrite
	OpZero
	OpStatus
)

// Writes reports whether the operation changes the device.
func (op Op) Writes() bool { return op == OpWrite || op == OpZero }

// Result is how a Request ended.
type Result uint8

// The results.
const (
	OK Result = iota
	// Denied means that the client may not do this, or may no longer.
	Denied
	NoSpace
	// IOError means that the request would fail again. A write may have taken effect.
	IOError
	// Unavailable means that the cluster could not serve it safely in time. A write may have taken effect, and may yet, but not after a later one.
	Unavailable
	// Unsent is Unavailable for a write that never left this process, and so never takes effect.
	Unsent
)

// Extent is a run of bytes that are all allocated, or all a hole that reads as zeros.
type Extent struct {
	Length int64
	Hole   bool
	// Dirty is false only for bytes that read as they did in the request's Since.
	Dirty bool
}

// Like reports whether two extents differ at most in their lengths.
func (e Extent) Like(o Extent) bool { return e.Hole == o.Hole && e.Dirty == o.Dirty }

// Base is an earlier version of an export. ID and Size are the Backend's own.
type Base struct {
	Name string
	ID   uint64
	Size int64
}

// Versioned is an Export that may have earlier versions, and can tell what has changed since each.
type Versioned interface{ Bases() []Base }

// MergeExtents joins like neighbours, and stops after length bytes or limit extents.
func MergeExtents(extents []Extent, length int64, limit int) []Extent {
	var merged []Extent
	for _, e := range extents {
		e.Length = min(e.Length, length)
		length -= e.Length
		if e.Length == 0 {
			continue
		}
		var fits bool
		merged, fits = AppendExtent(merged, e, limit)
		if !fits {
			break
		}
	}
	return merged
}

// AppendExtent joins e to the last extent if they are alike. Otherwise it adds e, unless there are limit already.
func AppendExtent(extents []Extent, e Extent, limit int) (_ []Extent, fits bool) {
	last := len(extents) - 1
	switch {
	case last >= 0 && extents[last].Like(e):
		extents[last].Length += e.Length
		return extents, true
	case len(extents) == limit:
		return extents, false
	}
	return append(extents, e), true
}
