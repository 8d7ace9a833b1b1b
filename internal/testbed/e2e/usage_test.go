package e2e

import (
	"bytes"
	"testing"
)

func TestVolumeShowCountsWhatWasWrittenOnce(t *testing.T) {
	r := newRig(t)
	r.do("volume create v --size 1GiB --unit-size 256MiB")
	expect := func(want float64) {
		t.Helper()
		var shown object
		r.until("used_bytes to be right", func() bool {
			r.decode(r.causeway("volume", "show", "v", "--json"), &shown)
			return shown["used_bytes"] == want
		})
	}
	expect(0)
	c := r.connect(0, "v")
	r.must(c.Write(bytes.Repeat([]byte{1}, 3<<20), 255<<20))
	expect(3 << 20)
	r.must(c.Zero(256<<20, 2<<20))
	expect(1 << 20)
}
