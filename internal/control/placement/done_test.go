package placement

import (
	"testing"

	"causeway/internal/cluster"
)

func TestARepeatWhoseAnswerHasBeenDroppedDoesNotAct(t *testing.T) {
	f := newFixture(t, 2, 4, 0)
	f.must(create("v", 1))
	deletion := destroy("v")
	deletion.Request = 1
	f.must(deletion)
	f.must(create("v", 1))
	for i := range cluster.Nonce(keptAnswers) {
		f.Apply(&Command{Request: i + 2, Refusal: "no"})
	}
	repeat := func(when string) {
		if f.do(deletion).Err == nil || f.VolumeNamed("v") == nil {
			t.Fatalf("the repeat destroyed a namesake %s", when)
		}
	}
	repeat("at once")
	f.restore(f.Snapshot(), f.disks())
	repeat("after a restore")
}
