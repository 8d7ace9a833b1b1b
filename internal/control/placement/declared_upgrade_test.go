package placement

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

func TestUpgradeWeighsOnlyADiskThatHasYetToTurnUp(t *testing.T) {
	for name, back := range map[string]bool{"it was back": true, "it was away": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 3, 6, 1)
			u := f.UnitsOf(f.must(create("v", 1)).Volume.ID)[0]
			away := u.Secondary
			f.p.Format = 4
			f.must(Command{format: 4, DiskLost: f.Name(away), Confirmed: &Confirmed{KeepCopies: true}})
			if back {
				join := f.restart(away)
				join.format = 4
				f.must(join)
			}
			f.must(f.restart(away))
			f.must(f.ask(away, wire.ShowHead, u, 3))
			if quarantined := u.QuarantinedOn(away); quarantined == nil || quarantined.Declared || (quarantined.Head == cluster.Head{}) != back {
				t.Errorf("the copy is kept as %+v", quarantined)
			}
		})
	}
}
