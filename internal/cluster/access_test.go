package cluster

import (
	"net/netip"
	"testing"
)

func TestTheEntryThatFitsACallerBestDecides(t *testing.T) {
	v := Volume{
		Writers: []string{"10.0.0.0/8", "10.2.0.7/32", "ingest", "fe80::/10"},
		Readers: []string{"10.2.0.0/16", "viewer", "10.0.0.0/8"},
	}
	for _, c := range []struct {
		name, addr  string
		read, write bool
	}{
		{"", "10.1.0.1", true, true},
		{"", "::ffff:10.1.0.1", true, true},
		{"", "fe80::5%eth0", true, true},
		{"", "10.2.0.1", true, false},
		{"", "10.2.0.7", true, true},
		{"viewer", "10.2.0.7", true, false},
		{"ingest", "10.2.0.1", true, true},
		{"stranger", "192.0.2.1", false, false},
	} {
		caller := NewCaller(Credential{Identity: Identity{Name: c.name}}, netip.MustParseAddr(c.addr))
		if read, write := v.Grants(caller, Revocations{}); read != c.read || write != c.write {
			t.Errorf("%q at %s may read: %v, and write: %v", c.name, c.addr, read, write)
		}
	}
}
