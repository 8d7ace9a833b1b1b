package member

import (
	"fmt"
	"testing"

	"causeway/internal/cluster"
)

func serverRecord(id int, name string) cluster.Node {
	n := cluster.Node{ID: cluster.NodeID(id)}
	n.Name, n.Role = name, cluster.Server
	return n
}

func viewOf(servers int) *View {
	d := &cluster.Delta{Full: true}
	for id := 1; id <= servers; id++ {
		d.Nodes = append(d.Nodes, serverRecord(id, fmt.Sprint("s", id)))
	}
	return new(View).after(d, nil)
}

func TestANameMeansItsNewestNodeAndOldViewsStay(t *testing.T) {
	first := viewOf(2)
	removed := serverRecord(1, "s1")
	removed.Removed = true
	second := first.after(&cluster.Delta{Nodes: []cluster.Node{serverRecord(3, "s1"), removed}}, nil)
	repeated := second.after(&cluster.Delta{Nodes: []cluster.Node{removed}}, nil)
	for _, v := range []*View{second, repeated} {
		if v.Named("s1").ID != 3 || len(v.Nodes()) != 2 || v.Nodes()[0].ID != 2 || v.Named("s3") != nil {
			t.Errorf("s1 is %+v among %d nodes", v.Named("s1"), len(v.Nodes()))
		}
	}
	if n := first.Named("s1"); n.ID != 1 || n.Removed || first.Nodes()[0] != n {
		t.Errorf("the first view has changed: s1 is %+v", n)
	}
	if restored := second.after(&cluster.Delta{Full: true, Nodes: []cluster.Node{serverRecord(1, "s1")}}, nil); restored.Named("s1").ID != 1 ||
		restored.Named("s2") != nil {
		t.Error("a full delta leaves old names behind")
	}
}

func BenchmarkANodesRecordChanges(b *testing.B) {
	v := viewOf(1600)
	for name, n := range map[string]cluster.Node{"restart": serverRecord(7, "s7"), "join": serverRecord(1601, "s1601")} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				v.after(&cluster.Delta{Nodes: []cluster.Node{n}}, nil)
			}
		})
	}
}
