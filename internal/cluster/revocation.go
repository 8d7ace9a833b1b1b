package cluster

import (
	"cmp"
	"fmt"
	"maps"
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
	// Earlier is that revocation's, if the issuer knew.
	Earlier Lineage `cbor:",omitempty"`
}

// LastRevoked returns the revocation that a certificate shows it was issued after.
func (c Credential) LastRevoked() RevokedName {
	return RevokedName{c.Name, c.After, c.Cluster, c.Earlier}
}

var serialPattern = regexp.MustCompile(`^[0-9a-f]{16,40}$`)

// ParseSerial returns a serial number as a Credential has it. Other tools add capitals, colons, zeros or 0x.
func ParseSerial(text string) (string, error) {
	serial := strings.TrimLeft(strings.TrimPrefix(strings.ToLower(strings.ReplaceAll(text, ":", "")), "0x"), "0")
	if !serialPattern.MatchString(serial) {
		return "", fmt.Errorf("%.80q is not a credential's serial number, which has 34 to 40 hexadecimal digits: `causeway credential show` lists some", text)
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
	// Earlier goes with Cluster. It has this revocation, and those that it took the place of.
	Earlier Lineage `cbor:",omitempty"`
}

// Covers reports whether a certificate of the name is revoked. A higher epoch may be a later revocation's, which an old list, such as a
// backup's, lacks. But it proves nothing unless that one followed this: it may be of an earlier cluster, or of a history that the log has lost.
func (n RevokedName) Covers(c Credential) bool {
	ofAnotherCluster := n.Cluster != 0 && c.Cluster != 0 && c.Cluster != n.Cluster
	return ofAnotherCluster || c.After < n.Epoch || c.After > n.Epoch && n.Cluster != 0 && (c.Cluster != n.Cluster || !c.Earlier.follows(n.Earlier))
}

// Shown returns what a certificate that is issued after this revocation says of it.
func (n RevokedName) Shown() Credential {
	return Credential{Identity: Identity{Name: n.Name}, After: n.Epoch, Cluster: n.Cluster, Earlier: n.Earlier}
}

// Mark returns the text by which a certificate shows that it was issued after this revocation.
func (n RevokedName) Mark() string {
	if n.Cluster == 0 {
		return fmt.Sprintf("%d", n.Epoch)
	}
	return strings.TrimSuffix(fmt.Sprintf("%d-%d-%s", n.Epoch, n.Cluster, n.Earlier), "-")
}

// ParseMark undoes Mark. Any other text, such as none, shows no revocation.
func ParseMark(name, mark string) RevokedName {
	first, rest, _ := strings.Cut(mark, "-")
	second, earlier, _ := strings.Cut(rest, "-")
	epoch, _ := strconv.ParseUint(first, 10, 64)
	id, _ := strconv.ParseUint(second, 10, 64)
	return RevokedName{name, Epoch(epoch), Nonce(id), Lineage(earlier)}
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

// With returns the revocations of both lists. Of a name's, the later covers all that the earlier does, unless the name is Contested.
func (r Revocations) With(o Revocations) Revocations {
	serials, names := slices.Concat(r.Serials, o.Serials), slices.Concat(r.Names, o.Names)
	slices.Sort(serials)
	slices.SortFunc(names, func(a, b RevokedName) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(b.Epoch, a.Epoch)) })
	return Revocations{slices.Compact(serials), slices.CompactFunc(names, func(a, b RevokedName) bool { return a.Name == b.Name })}
}

// Contested returns every list's revocations of the names that were revoked in two histories. Epochs do
// not say which of those came last, and each covers what was issued after the other.
func Contested(lists ...Revocations) (contested []RevokedName) {
	byName := map[string][]RevokedName{}
	for _, list := range lists {
		for _, n := range list.Names {
			if !slices.Contains(byName[n.Name], n) {
				byName[n.Name] = append(byName[n.Name], n)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		highest := slices.MaxFunc(byName[name], func(a, b RevokedName) int { return cmp.Compare(a.Epoch, b.Epoch) })
		if slices.ContainsFunc(byName[name], func(n RevokedName) bool { return n.Covers(highest.Shown()) }) {
			contested = append(contested, byName[name]...)
		}
	}
	return contested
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
