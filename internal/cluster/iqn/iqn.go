// Package iqn names volumes as iSCSI targets.
package iqn

import (
	"math/big"
	"strings"
)

const (
	writable = "iqn.2027-01.internal.causeway:"
	readOnly = "iqn.2027-01.internal.causeway.read-only:"
)

// MaxLength bounds any iSCSI name.
const MaxLength = 223

// Target is a volume, as it is or write-protected. VOLUME@SNAPSHOT has only the write-protected name.
type Target struct {
	Volume   string
	ReadOnly bool
}

// IsSnapshot reports whether the target is VOLUME@SNAPSHOT.
func (t Target) IsSnapshot() bool { return strings.Contains(t.Volume, "@") }

// String returns the target's name. That can have no capitals, '_' or '@'. So those become small
// letters, '-' and '.', and a last part has their places, as the bits of a hexadecimal number.
func (t Target) String() string {
	name := strings.NewReplacer("_", "-", "@", ".").Replace(strings.ToLower(t.Volume))
	changed := new(big.Int)
	for i := range min(len(name), len(t.Volume)) {
		if name[i] != t.Volume[i] {
			changed.SetBit(changed, i, 1)
		}
	}
	if changed.Sign() != 0 {
		name += ":" + changed.Text(16)
	}
	if t.ReadOnly || t.IsSnapshot() {
		return readOnly + name
	}
	return writable + name
}

// Parse undoes String, in any case of letters.
func Parse(name string) (t Target, ok bool) {
	name = strings.ToLower(name)
	rest, isReadOnly := strings.CutPrefix(name, readOnly)
	rest, places, _ := strings.Cut(strings.TrimPrefix(rest, writable), ":")
	changed, ok := new(big.Int).SetString("0"+places, 16)
	if !ok || rest == "" || strings.Contains(rest, "/") {
		return Target{}, false
	}
	volume := []byte(rest)
	for i, c := range volume {
		switch {
		case changed.Bit(i) == 0:
		case c == '-':
			volume[i] = '_'
		case c == '.':
			volume[i] = '@'
		case 'a' <= c && c <= 'z':
			volume[i] = c - 'a' + 'A'
		}
	}
	t = Target{string(volume), isReadOnly}
	return t, t.String() == name
}
