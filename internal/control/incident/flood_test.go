package incident

import (
	"testing"
	"time"

	"causeway/internal/cluster/wire"
)

// besideFault returns an incident in which farm1 moved some bytes a second and waited longest. A client that was not hurt was busier.
func besideFault(kind Kind, rate, errors int64) *Incident {
	var b Book
	b.Step(Observation{Now: second(5),
		Busiest: []Busy{{wire.Use{Volume: "v", Client: "ingest1"}, 500 << 20}, {wire.Use{Volume: "v", Client: "farm1"}, rate}},
		Faults:  []Fault{{Condition: Condition{Kind: kind, Nodes: []string{"g3"}, Since: second(1)}}},
		Harms:   []Harm{harm(second(5), "g3", "farm1", 4*time.Second, errors), harm(second(5), "g3", "edit1", time.Second, 0)}})
	return b.Incidents[0]
}

func TestAFloodIsNotTheWorstVictimOfASlowGateway(t *testing.T) {
	in := besideFault(Slow, 10<<20, 0)
	if victims := in.Victims(); len(victims) != 2 || victims[0].Client != "edit1" {
		t.Errorf("the victims are %v", victims)
	}
	expectSummary(t, in, "g3 became slow: edit1 on v waited for up to 1.0 s, and farm1 on v, one of the busiest, waited for up to 4.0 s.")
}

func TestABusyClientThatAFaultHurtsMostComesFirst(t *testing.T) {
	for name, in := range map[string]*Incident{
		"with a short queue": besideFault(Slow, 1<<20, 0),
		"with an error":      besideFault(Slow, 10<<20, 1),
		"at a dead node":     besideFault(Down, 10<<20, 0),
	} {
		if victims := in.Victims(); victims[0].Client != "farm1" {
			t.Errorf("%s, the victims are %v", name, victims)
		}
	}
}
