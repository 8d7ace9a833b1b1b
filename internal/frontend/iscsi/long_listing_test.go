package iscsi_test

import (
	"fmt"
	"testing"

	"causeway/internal/frontend/iscsi/pdu"
	"causeway/internal/testbed/iscsiclient"
)

// libiscsi cannot ask for the rest of a listing.
func TestDiscoveryFillsTheInitiatorsSegment(t *testing.T) {
	withRig(t, func(r *rig) {
		for i := range 100 {
			r.Backend[fmt.Sprint("reel-", i)] = r.disk
		}
		c := iscsiclient.New(r.dial())
		r.must(c.Finish("InitiatorName="+initiator, "SessionType=Discovery", "MaxRecvDataSegmentLength=262144"))
		h := pdu.New(pdu.Text, pdu.Final, 0)
		h.Set(pdu.TransferTag, pdu.NoTag)
		list := c.Prepare(h, []byte("SendTargets=All\x00"))
		r.must(list.Do())
		if !list.Response.Has(pdu.Final) {
			r.Fatalf("the listing is cut at %d bytes", len(list.In))
		}
		r.must(c.Logout())
	})
}
