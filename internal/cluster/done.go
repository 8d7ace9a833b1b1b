package cluster

import (
	"cmp"
	"slices"
)

// KeptRequests bounds the operators' requests that are remembered.
const KeptRequests = 4096

// Done is an operator's request that the log has answered. Catalogs keep the latest, so that a repeat does not act after a restore.
type Done struct {
	_ struct{} `cbor:",toarray"`

	Request Nonce
	Epoch   Epoch
	Volume  VolumeID // zero unless it was about one
	Refused bool

	// The rest is that volume as the answer described it. Its access lists are left out, since each answer's can have 1,024 entries.
	Name           string
	Size, UnitSize int64
	Shared         bool
}

// LatestDone merges two lists into a new one, oldest first.
func LatestDone(a, b []Done) []Done {
	all := slices.Concat(a, b)
	slices.SortFunc(all, func(x, y Done) int { return cmp.Or(cmp.Compare(x.Epoch, y.Epoch), cmp.Compare(x.Request, y.Request)) })
	all = slices.Compact(all)
	return all[max(0, len(all)-KeptRequests):]
}
