package e2e

import (
	"strings"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
)

// The lab's cluster.toml has no ID, and lists both managers throughout.
func TestTheOnlyManagerIsReplacedThoughTheFileListsBoth(t *testing.T) {
	options := smallLab
	options.Managers = 1
	r := newRigWith(t, options)
	r.do("volume create masters --size 1MiB")
	r.do("lab add manager")
	settings, err := config.LoadNode(r.node("m2").Settings, cluster.Manager)
	r.must(err)
	for _, step := range []string{"status", "managers add m2 " + settings.Self.Addr, "managers remove m1", "lab stop m1"} {
		r.do(step)
		if listed := r.do("volume list"); !strings.Contains(listed, "masters") {
			t.Fatalf("after %s, the volumes are: %s", step, listed)
		}
	}
}
