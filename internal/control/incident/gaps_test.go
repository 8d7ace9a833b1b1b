package incident

import (
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster/wire"
)

func expectSummary(t *testing.T, in *Incident, want string) {
	t.Helper()
	if got := in.Summary(); got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

func TestAFloodIsNotItsOwnWorstVictim(t *testing.T) {
	var b Book
	b.Step(Observation{Now: second(5), Busiest: []Busy{{wire.Use{Volume: "v", Client: "farm1"}, 10 << 20}},
		Harms: []Harm{harm(second(5), "g3", "farm1", 4*time.Second, 0), harm(second(5), "g3", "edit1", time.Second, 0)}})
	in := b.Incidents[0]
	expectSummary(t, in, "Requests were slow, with no new fault: edit1 on v waited for up to 1.0 s, and the busiest client was farm1, at 10 MiB/s on v.")
	if victims := in.Victims(); len(victims) != 2 || victims[0].Client != "edit1" {
		t.Errorf("the victims are %v", victims)
	}
}

func TestAnOutageFoundAfterATimeWithNoLeaderIsGivenNoLength(t *testing.T) {
	var b Book
	restart := Fault{Condition: Condition{Kind: NoLeader, Restarted: true, Since: second(0)}, Over: true, Until: second(1)}
	gap := Fault{Condition: Condition{Kind: NoLeader, Nodes: []string{"m2"}, Since: second(20)}, Over: true, Until: second(45)}
	outage := Fault{Condition: Condition{Kind: Outage, Nodes: []string{"s1"}, Units: 2, Since: second(45)}}
	b.Step(Observation{Now: second(1), Faults: []Fault{restart}})
	b.Step(Observation{Now: second(19)})
	b.Step(Observation{Now: second(45), Faults: []Fault{gap, outage}})
	if len(b.Incidents) != 2 {
		t.Fatalf("it went with the earlier restart: %s", b.Incidents[0].Summary())
	}
	expectSummary(t, b.Incidents[1], "The managers had no leader for up to 25 s, after m2 ceased to lead: 2 units or more could not be served, "+
		"for an unknown time, and no client was seen to be hurt. What failed while the managers were out, and when, is not known.")
}

func TestAnIncidentThatWasOpenAsAllManagersStoppedSaysSo(t *testing.T) {
	var b Book
	b.Step(Observation{Now: second(1), Faults: []Fault{{Condition: Condition{Kind: Down, Nodes: []string{"s1"}, Since: second(0)}}}})
	restart := Fault{Condition: Condition{Kind: NoLeader, Restarted: true, Since: second(300)}, Over: true, Until: second(330)}
	b.Step(Observation{Now: second(330), Faults: []Fault{restart}})
	if slices.ContainsFunc(b.Incidents, func(in *Incident) bool { return len(in.Gaps()) == 0 }) {
		t.Error("an incident claims to be whole")
	}
}

func TestADeathBesideMaintenanceIsNotCalledPlanned(t *testing.T) {
	var b Book
	planned := Fault{Condition: Condition{Kind: Down, Nodes: []string{"s1"}, Planned: true, Since: second(0)}}
	b.Step(Observation{Now: second(1), Faults: []Fault{planned}})
	planned.Planned = false // the maintenance ends before the verdict
	b.Step(Observation{Now: second(2), Faults: []Fault{planned}})
	expectSummary(t, b.Incidents[0], "During maintenance, s1 went out of reach: no client was seen to be hurt.")
	b.Step(Observation{Now: second(3), Faults: []Fault{planned, {Condition: Condition{Kind: Down, Nodes: []string{"s2"}, Since: second(3)}}}})
	if summary := b.Incidents[0].Summary(); strings.Contains(summary, "maintenance") {
		t.Error(summary)
	}
}

func TestASearchForAVolumeIgnoresTheSummarysWords(t *testing.T) {
	var b Book
	b.Step(Observation{Now: second(5), Harms: []Harm{harm(second(5), "g1", "edit1", time.Second, 0)}})
	if in := b.Incidents[0]; !in.Matches("volume=v", nil) || in.Matches("volume=slow", nil) || !in.Matches("slow", nil) {
		t.Error("the search is wrong")
	}
}
