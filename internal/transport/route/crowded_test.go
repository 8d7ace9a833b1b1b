package route_test

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/testbed/known"
	"causeway/internal/transport/route"
)

// This is one cause of a fleet's collapse when it is short of CPU: the nodes ask one another for
// routes round those that are only late, which makes more of them late. See journal/starved-fleet.md.
func TestSurveysYieldInAStarvedFleet(t *testing.T) {
	const gateways, lasting = 120, 20 * time.Second
	const fleetBudget = 1500 // queries a second, which surveys keep to while no call waits
	n := newNetwork("g1", 3, gateways, 400, 1)
	n.isCut = func(a, b string) bool { return a == "s400" || b == "s400" }
	var late func()
	late = func() {
		n.router.NoteTrip(n.now, 200*time.Millisecond)
		n.after(10*time.Millisecond, late)
	}
	late()
	if _, found := n.search("s400", route.Stalled, lasting); found {
		t.Fatal("found a server that answers nobody")
	}
	if crowding := n.router.Trips(n.now).Crowding(); crowding < 10 {
		t.Fatalf("the gateway puts the crowding at only %v", crowding)
	}
	rate := gateways * n.queries / int(lasting/time.Second)
	known.Bug(t, known.Always, rate > fleetBudget, fmt.Sprintf("with round trips of 0.2 s, gateways that wait for one server send %d queries a second in all", rate))
}
