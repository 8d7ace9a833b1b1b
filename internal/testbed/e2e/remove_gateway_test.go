package e2e

import (
	"testing"

	"causeway/internal/control/admin"
)

// The gateways have no clients, so only the unit's wait is a reason to ask.
func TestRemovingAGatewayAsksWhileUnitsWait(t *testing.T) {
	r := newRig(t)
	r.do("volume create v --size 1MiB")
	r.must(r.connect(0, "v").Write(stamp("kept", 1), 0))
	r.calm()
	r.do("node remove g2")

	copies := r.units("v")[0].Copies
	r.do("lab kill g3")
	r.do("lab kill " + copies[0] + "," + copies[1])
	r.do("lab start " + copies[0] + "," + copies[1])
	r.await("the wait for g3", func(s admin.Status) bool { return len(s.Waits) > 0 && s.Waits[0].For == "g3" })
	r.refused("node remove g3", "old data")
	r.do("node remove g3 --yes")
	r.await("the unit", func(s admin.Status) bool { return len(s.Waits)+s.Units.Unavailable == 0 })
}
