package web

import (
	"testing"
	"time"

	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/control/incident"
)

func TestAFloodIsListedAfterItsVictim(t *testing.T) {
	now := incident.At(time.Now())
	flood, victim := wire.Use{Volume: "v", Client: "farm1"}, wire.Use{Volume: "v", Client: "edit1"}
	var book incident.Book
	book.Step(incident.Observation{Now: now, Busiest: []incident.Busy{{Use: flood, Bytes: 10 << 20}},
		Faults: []incident.Fault{{Condition: incident.Condition{Kind: incident.Slow, Nodes: []string{"g3"}, Since: now}}},
		Harms: []incident.Harm{{Gateway: "g3", At: now, Harm: wire.Harm{Serious: true, Clients: 2, Longest: 4 * time.Second,
			Hurt: []wire.Hurt{{Use: flood, Longest: 4 * time.Second}, {Use: victim, Longest: time.Second}}}}}})
	shown := admin.Incident{ID: 1, Start: now.UTC(), Summary: book.Incidents[0].Summary(),
		Causes: []admin.Cause{}, Reactions: []admin.Reaction{}, Busiest: []admin.BusyClient{}, Volumes: []string{}}
	for _, h := range book.Incidents[0].Victims() {
		shown.Clients = append(shown.Clients, admin.HurtClient{Volume: h.Volume, Client: h.Client})
	}
	_, b := open(t, "incidents", func(f *fake) { f.incidents = []admin.Incident{shown} })
	b.Shows("incident-list", "g3 became slow: edit1 on v waited", "Errors edit1 v", "farm1 v")
}
