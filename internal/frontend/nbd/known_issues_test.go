package nbd_test

import (
	"testing"
	"testing/synctest"

	"causeway/internal/testbed/known"
	"causeway/internal/testbed/nbdclient"
)

func TestOneClientHoldsOnlySoManyConnections(t *testing.T) {
	const tried = 4200 // more than the links that a node keeps for one name
	withRig(t, func(t *testing.T, r *rig) {
		for range tried {
			c, err := nbdclient.Connect(t.Context(), r.dial(), "ro", nbdclient.Options{})
			if err != nil {
				break
			}
			t.Cleanup(c.Close)
		}
		synctest.Wait()
		known.Bug(t, known.Always, r.open.Load() == tried, "all stay open")
	})
}
