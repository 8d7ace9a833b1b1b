package cluster

import (
	"cmp"
	"slices"
)

// KeptRequests bounds the operators' requests that are remembered.
const KeptRequests = 4096

// Done is an operator's request that was carried out on a volume. Catalogs keep the
// latest, so that a repeat does not act on another volume of that name after a restore.
type Done struct {
	_ struct{} `cbor:",toarray"`

	Request Nonce
	Epoch   Epoch
	Volume  VolumeID
}

// LatestDone merges two lists into a new one, oldest first.
func LatestDone(a, b []Done) []Done {
	all := slices.Concat(a, b)
	slices.SortFunc(all, func(x, y Done) int { return cmp.Or(cmp.Compare(x.Epoch, y.Epoch), cmp.Compare(x.Request, y.Request)) })
	all = slices.Compact(all)
	return all[max(0, len(all)-KeptRequests):]
}
