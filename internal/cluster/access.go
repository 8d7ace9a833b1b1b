package cluster

import (
	"net/netip"
	"slices"
)

// Caller is who wants a volume: the holder of a certificate, a client at an address, or both.
type Caller struct {
	// Credential is zero for a client that showed no certificate.
	Credential Credential `cbor:",omitzero"`
	Addr       netip.Addr `cbor:",omitzero"`
}

// NewCaller gives the address in the one form that networks contain.
func NewCaller(c Credential, addr netip.Addr) Caller { return Caller{c, addr.Unmap().WithZone("")} }

// How closely an entry fits a caller: not at all, by a network's number of bits, or by name.
const noFit, namedFit = -1, 129

// fit returns the closest fit of any entry.
func (c Caller) fit(list []string) int {
	closest := noFit
	for _, entry := range list {
		if entry == c.Credential.Name {
			return namedFit
		}
		if network, err := netip.ParsePrefix(entry); err == nil && network.Contains(c.Addr) {
			closest = max(closest, network.Bits())
		}
	}
	return closest
}

// Grants returns what a caller may do with the volume. If both lists cover it, the entry
// that fits it more closely decides, so a reader can be picked out of a network of writers.
func (v *Volume) Grants(c Caller, revoked Revocations) (read, write bool) {
	switch {
	case revoked.Covers(c.Credential):
		return false, false
	case len(v.Readers)+len(v.Writers) == 0:
		return true, true
	}
	return c.rights(v.Readers, v.Writers)
}

func (c Caller) rights(readers, writers []string) (read, write bool) {
	asReader, asWriter := c.fit(readers), c.fit(writers)
	return max(asReader, asWriter) != noFit, asWriter != noFit && asWriter >= asReader
}

// Equal reports whether two records describe one volume in the same way.
func (v *Volume) Equal(o *Volume) bool {
	return v.ID == o.ID && v.Name == o.Name && v.Size == o.Size && v.Layout() == o.Layout() && v.Shared == o.Shared && v.SharedAt == o.SharedAt &&
		v.Swapped == o.Swapped && slices.Equal(v.Readers, o.Readers) && slices.Equal(v.Writers, o.Writers) &&
		slices.Equal(v.Limits, o.Limits) && v.Parent == o.Parent && slices.Equal(v.Archives, o.Archives)
}
