package cluster

// DeferLevel is the first at which the log defers drops. See placement/deferred.go.
const DeferLevel Level = 9

// UnconfirmedDrop is a deferred drop that the log enacted after a gap, without its holder's word that it had not been waived.
// The lost end of the log may have a waiver, and after that the dropped server may have gone on alone.
type UnconfirmedDrop struct {
	// Granted is the epoch that deferred the drop.
	Granted Epoch
	Dropped NodeID
}
