package e2e

import (
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/testbed/lab"
)

// One gateway's direct links to the servers are sound, since it is behind the wrong MTU with them.
func TestStatusNoticesSmallPacketsThatAGatewayShares(t *testing.T) {
	r := newRig(t)
	r.needCuts()
	r.do("volume create a --size 1MiB")
	r.calm()
	c, behind := r.connect(0, "a"), append(r.units("a")[0].Copies, "g2")
	r.must(r.Lab.Cut(strings.Join(behind, ","), r.allBut(behind...), lab.Fault{MinBytes: 1400}))
	time.Sleep(30 * time.Second) // more than the lag that the runbook allows for an idle unit
	status, err := r.Admin.Status(r.Context())
	r.must(err)
	if c.Read(make([]byte, cluster.BlockSize), 0) == nil {
		t.Fatal("a block was read through the cut")
	}
	if status.Units.Unavailable == 0 {
		t.Error("status counts an idle unit as served, and a read of it then fails")
	}
}

// The servers' large calls to the leader would pass, and no gateway misses enough servers to make one.
func TestStatusNoticesSmallPacketsThatTheManagersShare(t *testing.T) {
	r := newRig(t)
	r.needCuts()
	r.do("volume create a --size 1MiB")
	r.calm()
	c, behind := r.connect(0, "a"), append(r.units("a")[0].Copies, "m1", "m2", "m3")
	r.must(r.Lab.Cut(strings.Join(behind, ","), r.allBut(behind...), lab.Fault{MinBytes: 1400}))
	time.Sleep(20 * time.Second) // the lag that the runbook allows for an idle unit
	status, err := r.Admin.Status(r.Context())
	r.must(err)
	if c.Read(make([]byte, cluster.BlockSize), 0) == nil {
		t.Fatal("a block was read through the cut")
	}
	if status.Units.Unavailable == 0 {
		t.Error("status counts an idle unit as served, and a read of it then fails")
	}
}
