package nbd_test

import (
	"strings"
	"testing"
	"testing/synctest"

	"causeway/internal/testbed/nbdclient"
)

func TestOneClientHoldsOnlySoManyConnections(t *testing.T) {
	const tried = 4200
	withRig(t, func(t *testing.T, r *rig) {
		var open []*nbdclient.Client
		connect := func() error {
			c, err := nbdclient.Connect(t.Context(), r.dial(), "ro", nbdclient.Options{})
			if err == nil {
				open = append(open, c)
				t.Cleanup(c.Close)
			}
			return err
		}
		var err error
		for err == nil && len(open) < tried {
			err = connect()
		}
		synctest.Wait()
		if err == nil || !strings.Contains(err.Error(), "one client may have") || int(r.open.Load()) != len(open) {
			t.Fatalf("%d of %d connections are open, and the last gave %v", r.open.Load(), len(open), err)
		}
		open[0].Close()
		synctest.Wait()
		if err := connect(); err != nil {
			t.Errorf("after one has closed, the next gave %v", err)
		}
	})
}
