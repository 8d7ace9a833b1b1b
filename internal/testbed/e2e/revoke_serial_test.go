package e2e

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster/pki"
	"causeway/internal/control/admin"
)

func TestRevokingAnOldSerialSparesThoseThatStillUseIt(t *testing.T) {
	r := newRig(t)
	r.demandTLS()
	r.do("volume create a --size 1MiB")
	r.do("credential issue client edit1")
	serial := func(name string) string { return pki.Serial(r.credential(r.Lab.Dir(), name).Certificate()) }
	c, err := r.connectAs(r.credential(r.Lab.Dir(), "edit1"), "a")
	r.must(err)
	r.must(c.Write(stamp("before", 0), 0))

	serials := []string{serial("m1"), serial("m2"), serial("m3"), serial("s1"), serial("edit1")}
	users, err := r.Admin.SerialUsers(r.Context(), serials)
	r.must(err)
	slices.Sort(users.Nodes)
	if !slices.Equal(users.Nodes, []string{"m1", "m2", "m3", "s1"}) || !slices.Equal(users.Volumes, []string{"a"}) {
		t.Errorf("the numbers are said to be in use by %+v", users)
	}
	if _, err := r.Admin.Revoke(r.Context(), admin.Revocation{Serials: serials[1:]}); err == nil {
		t.Fatal("two of three managers were revoked")
	}
	r.must(c.Write(stamp("after", 0), 0))
	r.do("volume create b --size 1MiB")
}

func TestANodeCountsByTheCertificateThatItHasTakenUp(t *testing.T) {
	r := newRig(t)
	names := []string{"g1", "m1", "m2", "m3", "s1"}
	var renewed []string
	for _, name := range names {
		r.do("credential renew " + name)
		renewed = append(renewed, pki.Serial(r.credential(r.Lab.Dir(), name).Certificate()))
	}
	var users admin.SerialUsers
	for end := time.Now().Add(time.Minute); len(users.Nodes) < len(names); time.Sleep(100 * time.Millisecond) {
		var err error
		users, err = r.Admin.SerialUsers(r.Context(), renewed)
		if err != nil || time.Now().After(end) {
			t.Fatalf("the new numbers are said to be in use by %v (%v)", users.Nodes, err)
		}
	}
}
