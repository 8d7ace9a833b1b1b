package placement

import (
	"slices"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

func TestOnlyTheServersThatNewsConcernsHearAtOnce(t *testing.T) {
	f := newFixture(t, 3, 6, 1)
	v := f.must(create("v", 1)).Volume
	u := *f.UnitsOf(v.ID)[0]
	expect := func(news string) {
		for _, n := range f.Nodes() {
			want := Elsewhere
			if u.Holds(n.ID) || n.Name == "g1" {
				want = Urgent
			}
			if got := f.Urgency(&n.Node, f.Epoch()-1); got != want {
				t.Errorf("to %s, %s has urgency %d, want %d", n.Name, news, got, want)
			}
		}
	}
	expect("a creation")
	f.must(f.restart(u.Primary))
	expect("a restart")
	f.must(Command{TrashVolume: &TrashVolume{Name: "v", Now: true}})
	expect("a destruction")
}

func TestADropIsUrgentOnlyToTheCopyThatGoes(t *testing.T) {
	f, u, a, b, c := newThree(t)
	for _, kind := range []wire.ChangeKind{wire.Degrade, wire.Rejoin} {
		f.request(a, kind, wire.Unreachable, c, u)
		for id, want := range map[cluster.NodeID]Urgency{a: CanWait, b: CanWait, c: Urgent} {
			if got := f.Urgency(&f.Node(id).Node, f.Epoch()-1); got != want {
				t.Errorf("to %s, change %d has urgency %d, want %d", f.Name(id), kind, got, want)
			}
		}
		if but, can := f.CanWait(f.Epoch() - 1); !can || !slices.Equal(but, []cluster.NodeID{c}) {
			t.Errorf("change %d can wait: %t, but for %v", kind, can, but)
		}
	}
	f.must(f.restart(b))
	if _, can := f.CanWait(f.Epoch() - 2); can {
		t.Error("a restart can wait")
	}
}

func TestAGatewaysStartIsUrgentOnlyToGateways(t *testing.T) {
	f := newFixture(t, 3, 6, 2)
	f.must(f.start("g3", ""))
	for _, n := range f.Nodes() {
		want := Elsewhere
		if n.Role == cluster.Gateway {
			want = Urgent
		}
		if got := f.Urgency(&n.Node, f.Epoch()-1); got != want {
			t.Errorf("to %s it has urgency %d, want %d", n.Name, got, want)
		}
	}

	f.must(Command{Remove: "g3"})
	f.must(f.start("g3", ""))
	if got := f.Urgency(&f.Named("s1").Node, f.Epoch()-1); got != Urgent {
		t.Errorf("under a removed gateway's name it has urgency %d", got)
	}
}
