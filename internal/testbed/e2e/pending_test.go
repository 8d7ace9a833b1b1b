package e2e

import (
	"slices"
	"testing"

	"causeway/internal/cluster/pki"
)

func TestACommandThatDoesNotHoldYetFails(t *testing.T) {
	r := newRig(t)
	r.needCuts()
	r.do("volume create a --size 1MiB")
	r.must(r.connect(0, "a").Write(stamp("owner", 0), 0))
	r.isolate(append(r.units("a")[0].Copies, "g1")...)
	r.refused("volume release a --force --yes", "is committed, but has not reached")
	r.refused("volume release a --force --yes", "may still take writes")
	r.expectSaid("volume show a", "Unfenced units: 0.")
	var shown struct {
		Owner    any
		Unfenced []int `json:"unfenced_units"`
	}
	r.decode([]byte(r.do("volume show a --json")), &shown)
	if shown.Owner != nil || !slices.Equal(shown.Unfenced, []int{0}) {
		t.Errorf("the volume is shown as %+v", shown)
	}
	r.do("lab heal")
	r.calm()
	r.expectSaid("volume release a", "nothing to release")
}

func TestAMistypedSerialIsNotReportedAsRevoked(t *testing.T) {
	r := newRig(t)
	serial := func(name string) string { return pki.Serial(r.credential(r.Lab.Dir(), name).Certificate()) }
	first := serial("client") // the lab made it, and recorded nothing
	r.do("credential renew client")
	second := serial("client")
	r.do("credential renew client")
	r.do("credential revoke " + first + " " + second + " " + serial("client"))

	r.refused("credential revoke "+first[1:], "check its digits")
	r.refused("credential revoke --yes "+first[1:], "check its digits")
	const anothers = "1234567890abcdef1234567890abcdef12345678"
	r.refused("credential revoke "+anothers, "check its digits")
	r.do("credential revoke --yes " + anothers)
	r.do("credential revoke " + anothers)
}
