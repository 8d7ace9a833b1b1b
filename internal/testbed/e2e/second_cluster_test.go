package e2e

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
)

// The file names no cluster. Its m4 to m6 are managers of another than m1's: two have empty disks, and wait for the third.
func TestNoClusterAnswersForManagersThatWaitForOthers(t *testing.T) {
	r := newRigWith(t, smallLab)
	var others []config.Endpoint
	for _, name := range []string{"m4", "m5", "m6"} {
		r.do("lab add manager")
		settings, err := config.LoadNode(r.node(name).Settings, cluster.Manager)
		r.must(err)
		others = append(others, config.Endpoint{Name: name, Address: settings.Self.Addr})
	}
	r.must(r.Lab.Stop("m4,m5,m6"))
	for _, m := range others {
		r.must(config.Amend(r.node(m.Name).Settings, func(file *config.NodeFile) bool {
			file.Managers = others
			return true
		}))
	}
	r.must(r.Lab.Start("m4,m5"))
	r.must(r.Lab.WaitAlive(r.Context(), "m4,m5"))
	r.refused("volume create masters --size 1MiB", "may list the managers of two")
}
