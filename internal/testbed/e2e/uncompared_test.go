package e2e

import (
	"strings"
	"testing"
)

func TestCopiesThatWereNeverComparedAreToldFromThoseThatWere(t *testing.T) {
	r := newRig(t)
	r.do("volume create v --size 1MiB")
	newer, older := r.passOver("v")
	r.refused("node discard-aside "+newer, "1 unit of v were current when their loss was accepted, and have NOT been compared")
	if status := r.do("status --json"); !strings.Contains(status, "1 unit of v have not been compared") {
		t.Errorf("before the comparison, status says %s", status)
	}
	r.do("node use-aside " + newer + " --volume v --yes")
	r.calm()
	r.refused("node discard-aside "+older, "any data that only they have; nothing was done")
	r.do("node use-aside " + older + " --volume v --yes")
	r.calm()
	r.refused("node discard-aside "+newer, "any data that only they have; nothing was done")
}
