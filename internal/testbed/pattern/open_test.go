package pattern

import (
	"fmt"
	"testing"

	"causeway/internal/testbed/known"
)

// These are among the five that `causeway bench verdicts` gets wrong from seed 7000000: see journal/design/keepalives.md.
func TestBrieflyCutIdleLinksGetTheirVerdicts(t *testing.T) {
	for _, seed := range []uint64{7000920, 7007552} {
		score, err := Run(t.Context(), Trials{FirstSeed: seed, Count: 1, Workers: 1})
		if err != nil {
			t.Fatal(err)
		}
		known.Bug(t, known.Always, len(score.Wrong) > 0, fmt.Sprint("a verdict is wrong in pattern ", seed))
	}
}
