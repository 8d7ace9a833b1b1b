package main

import (
	"strings"
	"testing"

	"causeway/internal/control/admin"
)

func TestADrainWaitsForAGivenUpCopyOnlyIfItCanGo(t *testing.T) {
	n := admin.Node{Name: "s1", State: "draining", Reporting: true, GivenUp: true}
	if progress, done, err := givenUpProgress(n); done || err != nil || !strings.Contains(progress, "given up") {
		t.Errorf("before the deletion it gives %q, %v, %v", progress, done, err)
	}
	n.Aside = 1
	if _, done, err := givenUpProgress(n); done || err == nil || !strings.Contains(err.Error(), "`causeway node discard-aside s1`") {
		t.Errorf("with a copy set aside it gives %v, %v", done, err)
	}
	n.GivenUp = false
	if _, done, err := givenUpProgress(n); !done || err != nil {
		t.Errorf("with nothing given up it gives %v, %v", done, err)
	}
}

// A give-up marks the server, so the quarantined copies there may be of other units, and the only ones with some writes.
func TestNoDrainOrRemovalTakesASetAsideCopyForGivenUp(t *testing.T) {
	n := admin.Node{Name: "s1", State: "draining", Reporting: true, GivenUp: true, Aside: 1}
	_, _, err := givenUpProgress(n)
	for _, advice := range []string{err.Error(), admin.RemovalLoss(n, admin.Status{})} {
		before, _, _ := strings.Cut(advice, "discard-aside")
		if !strings.Contains(before, "may have writes that no other copy has") || !strings.Contains(before, "`causeway node use-aside s1`") {
			t.Errorf("the advice is %q", advice)
		}
	}
}

func TestADrainDoesNotEndWhileACopyKeepsTheServerFromBeingRemoved(t *testing.T) {
	for _, reporting := range []bool{true, false} {
		n := admin.Node{Name: "s1", State: "draining", Reporting: reporting, Aside: 1, Undecided: 1}
		if _, done, err := givenUpProgress(n); done || err == nil || !strings.Contains(err.Error(), "`causeway node discard-aside s1`") {
			t.Errorf("it gives %v, %v", done, err)
		}
	}
}
