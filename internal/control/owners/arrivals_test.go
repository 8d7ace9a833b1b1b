package owners

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

func TestNoNumberOfLooksHidesATwinThatMayHaveWritten(t *testing.T) {
	for looks := range 20 {
		for _, twinLeaves := range []bool{false, true} {
			v, log := Volume{Record: new(Record)}, Change{}
			const sleeper, twin = 1, 2
			for n := sleeper; n <= twin+looks; n++ {
				log.arrived(v, cluster.Writer{Identity: "w", Token: cluster.Nonce(n), Generation: cluster.Generation(n)}, &wire.Register{})
				log.arrivalWrites(v, cluster.Writer{Identity: "w", Token: twin})
			}
			for n := twin; n <= twin+looks; n++ {
				if n != twin || twinLeaves {
					log.arrivalLeft(v, &wire.Leave{Identity: "w", Token: cluster.Nonce(n), Idle: n != twin})
				}
			}
			if !v.overtaken(&wire.Register{Writer: cluster.Writer{Identity: "w"}, Since: sleeper}, false) {
				t.Errorf("%d looks hid the twin (it left: %v)", looks, twinLeaves)
			}
		}
	}
}
