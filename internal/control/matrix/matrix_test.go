package matrix

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

var settings = cluster.DefaultSettings()

func node(id cluster.NodeID, role cluster.Role) cluster.Node {
	return cluster.Node{ID: id, Joined: 5, Address: cluster.Address{Identity: cluster.Identity{Name: fmt.Sprint(role, id), Role: role}}}
}

// The IDs in a matrix from small.
const server, gateway, partner = 1, 2, 3

func small() (*Matrix, []cluster.Node) {
	nodes := []cluster.Node{node(server, cluster.Server), node(gateway, cluster.Gateway), node(partner, cluster.Server)}
	m := New()
	m.SetNodes(nodes)
	return m, nodes
}

func say(m *Matrix, now time.Duration, from, about cluster.NodeID, cell cluster.Cell) {
	r := wire.Report{Joined: 9, Seq: uint64(now)}
	r.Cells.Set(about, cell)
	m.Report(now, from, r)
	m.Advance(now, settings)
}

func TestKeepsOnlyTheNewestReport(t *testing.T) {
	m, _ := small()
	for _, step := range []struct {
		why    string
		from   cluster.NodeID
		joined cluster.Epoch
		seq    uint64
		want   bool
	}{
		{"from before the node's last join", server, 4, 9, false},
		{"first", server, 5, 2, true},
		{"repeated", server, 5, 2, false},
		{"overtaken", server, 5, 1, false},
		{"from a restart that the log has yet to show", server, 6, 1, true},
		{"from the process before that", server, 5, 3, false},
		{"from an unknown node", 1 << 30, 5, 1, false},
	} {
		if got := m.Report(0, step.from, wire.Report{Joined: step.joined, Seq: step.seq}); got != step.want {
			t.Errorf("a report that is %s: taken %v, want %v", step.why, got, step.want)
		}
	}
}

func TestCellIsTheWorseEndDampedAndAged(t *testing.T) {
	m, _ := small()
	for _, step := range []struct {
		at          time.Duration
		from, about cluster.NodeID
		says, want  cluster.Cell
	}{
		{1, server, gateway, cluster.Up, cluster.Up},
		{2, gateway, server, cluster.Cut, cluster.Cut},
		{3, server, gateway, cluster.Up, cluster.Cut},
		{4, gateway, server, cluster.Up, cluster.Impaired},
		{7, gateway, server, cluster.Up, cluster.Impaired},
		{8, gateway, server, cluster.Up, cluster.Up},
		{11, partner, gateway, cluster.Up, cluster.Unknown},
	} {
		say(m, step.at*time.Second, step.from, step.about, step.says)
		if got := m.Cell(server, gateway); got != step.want || m.Cell(gateway, server) != got {
			t.Errorf("at %d s the cell is %v, want %v", step.at, got, step.want)
		}
	}
	say(m, 12*time.Second, partner, server, cluster.Cut)
	if got := m.Cell(server, partner); got != cluster.Cut {
		t.Errorf("the cell between two servers is %v, want cut", got)
	}
}

func TestNoRouteAges(t *testing.T) {
	m, _ := small()
	m.Report(0, gateway, wire.Report{Joined: 5, NoRoute: []cluster.NodeID{server}})
	if m.Advance(MaxAge-1, settings); !m.NoRoute(gateway, server) || m.NoRoute(gateway, partner) || m.NoRoute(server, gateway) {
		t.Error("NoRoute does not follow the fresh report")
	}
	if m.Advance(MaxAge, settings); m.NoRoute(gateway, server) {
		t.Error("an old report still counts")
	}
}

func TestRestartBeginsANewWindow(t *testing.T) {
	m, nodes := small()
	say(m, time.Second, gateway, server, cluster.Cut)
	nodes[0].Joined++
	m.SetNodes(nodes)
	for at, want := range []bool{false, false, true} {
		say(m, time.Duration(2+at)*time.Second, gateway, server, cluster.Cut)
		if got := m.Rows()[0].Settled.Has(0); got != want {
			t.Errorf("%d s after the restart: settled %v, want %v", at, got, want)
		}
	}
}

// The bit rows must agree with the reports themselves while nodes of both
// kinds come and go, and reports mention nodes that the log has yet to show.
func TestRowsMatchReports(t *testing.T) {
	const total = 300
	r := rand.New(rand.NewPCG(1, 1))
	m := New()
	var nodes []cluster.Node
	for now := time.Second; len(nodes) < total; now += time.Second {
		for range 20 {
			nodes = append(nodes, node(cluster.NodeID(len(nodes)+1), []cluster.Role{cluster.Server, cluster.Gateway}[r.IntN(2)]))
		}
		nodes[r.IntN(len(nodes))].Removed = true
		m.SetNodes(nodes)
		for range len(nodes) / 2 {
			cells := make(cluster.Cells, r.IntN(total/4+5))
			for i := range cells {
				cells[i] = byte(r.Uint32())
			}
			m.Report(now, nodes[r.IntN(len(nodes))].ID, wire.Report{Joined: 5, Seq: uint64(now), Cells: cells})
		}
		m.Advance(now, settings)
		for i, s := range m.Side(Servers) {
			for j, g := range m.Side(Gateways) {
				worst, exists := max(m.says(s, g), m.says(g, s)), !s.Removed && !g.Removed
				row := &m.Rows()[i]
				if row.Bad.Has(j) != (exists && worst >= cluster.Cut) || row.Unknown.Has(j) != (exists && worst == cluster.Unknown) {
					t.Fatalf("at %v, %s to %s is %v, but bad is %v and unknown %v", now, s.Name, g.Name, worst, row.Bad.Has(j), row.Unknown.Has(j))
				}
			}
		}
	}
}

func TestSnapshot(t *testing.T) {
	m, nodes := small()
	say(m, time.Second, server, gateway, cluster.Impaired)
	if s := m.Snapshot(); !slices.Equal(s.Rows, []string{"~", "?"}) || !s.Servers[0].Fresh || s.Servers[1].Fresh {
		t.Errorf("got %+v", s)
	}
	nodes[0].Removed = true
	m.SetNodes(nodes)
	if s := m.Snapshot(); len(s.Rows) != 1 || s.Servers[0].ID != partner {
		t.Errorf("after a removal, got %+v", s)
	}
}

func TestWindowCountsTheTimeTakenToNotice(t *testing.T) {
	for lead, want := range map[time.Duration]time.Duration{
		0:                      settings.Window,
		300 * time.Millisecond: settings.Window - 300*time.Millisecond,
		time.Hour:              settings.Window - maxLead,
	} {
		m, _ := small()
		var after time.Duration
		for ; after < time.Minute; after += 100 * time.Millisecond {
			now := time.Second + after
			r := wire.Report{Joined: 9, Seq: uint64(now), Lead: lead}
			r.Cells.Set(server, cluster.Cut)
			m.Report(now, gateway, r)
			if m.Advance(now, settings); m.Rows()[0].Settled.Has(0) {
				break
			}
		}
		if after != want {
			t.Errorf("with a lead of %v a cut settled %v after its first report, want %v", lead, after, want)
		}
	}
}
