package cluster

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Credential is what a certificate says about itself.
type Credential struct {
	Identity
	Serial string
	// After is the epoch of the last revocation of Name that the issuer knew of, or zero.
	After Epoch
}

var serialPattern = regexp.MustCompile(`^[0-9a-f]{16,40}$`)

// ParseSerial returns a serial number as a Credential has it. Other tools add capitals, colons, zeros or 0x.
func ParseSerial(text string) (string, error) {
	serial := strings.TrimLeft(strings.TrimPrefix(strings.ToLower(strings.ReplaceAll(text, ":", "")), "0x"), "0")
	if !serialPattern.MatchString(serial) {
		return "", fmt.Errorf("%.80q is not a credential's serial number, which has about 40 hexadecimal digits: `causeway credential show` lists some", text)
	}
	return serial, nil
}

// RevokedName revokes every certificate of a name that was issued before Epoch.
//
// The log does not know what an authority has issued, and a certificate's dates
// come from its issuer's clock. So a new certificate proves that it is newer by
// carrying the epoch, which nobody could know beforehand. One that does not is revoked.
type RevokedName struct {
	Name  string
	Epoch Epoch
	// Exact also revokes those that carry a higher epoch: they are from an earlier
	// cluster under the same authority. Revocations before the log's format 5 lack it.
	Exact bool `cbor:",omitempty"`
}

// Revocations are the certificates that every node refuses. Both lists are sorted.
type Revocations struct {
	Serials []string
	Names   []RevokedName
}

// Covers reports whether a certificate is revoked.
func (r Revocations) Covers(c Credential) bool {
	if _, found := slices.BinarySearch(r.Serials, c.Serial); found {
		return true
	}
	i, found := slices.BinarySearchFunc(r.Names, c.Name, func(n RevokedName, name string) int { return strings.Compare(n.Name, name) })
	return found && (c.After < r.Names[i].Epoch || c.After > r.Names[i].Epoch && r.Names[i].Exact)
}

// Equal reports whether two lists revoke the same certificates.
func (r Revocations) Equal(o Revocations) bool {
	return slices.Equal(r.Serials, o.Serials) && slices.Equal(r.Names, o.Names)
}

// Extent grows with every revocation, so of two lists of one cluster the later has the greater.
func (r Revocations) Extent() uint64 {
	extent := uint64(len(r.Serials))
	for _, n := range r.Names {
		extent += uint64(n.Epoch)
	}
	return extent
}
