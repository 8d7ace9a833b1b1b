package placement

import "testing"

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
