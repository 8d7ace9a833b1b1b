package e2e

import (
	"strings"
	"testing"

	"causeway/internal/cluster/pki"
)

func TestARevokedSerialIsNotListedAsAName(t *testing.T) {
	r := newRig(t)
	r.do("credential issue client edit1")
	serial := pki.Serial(r.credential(r.Lab.Dir(), "edit1").Certificate())
	r.do("credential renew edit1")
	r.do("credential revoke " + serial)
	serials, names := r.do("credential revoked"), r.do("credential revoked --names")
	if !strings.Contains(serials, serial) || strings.Contains(names, serial) {
		t.Errorf("after %s was revoked, the numbers are %q and the names %q", serial, serials, names)
	}
}
