package server

import (
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

func TestAUnitThatIsAwaitedLateInAnAbsenceHasItsOwnPatience(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var absent standIn
		const step = clientPatience / 4
		for i := range 20 {
			if !absent.hasPatience(wire.Claim{Unit: cluster.UnitOf(1, i), Epoch: 1}) {
				t.Errorf("a unit that first asks %v into the absence has no patience", time.Duration(i)*step)
			}
			if has := absent.hasPatience(wire.Claim{Unit: cluster.UnitOf(1, 0), Epoch: 1}); has != (i < 4) {
				t.Errorf("after %v, the first unit has patience: %v", time.Duration(i)*step, has)
			}
			time.Sleep(step)
		}
	})
}
