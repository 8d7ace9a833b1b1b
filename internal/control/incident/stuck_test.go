package incident

import "testing"

// A gateway that is back reports its stuck requests a moment before its verdict is lifted.
func TestRequestsStuckAtAGatewayGoWithItsIncident(t *testing.T) {
	for gateway, want := range map[string]int{"g2": 1, "g3": 2} {
		var b Book
		down := Fault{Condition: Condition{Kind: Down, Nodes: []string{"g2"}, Since: second(1)}}
		outage := Fault{Condition: Condition{Kind: Outage, Nodes: []string{"s4"}, Units: 1, Since: second(16)}, StuckAt: []string{gateway}}
		b.Step(Observation{Now: second(3), Faults: []Fault{down}})
		b.Step(Observation{Now: second(16), Faults: []Fault{down, outage}})
		if len(b.Incidents) != want {
			t.Errorf("with requests stuck at %s there are %d incidents, not %d", gateway, len(b.Incidents), want)
		}
	}
}
