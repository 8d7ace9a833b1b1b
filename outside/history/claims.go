package history

import (
	"slices"
	"time"
)

// withClaimsInOrder returns the faults that remain when each claim is put where it fits best in its handshake.
//
// A claimant owns the volume from some moment of its handshake. Before the answer arrives, a release can take the volume from it, and the
// next writer can open it. Only then is the handshake's end a wrong guess at the order of owners, so only then is another tried.
func (h *History) withClaimsInOrder(check func() []string) []string {
	faults := check()
	for _, w := range h.Claimants {
		if len(faults) == 0 {
			break
		}
		defer func(recorded time.Duration) { w.Opened = recorded }(w.Opened)
		for _, next := range h.overtakers(w) {
			before := w.Opened
			w.Opened = next.Opened - 1
			if fewer := check(); len(fewer) < len(faults) {
				faults = fewer
			} else {
				w.Opened = before
			}
		}
	}
	return faults
}

// overtakers returns the writers that opened the volume within a claimant's handshake, during a release that may have been that claimant's.
func (h *History) overtakers(w *Writer) (found []*Writer) {
	add := func(next *Writer) {
		if next == nil || next.Opened <= w.Asked || next.Opened >= w.Opened || slices.Contains(found, next) {
			return
		}
		if slices.ContainsFunc(h.Releases, func(r Span) bool {
			return r.Start < next.Opened && w.Asked < r.End && r.End != Never &&
				!slices.ContainsFunc(h.Ops, func(o *Op) bool { return o.By == w && o.Write && o.OK && o.Start > r.End })
		}) {
			found = append(found, next)
		}
	}
	for _, o := range h.Ops {
		if o.Write {
			add(o.By)
			add(o.By.Mount)
		}
	}
	for _, other := range h.Claimants {
		add(other)
	}
	return found
}
