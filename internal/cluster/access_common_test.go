package cluster

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
)

func TestCommonAccessGivesNobodyMoreThanEitherSide(t *testing.T) {
	entries := []string{"a", "b", "10.0.0.0/8", "10.1.0.0/16", "10.1.0.0/24", "10.1.0.7/24", "10.2.0.0/16", "0.0.0.0/0"}
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() (v Volume) {
		for _, entry := range entries {
			if random.IntN(4) == 0 {
				v.Readers = append(v.Readers, entry)
			}
			if random.IntN(4) == 0 {
				v.Writers = append(v.Writers, entry)
			}
		}
		return v
	}
	for range 5000 {
		a, b, common := draw(), draw(), Volume{}
		common.Readers, common.Writers = CommonAccess(&a, &b)
		for _, name := range []string{"", "a", "b"} {
			for _, addr := range []string{"10.1.0.1", "10.1.1.1", "10.2.0.1", "10.3.0.1", "11.0.0.1", "::1"} {
				c := Caller{Addr: netip.MustParseAddr(addr)}
				c.Credential.Name = name
				readA, writeA := a.Grants(c, Revocations{})
				readB, writeB := b.Grants(c, Revocations{})
				read, write := common.Grants(c, Revocations{})
				if read && (!readA || !readB) || write && (!writeA || !writeB) || name == "" && read != (readA && readB) {
					t.Fatalf("%+v and %+v have %+v in common, which gives %q at %s %v, %v", a, b, common, name, addr, read, write)
				}
			}
		}
	}
}

func TestCommonAccessKeepsWhatBothAllow(t *testing.T) {
	readers, writers := CommonAccess(
		&Volume{Readers: []string{"demoted"}, Writers: []string{"kept", "removed", "10.0.0.0/8"}},
		&Volume{Writers: []string{"kept", "demoted", "10.1.0.0/16"}})
	if !slices.Equal(readers, []string{"demoted"}) || !slices.Equal(writers, []string{"10.1.0.0/16", "kept"}) {
		t.Errorf("the readers are %v, and the writers %v", readers, writers)
	}
}
