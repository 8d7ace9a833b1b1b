package iscsi_test

import (
	"testing"
	"testing/synctest"

	"causeway/internal/frontend"
	"causeway/internal/testbed/iscsiclient"
)

func TestAPingWaitsOnlyForTheDataThatIsOwed(t *testing.T) {
	for _, aborts := range []bool{false, true} {
		withRig(t, func(r *rig) {
			c, owing, rest := startBlocks(r, 0)
			life := make(chan frontend.Life, 1)
			go func() { life <- r.clients[0].Session.Probe(r.Context(), false) }()
			synctest.Wait()
			later := c.Write(8192, filled(2, 4096)).Start()
			synctest.Wait()
			if len(life) > 0 || later.Ended() {
				r.Fatalf("while data is owed, the ping was answered: %v; a later write was asked for its own: %v", len(life) > 0, later.Ended())
			}
			if aborts {
				r.must(c.Manage(iscsiclient.AbortTask, owing[0]).Do())
			} else {
				r.send(c, rest)
			}
			if got := <-life; got != frontend.Alive {
				r.Errorf("the probe says %v", got)
			}
			r.must(later.Wait())
		})
	}
}

func TestAPingThatIsGivenUpHoldsUpNoWrite(t *testing.T) {
	withRig(t, func(r *rig) {
		c, _, _ := startBlocks(r, 0)
		go r.clients[0].Session.Probe(r.Context(), false)
		synctest.Wait()
		r.must(c.Write(8192, filled(2, 4096)).Do())
	})
}
