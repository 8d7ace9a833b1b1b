package wire

// These end a deferred drop, from level 9. A claim's Epoch is the one that granted the drop.
const (
	// Enact says that the asker has used the drop, or at least will never waive it.
	Enact ChangeKind = OfferLog + 1 + iota
	// Waive says that the asker has not used the drop, and never will.
	Waive
)

// EndsDeferral reports whether the kind is one of those.
func (k ChangeKind) EndsDeferral() bool { return k == Enact || k == Waive }
