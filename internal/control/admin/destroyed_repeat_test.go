package admin

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
	"causeway/internal/control/policy"
)

// After a restore, the answer to a repeated call can name a volume of which only the ID is left.
func TestAVolumeThatIsKnownOnlyByItsIDCanBeDescribed(t *testing.T) {
	if v := describeVolume(placement.New(), cluster.Volume{ID: 7}, policy.Service{}); v.ID != 7 || v.Units.Total != 0 {
		t.Errorf("got %+v", v)
	}
}
