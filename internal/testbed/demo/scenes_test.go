package demo

import (
	"slices"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/lab"
)

func smallStage() stage {
	s := stage{gateway: "g1", primary: "s1", secondary: "s2", units: []admin.Unit{
		{Volume: "a", Copies: []string{"s1", "s2"}},
		{Volume: "b", Copies: []string{"s1", "s3"}},
		{Volume: "c", Copies: []string{"s2", "s1"}},
	}}
	roles := map[byte]cluster.Role{'m': cluster.Manager, 's': cluster.Server, 'g': cluster.Gateway}
	for _, name := range []string{"m1", "s1", "s2", "s3", "g1", "g2"} {
		s.nodes = append(s.nodes, lab.Node{Name: name, Role: roles[name[0]]})
	}
	return s
}

func TestTheSceneWithNoRouteCutsEveryRelay(t *testing.T) {
	s := scenes[4](smallStage())
	if !slices.Equal(s.to, []string{"m1", "s3", "g1", "g2"}) || !slices.Equal(s.stranded, []string{"a", "c"}) {
		t.Errorf("it cuts %v from %v and strands %v", s.from, s.to, s.stranded)
	}
}

func TestWrongVerdictsAreNotExpected(t *testing.T) {
	link, s1, g1 := scenes[0](smallStage()), []string{"s1"}, []string{"g1"}
	if !link.expects(cluster.VerdictLink, s1, g1) {
		t.Error("the right verdict was refused")
	}
	if link.expects(cluster.VerdictServer, s1, g1) || link.expects(cluster.VerdictLink, []string{"s3"}, g1) {
		t.Error("a wrong kind or a healthy node was accepted")
	}
}
