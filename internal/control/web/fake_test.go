package web

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
)

// fake stands for the managers and the lab. Its data is made up.
type fake struct {
	mu        sync.Mutex
	status    admin.Status
	matrix    admin.Matrix
	decisions []admin.Decision
	top       admin.Top
	volumes   []admin.Volume
	incidents []admin.Incident
	nodes     []admin.Node
	units     []admin.Unit
	capacity  admin.Capacity
	timeout   time.Duration
	silent    bool
	actions   []string
}

// hostile is a name that would run if it were ever taken for HTML.
const hostile = `<img src=x onerror="document.title='owned'">`

func newFake(racks, servers, gateways int) *fake {
	f := &fake{timeout: time.Second, matrix: admin.Matrix{OtherCuts: []admin.Cuts{}}, incidents: []admin.Incident{}}
	for g := range gateways {
		f.matrix.Gateways = append(f.matrix.Gateways, admin.MatrixNode{Name: fmt.Sprint("g", g+1)})
	}
	for r := range racks {
		for s := r; s < servers; s += racks {
			f.matrix.Servers = append(f.matrix.Servers, admin.MatrixNode{Name: fmt.Sprint("s", s+1), Rack: fmt.Sprint("r", r+1)})
			f.matrix.Rows = append(f.matrix.Rows, strings.Repeat(".", gateways))
		}
	}
	now := time.Now()
	f.units = []admin.Unit{{Copies: []string{"s1", "s2"}, Current: 1}}
	f.status = admin.Status{
		Serving: admin.Serving{State: "at-risk", Headline: "Clients are being served, but with only one copy of 1 unit."},
		Leader:  "m1", AnsweredBy: "m1", Epoch: 42, BytesMoved: 3 << 30,
		Units:   admin.UnitCounts{Total: servers * 16, Degraded: 1, Moving: 1},
		Servers: admin.NodeCounts{Total: servers, Reporting: servers}, Gateways: admin.NodeCounts{Total: gateways, Reporting: gateways},
		Managers: []admin.Manager{{Name: "m1", State: "leader"}}, FencedGateways: []string{"g3"},
		Verdicts: []admin.Verdict{{
			Fault:  admin.Fault{Kind: cluster.VerdictServer, Suspect: "the cable of s1"},
			Reason: "s1 is cut from every gateway.", Epoch: 42, Since: now, Volumes: []string{"dailies", hostile}, VolumeCount: 9, MovesInSeconds: 21,
		}},
		Settling:      []admin.Settling{{Fault: admin.Fault{Kind: cluster.VerdictLink, Suspect: "the route between s5 and g2"}, SecondsLeft: 50, WindowSeconds: 60}},
		PendingFences: []admin.PendingFence{{Gateway: "g3", Units: 2, Servers: []string{"s4"}}},
		Waits:         []admin.Wait{{Reason: "s2 waits for s6.", Command: "causeway node accept-loss s2"}},
		Copies:        []admin.Copy{{Volume: "dailies", Index: 3, Cause: "evacuate", From: "s1", To: "s4", Sent: 1 << 30, Left: 3 << 30, SecondsLeft: 15}},
		OneCopy:       []admin.OneCopy{{Volume: "masters", Index: 7, On: "s2", Stale: "s6"}},
		Attention:     []admin.Node{{Name: "g3", State: "fenced"}}, Notes: []string{},
	}
	f.decisions = []admin.Decision{
		{Epoch: 41, Time: now, Action: "create-volume", Reason: "Created " + hostile, Volumes: []string{}},
		{Epoch: 42, Time: now, Action: "demote", Verdict: cluster.VerdictServer, Reason: "s1 gives up its primaries.", Volumes: []string{}},
	}
	return f
}

// populate adds volumes with a client each, 45 incidents, and the servers' room. One name of each kind is hostile.
func (f *fake) populate(volumes int) {
	f.timeout = time.Minute // its answers take long to encode on a busy machine
	for i := range volumes {
		a := admin.Activity{Volume: fmt.Sprint("reel", i), Client: fmt.Sprint("edit", i), Gateway: "g1", State: "served",
			Rates: admin.Rates{Read: int64(volumes-i) << 12}, Connections: 1}
		if i == 7 {
			a.Volume, a.Client, a.State, a.Errors = hostile, hostile, "failing", 3
		}
		f.top.Rows, f.top.RowCount, f.top.Total.Read = append(f.top.Rows, a), i+1, f.top.Total.Read+a.Read
		f.volumes = append(f.volumes, admin.Volume{Name: a.Volume, Size: 2 << 40, Copies: 2,
			Ownership: admin.Ownership{Owner: &admin.Writer{Identity: a.Client, Connected: true}}})
	}
	for id := uint64(1); id <= 45; id++ {
		f.incidents = append(f.incidents, admin.Incident{ID: id, Start: time.Now(), Summary: fmt.Sprintf("Fault %d hurt %s.", id, hostile),
			Causes: []admin.Cause{}, Reactions: []admin.Reaction{}, Volumes: []string{hostile},
			Clients: []admin.HurtClient{{Volume: hostile, Client: hostile}}, Busiest: []admin.BusyClient{{Client: hostile}}})
	}
	room := admin.Room{Used: 5 << 40, Capacity: 12 << 40}
	f.capacity = admin.Capacity{Room: room, Racks: []admin.RackRoom{{Name: hostile, Room: room, LossFits: true}}, Unheard: []string{}}
	for _, s := range f.matrix.Servers {
		f.capacity.Servers = append(f.capacity.Servers, admin.ServerRoom{Name: s.Name, Rack: s.Rack, Room: room})
		f.nodes = append(f.nodes, admin.Node{Name: s.Name, Role: cluster.Server, Rack: s.Rack, State: "up", Used: room.Used, Capacity: room.Capacity})
	}
	last := &f.nodes[len(f.nodes)-1]
	last.Machine, last.State = hostile, "down"
	f.matrix.OtherCuts = []admin.Cuts{{Node: "m2", From: []string{"s7", hostile}}}
}

func (f *fake) volumeFor(args []byte) admin.Volume {
	var asked struct{ Name string }
	_ = json.Unmarshal(args, &asked)
	for _, v := range f.volumes {
		if v.Name == asked.Name {
			return v
		}
	}
	return admin.Volume{}
}

func (f *fake) capacityFor(args []byte) admin.Capacity {
	var asked admin.CapacityOptions
	_ = json.Unmarshal(args, &asked)
	room := f.capacity
	if !asked.Reclaimable {
		room.Reclaimable = nil
	}
	return room
}

// incidentsFor heeds only the paging.
func (f *fake) incidentsFor(args []byte) []admin.Incident {
	var filter admin.IncidentFilter
	_ = json.Unmarshal(args, &filter)
	found := f.incidents
	if filter.Before > 0 {
		found = found[:filter.Before-1]
	}
	return found[max(0, len(found)-filter.Last):]
}

// paint sets a block of cells. The bounds are indexes into the matrix, ends excluded.
func (f *fake) paint(cell string, fromServer, toServer, fromGateway, toGateway int) {
	for s := fromServer; s < toServer; s++ {
		row := f.matrix.Rows[s]
		f.matrix.Rows[s] = row[:fromGateway] + strings.Repeat(cell, toGateway-fromGateway) + row[toGateway:]
	}
}

func (f *fake) with(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
}

func (f *fake) Call(_ context.Context, c admin.Call) (admin.Reply, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.silent {
		return admin.Reply{}, errors.New("connection refused")
	}
	result, err := json.Marshal(map[string]any{
		"status": f.status, "matrix": f.matrix, "decisions": f.decisions,
		"top": f.top, "volumes": f.volumes, "nodes": f.nodes, "capacity": f.capacityFor(c.Args), "incidents": f.incidentsFor(c.Args),
		"volume": f.volumeFor(c.Args), "placement": f.units,
		"traffic": []admin.TrafficPoint{{Time: time.Now()}},
		"explain": admin.Explanation{Decision: f.decisions[1], Evidence: []string{"3 gateways miss s1."}, Alternatives: []string{"Not a link fault."}},
	}[c.Op])
	return admin.Reply{Result: result}, err
}

func (f *fake) act(words ...string) error {
	f.with(func() { f.actions = append(f.actions, strings.Join(words, " ")) })
	return nil
}

func (f *fake) Cut(servers, gateways string) error  { return f.act("cut", servers, gateways) }
func (f *fake) Heal(servers, gateways string) error { return f.act("heal", servers, gateways) }
func (f *fake) HealAll() error                      { return f.act("heal-all") }

func (f *fake) done() (actions string) {
	f.with(func() { actions = strings.Join(f.actions, "; ") })
	return actions
}

func (f *fake) serve(t *testing.T) *httptest.Server {
	client := admin.NewClient(f)
	client.Timeout = f.timeout
	server := httptest.NewServer(Handler(Config{Client: client, Lab: f}))
	t.Cleanup(server.Close)
	return server
}
