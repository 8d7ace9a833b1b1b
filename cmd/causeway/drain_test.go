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
