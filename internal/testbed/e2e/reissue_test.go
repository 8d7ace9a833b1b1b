package e2e

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
	"causeway/internal/control/admin"
)

// A backup, a server's catalog and a node that is behind all have such a list.
func TestAnOldListOfRevocationsAdmitsANewerCredential(t *testing.T) {
	r := newRig(t)
	r.do("credential issue client edit1")
	again := func() (cluster.RevokedName, cluster.Credential) {
		r.do("credential revoke edit1 --yes")
		r.do("credential renew edit1")
		var names []admin.RevokedName
		r.decode([]byte(r.do("credential revoked --names --json")), &names)
		held, err := pki.CredentialOf(r.credential(r.Lab.Dir(), "edit1").Certificate())
		r.must(err)
		return cluster.ParseMark("edit1", names[0].Mark), held
	}
	oldList, oldCredential := again()
	newList, newCredential := again()
	if oldList.Covers(newCredential) || newList.Covers(newCredential) {
		t.Errorf("%+v is refused under %+v or %+v", newCredential, oldList, newList)
	}
	if !newList.Covers(oldCredential) {
		t.Errorf("%+v outlives %+v", oldCredential, newList)
	}
}
