package e2e

import (
	"bytes"
	"strings"
	"testing"
)

func TestAVolumeIsClonedFlattenedAndRolledBack(t *testing.T) {
	r := newRig(t)
	do := func(line string) { r.causeway(strings.Fields(line)...) }
	expect := func(export string, want []byte) {
		t.Helper()
		if !bytes.Equal(r.wholeExport(export), want) {
			t.Fatalf("%s reads wrongly", export)
		}
	}
	do("volume create masters --size 8MiB --unit-size 2MiB")
	r.scribble("masters", 0, 5<<20)
	monday := r.wholeExport("masters")
	do("snapshot create masters monday")
	r.scribble("masters", 1, 7<<20)

	do("volume clone masters@monday copy")
	expect("copy", monday)
	do("volume rollback masters@monday --yes")
	expect("masters", monday)

	for _, volume := range []string{"masters", "copy"} {
		r.scribble(volume, 2<<20-9, 5000)
	}
	edited := r.wholeExport("masters")
	do("volume flatten copy")
	do("volume delete masters --now --yes")
	r.restart("servers")
	expect("copy", edited)
}
