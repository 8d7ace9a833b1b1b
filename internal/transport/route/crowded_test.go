package route_test

import (
	"testing"
	"time"

	"causeway/internal/transport/route"
)

// This is one cause of a fleet's collapse when it is short of CPU: the nodes ask one another for
// routes round those that are only late, which makes more of them late. See journal/bugs/overload/starved-fleet.md.
func TestSurveysYieldInAStarvedFleet(t *testing.T) {
	const gateways, lasting, trip = 120, 20 * time.Second, 200 * time.Millisecond
	const fleetBudget = 1500 // queries a second, which path searches keep to while no call waits
	n := newNetwork("g1", 3, gateways, 400, 1)
	n.isCut = func(a, b string) bool { return a == "s400" || b == "s400" }
	n.router.NoteTrip(n.now, hopTrip)
	var late func()
	late = func() {
		n.router.NoteTrip(n.now, trip)
		n.after(10*time.Millisecond, late)
	}
	late()
	if _, found := n.search("s400", route.Stalled, lasting); found {
		t.Fatal("found a server that answers nobody")
	}
	if usual := n.router.Trips(n.now).Usual; usual != trip {
		t.Fatalf("the gateway takes a round trip for %v", usual)
	}
	rate := gateways * n.queries / int(lasting/time.Second)
	if rate == 0 || rate > fleetBudget {
		t.Errorf("with round trips of 0.2 s, gateways that wait for one server send %d queries a second in all", rate)
	}
}
