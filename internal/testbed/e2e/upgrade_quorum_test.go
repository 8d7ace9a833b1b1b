package e2e

import (
	"bytes"
	"path/filepath"
	"testing"

	"causeway/internal/testbed/lab"
)

// An only copy needs a quorum at every level, and the nodes of the last release must count towards it.
// The script only-copy-misses-upgrade-finish shows why it must ask.
func TestAnOnlyCopyFindsItsQuorumAmongTheLastRelease(t *testing.T) {
	build(t)
	last := buildLastRelease(t)
	for name, c := range map[string]struct{ upgraded, lost string }{
		"its managers":      {"s1", "g2,g3"},
		"a manager of each": {"s1,m1", "g2,g3,m3"},
		"a gateway of each": {"s1,g2", "managers,g3"},
	} {
		t.Run(name, func(t *testing.T) {
			u := &rolling{traffic: &traffic{rig: &rig{T: t}}, installed: filepath.Join(t.TempDir(), "causeway")}
			u.install(last)
			u.rig = startRig(t, lab.Options{Binary: u.installed, Managers: 3, Servers: 2, Racks: 2, Gateways: 3})
			u.do("volume create a --size 1MiB")
			u.install(binary)
			u.do("lab stop " + c.upgraded)
			u.restart(c.upgraded)
			u.calm()
			client := u.connect(0, "a")
			defer client.Close()
			u.must(client.Write(stamp("on both", 1), 0))
			u.do("lab kill s2")
			u.must(client.Write(stamp("on one", 1), 0))

			u.do("lab kill " + c.lost)
			want := stamp("on one", 2)
			u.must(client.Write(want, 0))
			got := make([]byte, len(want))
			u.must(client.Read(got, 0))
			if !bytes.Equal(got, want) {
				t.Error("the write was not read back")
			}
		})
	}
}
