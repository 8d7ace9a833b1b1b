package cluster

import "slices"

const (
	// RecentTerms is the length from which a list drops the terms that can hide no loss.
	RecentTerms = 32
	// MaxTerms is the length from which it drops the others too.
	MaxTerms = 1024
)

// Term is one stretch of time in which a copy of a unit is its primary.
type Term struct {
	// Since names the term. A later term, on any server, has a higher one.
	Since Epoch
	// Inherited is the unit's head when the term began. See AfterLoss for a first term's.
	Inherited Head
	// Wrote is set once it has changed data. A fence or an empty write only moves the head.
	Wrote bool
	// Unbroken means that one process of a current copy took both the write at Inherited and this term's first.
	// No write was acknowledged without that process, so none was lost as the term began.
	Unbroken bool `cbor:",omitempty"`
}

// Terms lists the terms that moved a copy's head, oldest first. A value is never changed.
//
// A write was lost if it is above what the next term inherited. That is never so where the next term is Unbroken,
// and later terms inherit more. So such a term can leave the list, and every receipt still gets the same answer.
type Terms []Term

// With returns the list that also says what t does, or nil if this one says it already.
// If the last term is t's, it keeps its head.
func (ts Terms) With(t Term) Terms {
	switch last := len(ts) - 1; {
	case last < 0 || ts[last].Since < t.Since:
		return slices.Concat(ts.withRoom(), Terms{t})
	case t.Wrote && !ts[last].Wrote:
		ts = slices.Clone(ts)
		ts[last].Wrote = true
		return ts
	}
	return nil
}

func (ts Terms) withRoom() Terms {
	if len(ts) < RecentTerms {
		return ts
	}
	// The term that is dropped counts as part of the one before it.
	if before := slices.IndexFunc(ts[1:], func(t Term) bool { return t.Unbroken }); before >= 0 {
		rest := slices.Concat(ts[:before+1], ts[before+2:])
		rest[before].Wrote = ts[before].Wrote || ts[before+1].Wrote
		return rest
	}
	return ts[max(len(ts)+1-MaxTerms, 0):]
}

// Forgot reports whether the term after since may have left a full list.
func (ts Terms) Forgot(since Epoch) bool { return len(ts) == MaxTerms && since < ts[0].Since }

// After returns the terms that are later than since.
func (ts Terms) After(since Epoch) Terms {
	first := len(ts) // from the end, since most receipts are of the last term
	for first > 0 && ts[first-1].Since > since {
		first--
	}
	return ts[first:]
}

// Reached returns the term in which a copy with these terms reached its head.
func (ts Terms) Reached(head Head) Epoch {
	if len(ts) == 0 {
		return head.Epoch
	}
	return max(head.Epoch, ts[len(ts)-1].Since)
}

// Continued reports whether the term after since is known to have every write that was acknowledged until then.
func (ts Terms) Continued(since Epoch) bool {
	later := ts.After(since)
	return len(later) > 0 && later[0].Unbroken && !ts.Forgot(since)
}

// MayLack reports whether a copy with these terms and the head own may lack acknowledged
// writes of another copy, which reached the head other in the term since.
func (ts Terms) MayLack(own, other Head, since Epoch) bool {
	if later := ts.After(since); len(later) > 0 {
		own = later[0].Inherited
	}
	return ts.Forgot(since) || other.Compare(own) > 0 && !ts.Continued(since)
}

// Wrote reports whether any of the terms changed data.
func (ts Terms) Wrote() bool { return slices.ContainsFunc(ts, func(t Term) bool { return t.Wrote }) }

// AfterLoss returns the list with a first term that began on a copy which had lost chunks by an epoch, or nil if there is nothing to change.
//
// Such a copy had no head, and yet did not begin from nothing. So that term inherits a head that is below every real one: it has
// no epoch, and the loss's for its number. The terms are stored with each head and copied with the data, so
// the copy itself then says that its absent chunks are not zeros, whatever the log and the catalogs have forgotten.
func (ts Terms) AfterLoss(at Epoch) Terms {
	if len(ts) == 0 || ts[0].Inherited != (Head{}) {
		return nil
	}
	ts = slices.Clone(ts)
	ts[0].Inherited.Seq = uint64(at)
	return ts
}

// Loss returns the epoch that AfterLoss was given, or zero.
func (ts Terms) Loss() Epoch {
	if len(ts) == 0 || ts[0].Inherited.Epoch != 0 {
		return 0
	}
	return Epoch(ts[0].Inherited.Seq)
}
