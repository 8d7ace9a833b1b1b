package e2e

import (
	"strings"
	"testing"
)

// isRaisedUnderLoad gives the release's volumes a third copy while a client overwrites one. Each copy must then serve alone.
func (old release) isRaisedUnderLoad(t *testing.T) {
	r := old.open(t)
	r.calm()
	images := map[string][]byte{}
	for _, volume := range []string{"reel", "pool", "scratch", "masters"} {
		images[volume] = r.wanted(volume + ".img")
	}
	r.do("settings set copy-rate-server=2MiB")
	writer, pool := r.connect(0, "pool"), images["pool"]
	r.do("moves pause") // or on busy cores the raise may be over before these commands are
	for volume := range images {
		r.do("volume set " + volume + " --copies 3")
	}
	_, err := r.Admin.PauseMoves(r.Context(), false)
	r.must(err)
	writes := 0
	r.until("every third copy", func() bool {
		for range 8 {
			block := stamp("during the raise", writes)
			at := writes * 74 * len(block) % len(pool) // every other block stays as it was released
			r.must(writer.Write(block, int64(at)))
			copy(pool[at:], block)
			writes++
		}
		s, err := r.Admin.Status(r.Context())
		return err == nil && s.Units.Degraded+s.Units.Moving == 0
	})
	if writes <= 8 {
		t.Fatal("the raise was over before the client wrote")
	}
	r.refused("volume set pool --copies 4", "choose 2 to 3")
	if shown := r.do("volume show pool"); !strings.Contains(shown, "Copies: 3") {
		t.Errorf("volume show printed:\n%s", shown)
	}
	r.do("settings set copy-rate-server=100MiB")
	r.calm()
	r.must(r.target.CompareCopies(r.Context()))
	for _, racks := range []string{"r1,r2", "r2,r3", "r1,r3"} {
		r.do("lab kill " + racks)
		for volume, image := range images {
			r.expectImage(1, volume, image)
		}
		r.restart(racks)
		r.calm()
	}
}
