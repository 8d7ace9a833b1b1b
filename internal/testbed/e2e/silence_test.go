package e2e

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
)

func TestARepeatedReleaseByOwnerWaitsForTheFence(t *testing.T) {
	r := newRig(t)
	r.needCuts()
	r.do("volume create v --size 1MiB")
	r.must(r.connect(0, "v").Write(stamp("owner", 1), 0))
	r.isolate(append(r.units("v")[0].Copies, "g1")...)
	r.refused("volume release v --no-bar --force --yes", "is committed, but has not reached")
	r.refused("volume release --yes --owner "+connected, "may still take writes")
	r.do("lab heal")
	r.calm()
	r.expectSaid("volume release --yes --owner "+connected, "nothing to release")
}

func TestASilentGatewayIsNotCalledDrained(t *testing.T) {
	r := newRig(t)
	r.do("volume create v --size 1MiB")
	r.connect(0, "v")
	g1 := func() admin.Node {
		n, err := r.Admin.Nodes(r.Context())
		r.must(err)
		return n[len(n)-3]
	}
	r.until("the client's count", func() bool { return g1().Clients == 1 })
	r.do("lab pause g1")
	r.awaitVerdict(cluster.VerdictDown)
	r.until("its report to be old", func() bool { return !g1().Reporting })
	r.keepsWaiting("node drain g1", "may still have clients")
	r.refused("node remove g1", "--yes")
	r.do("lab resume g1")
}
