package incident

import (
	"cmp"
	"slices"
)

// kept bounds the incidents in a Book.
const kept = 500

// Book is the incidents so far. Its zero value is empty.
type Book struct {
	// Revision counts the steps, and LastID the incidents.
	Revision, LastID uint64
	Incidents        []*Incident // by ID
	// unclaimed is slight harm, which a fault that has yet to settle may explain.
	unclaimed []Harm
}

// After returns a copy with only the incidents that have changed since a revision.
func (b *Book) After(revision uint64) Book {
	changes := Book{Revision: b.Revision, LastID: b.LastID}
	for _, in := range b.Incidents {
		if in.Revision > revision {
			changes.Incidents = append(changes.Incidents, in.Clone())
		}
	}
	return changes
}

// Apply brings a copy up to date with what the original's After returned for the copy's revision.
func (b *Book) Apply(changes Book) {
	b.Revision, b.LastID = changes.Revision, changes.LastID
	for _, in := range changes.Incidents {
		at, known := slices.BinarySearchFunc(b.Incidents, in, func(x, y *Incident) int { return cmp.Compare(x.ID, y.ID) })
		if known {
			b.Incidents[at] = in
		} else {
			b.Incidents = slices.Insert(b.Incidents, at, in)
		}
	}
	b.forget()
}

// forget drops the oldest that have ended. Those that hurt nobody are many, so in the older half they go first.
func (b *Book) forget() {
	for len(b.Incidents) > kept {
		at := slices.IndexFunc(b.Incidents[:kept/2], func(in *Incident) bool { return !in.Open && !in.Harmful() })
		if at < 0 {
			at = max(0, slices.IndexFunc(b.Incidents, func(in *Incident) bool { return !in.Open }))
		}
		b.Incidents = slices.Delete(b.Incidents, at, at+1)
	}
}
