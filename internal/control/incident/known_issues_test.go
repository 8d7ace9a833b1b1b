package incident

import (
	"testing"
	"time"

	"causeway/internal/cluster/wire"
	"causeway/internal/testbed/known"
)

func TestAFloodIsNotTheWorstVictimOfASlowGateway(t *testing.T) {
	var b Book
	b.Step(Observation{Now: second(5), Busiest: []Busy{{wire.Use{Volume: "v", Client: "farm1"}, 10 << 20}},
		Faults: []Fault{{Condition: Condition{Kind: Slow, Nodes: []string{"g3"}, Since: second(1)}}},
		Harms:  []Harm{harm(second(5), "g3", "farm1", 4*time.Second, 0), harm(second(5), "g3", "edit1", time.Second, 0)}})
	known.Bug(t, known.Always, b.Incidents[0].Victims()[0].Client == "farm1", "the flood comes first")
}
