package fair_test

import (
	"fmt"
	"testing"

	"causeway/internal/testbed/known"
)

// This is `causeway bench overload --rows flood-many`, with no shortage of processors.
func TestAFloodFromEveryGatewayOfAFleetLeavesOthersOnTime(t *testing.T) {
	t.Parallel()
	got := flood{writes: mixed, gateways: 120, count: 120, depth: 8}.play(1)
	if got.share < 50 {
		t.Errorf("the flood got %.0f%% of what the streams left", got.share)
	}
	known.Bug(t, known.Always, max(got.streams, got.quiet) > 500, fmt.Sprintf("streams were %.0f ms late, and quiet volumes %.0f", got.streams, got.quiet))
}
