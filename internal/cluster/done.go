package cluster

import (
	"cmp"
	"slices"

	"github.com/fxamacker/cbor/v2"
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
	// Unknown goes with Refused. The request succeeded, but a restore could not show that it kept the effect.
	Unknown bool
	// Loss is set if the request was one that can lose data.
	Loss *Loss

	// The rest is that volume as the answer described it. Its access lists are left out, since each answer's can have 1,024 entries.
	Name           string
	Size, UnitSize int64
	Shared         bool

	// Key names the idempotency key that Request was made under, or is zero.
	Key Nonce
	// Stripe goes with UnitSize.
	Stripe Stripe
}

// UnmarshalCBOR also reads what catalogs before version 4 and logs before format 6 hold, which ends before Key.
func (d *Done) UnmarshalCBOR(data []byte) error {
	const arrayOf10, arrayOf12, zero, emptyMap = 0x8a, 0x8c, 0x00, 0xa0 // RFC 8949, appendix B
	if data[0] == arrayOf10 {
		data = slices.Concat([]byte{arrayOf12}, data[1:], []byte{zero, emptyMap})
	}
	type plain Done
	return cbor.Unmarshal(data, (*plain)(d))
}

// Loss is what a restore needs to check that it has kept a decision about a server's copies.
type Loss struct {
	_ struct{} `cbor:",toarray"`

	Server string
	// Affected names that server, and all whose records were changed.
	Affected []string
	// Accepted counts the units of an acceptance.
	Accepted int
}

// LatestDone merges two lists into a new one, oldest first.
func LatestDone(a, b []Done) []Done {
	all := slices.Concat(a, b)
	slices.SortFunc(all, func(x, y Done) int { return cmp.Or(cmp.Compare(x.Epoch, y.Epoch), cmp.Compare(x.Request, y.Request)) })
	all = slices.CompactFunc(all, func(x, y Done) bool {
		return x.Request == y.Request && x.Epoch == y.Epoch && x.Refused == y.Refused && x.Unknown == y.Unknown
	})
	return all[max(0, len(all)-KeptRequests):]
}
