package cluster

import "slices"

// Dates say when the parts of a volume's description last changed. A restore leaves them as they were.
// All are zero in a description of an earlier release.
type Dates struct {
	// Defined covers the name, the trash and sharing, Listed the access lists, and Handed the owner, the last writer and the bars.
	Defined, Listed, Handed Epoch
	// Unseen has one entry for each restore that the volume has been through, oldest first.
	Unseen []Unseen `cbor:",omitempty"`
}

// ListedAfter reports whether the lists are those that were set in an epoch, or were made from them.
func (d *Dates) ListedAfter(e Epoch) bool {
	return e == d.Listed || e < d.Listed && !slices.ContainsFunc(d.Unseen, func(u Unseen) bool { return u.Has(e) })
}

// Unseen is the end of a volume's history that one restore had no word of. A disk that returns may have it.
type Unseen struct {
	// After is the last epoch as of which the volume was described, and Before is the restore's.
	After, Before Epoch
	// Accounted is the highest generation that the volume's units were known to have.
	Accounted Generation
}

// Has reports whether an epoch lies in it.
func (u Unseen) Has(e Epoch) bool { return u.After < e && e < u.Before }
