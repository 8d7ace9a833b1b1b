package iscsi_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"causeway/internal/frontend/iscsi/pdu"
	"causeway/internal/testbed/iscsiclient"
	"causeway/internal/testbed/known"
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
		known.Bug(r, known.Always, !list.Response.Has(pdu.Final), fmt.Sprintf("the listing is cut at %d bytes", len(list.In)))
		r.must(c.Logout())
	})
}

// libiscsi's pings take command numbers, and QEMU drops a session that leaves three unanswered.
func TestANumberedPingIsAnsweredBehindADeepQueue(t *testing.T) {
	withRig(t, func(r *rig) {
		c := r.login()
		r.hold()
		answersAfter := func(reads int) bool {
			for range reads {
				c.Read(0, 512).Start()
			}
			h := pdu.New(pdu.NopOut, pdu.Final, 0)
			h.Set(pdu.TransferTag, pdu.NoTag)
			var answered atomic.Bool
			go func() { answered.Store(c.Prepare(h, nil).Do() == nil) }()
			synctest.Wait()
			return answered.Load()
		}
		if !answersAfter(100) {
			r.Fatal("a ping got no answer behind 100 reads")
		}
		known.Bug(r, known.Always, !answersAfter(28), "128 reads close the window to it")
		r.release()
	})
}
