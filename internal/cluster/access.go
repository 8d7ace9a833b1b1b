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

func (c Caller) in(list []string) bool {
	return slices.ContainsFunc(list, func(entry string) bool {
		if network, err := netip.ParsePrefix(entry); err == nil {
			return network.Contains(c.Addr)
		}
		return entry == c.Credential.Name
	})
}

// Grants returns what a caller may do with the volume.
func (v *Volume) Grants(c Caller, revoked Revocations) (read, write bool) {
	if revoked.Covers(c.Credential) {
		return false, false
	}
	write = len(v.Readers)+len(v.Writers) == 0 || c.in(v.Writers)
	return write || c.in(v.Readers), write
}

// Equal reports whether two records describe one volume in the same way.
func (v *Volume) Equal(o *Volume) bool {
	return v.ID == o.ID && v.Name == o.Name && v.Size == o.Size && v.UnitSize == o.UnitSize && v.Shared == o.Shared &&
		slices.Equal(v.Readers, o.Readers) && slices.Equal(v.Writers, o.Writers)
}
