package cluster

import "slices"

// MaxTerms is how many terms a copy remembers.
const MaxTerms = 32

// Term is one stretch of time in which a copy of a unit is its primary.
type Term struct {
	// Since names the term. A later term, on any server, has a higher one.
	Since Epoch
	// Inherited is the unit's head when the term began.
	Inherited Head
	// Wrote is set once it has changed data. A fence or an empty write only moves the head.
	Wrote bool
}

// Terms lists the latest terms that moved a copy's head, oldest first. A value is never changed.
type Terms []Term

// With returns the list that also says what t does, or nil if this one says it already.
// If the last term is t's, it keeps its head. A full list drops its oldest term.
func (ts Terms) With(t Term) Terms {
	switch last := len(ts) - 1; {
	case last < 0 || ts[last].Since < t.Since:
		return slices.Concat(ts[max(len(ts)+1-MaxTerms, 0):], Terms{t})
	case t.Wrote && !ts[last].Wrote:
		ts = slices.Clone(ts)
		ts[last].Wrote = true
		return ts
	}
	return nil
}

// After returns the terms that are later than since.
func (ts Terms) After(since Epoch) Terms {
	for len(ts) > 0 && ts[0].Since <= since {
		ts = ts[1:]
	}
	return ts
}

// Wrote reports whether any of the terms changed data.
func (ts Terms) Wrote() bool { return slices.ContainsFunc(ts, func(t Term) bool { return t.Wrote }) }
