package placement

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

func TestNoCopyIsBroughtBackIntoARollbackAtLevel6(t *testing.T) {
	f := withVolumeAtLevel6(t)
	u := f.UnitsOf(1)[0]
	u.Rollback.Epoch = f.Epoch()
	check := func(rolledBack cluster.Epoch) error {
		return f.CheckErasesNoCopy(&Accept{Server: f.Name(u.Secondary), Copies: []wire.Holding{{Unit: u.ID, RolledBack: rolledBack}}})
	}
	stale := check(0)
	u.Quarantined = []cluster.QuarantinedCopy{{Server: u.Secondary}}
	missed, tookPart := check(0), check(f.Epoch())
	f.p.Format = 7
	if upgraded := check(0); missed == nil || stale != nil || tookPart != nil || upgraded != nil {
		t.Errorf("a copy that missed it gets %v, and %v at level 7; a stale one %v, and one that took part %v", missed, upgraded, stale, tookPart)
	}
}
