package cluster

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Credential is what a certificate says about itself.
type Credential struct {
	Identity
	Serial string
	// After is the epoch of the last revocation of Name that the issuer knew of, or zero.
	After Epoch
	// Cluster is the one whose epoch After is, if the issuer knew.
	Cluster Nonce `cbor:",omitempty"`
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
	// Cluster is the one that revoked it. Revocations before the log's format 5 lack it.
	Cluster Nonce `cbor:",omitempty"`
}

// Covers reports whether a certificate of the name is revoked. A higher epoch of the same cluster is a later revocation's,
// which an old list, such as a backup's, lacks. One of an earlier cluster under the same authority proves nothing.
func (n RevokedName) Covers(c Credential) bool {
	return c.After < n.Epoch || c.After > n.Epoch && n.Cluster != 0 && c.Cluster != n.Cluster
}

// Mark returns the text by which a certificate shows that it was issued after this revocation.
func (n RevokedName) Mark() string {
	if n.Cluster == 0 {
		return fmt.Sprintf("%d", n.Epoch)
	}
	return fmt.Sprintf("%d-%d", n.Epoch, n.Cluster)
}

// ParseMark undoes Mark. Any other text, such as none, shows no revocation.
func ParseMark(name, mark string) RevokedName {
	first, second, _ := strings.Cut(mark, "-")
	epoch, _ := strconv.ParseUint(first, 10, 64)
	id, _ := strconv.ParseUint(second, 10, 64)
	return RevokedName{name, Epoch(epoch), Nonce(id)}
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
	return found && r.Names[i].Covers(c)
}

// With returns the revocations of both lists. Of a name's, the later covers all that the earlier does.
func (r Revocations) With(o Revocations) Revocations {
	serials, names := slices.Concat(r.Serials, o.Serials), slices.Concat(r.Names, o.Names)
	slices.Sort(serials)
	slices.SortFunc(names, func(a, b RevokedName) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(b.Epoch, a.Epoch)) })
	return Revocations{slices.Compact(serials), slices.CompactFunc(names, func(a, b RevokedName) bool { return a.Name == b.Name })}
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
