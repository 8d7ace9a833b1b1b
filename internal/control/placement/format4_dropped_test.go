package placement

import (
	"testing"

	"causeway/internal/cluster/wire"
)

func TestAnUpgradeLetsTheCopiesGoThatEarlierMovesReplaced(t *testing.T) {
	for name, c := range map[string]struct {
		since func(f *fixture, u *Unit) []Command
		may   bool
	}{
		"nothing has happened since": {func(*fixture, *Unit) []Command { return nil }, true},
		"the unit has been lost": {func(f *fixture, u *Unit) []Command {
			return []Command{{DiskLost: f.Name(u.Primary)}, {DiskLost: f.Name(u.Secondary)}}
		}, false},
		"b302a5a5 has run, and may have set the copy aside": {func(*fixture, *Unit) []Command { return []Command{{format: 5}} }, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 3, 6, 1)
			u := f.UnitsOf(f.must(create("v", 1)).Volume.ID)[0]
			left := u.Secondary
			f.p.Format = 0
			earlier := func(c Command) {
				c.format = max(c.format, 4)
				f.must(c)
			}
			earlier(Command{Drain: &Switch{f.Name(left), true}})
			earlier(f.move(u, left, MoveDrain))
			earlier(f.ask(u.Primary, wire.FinishMove, u, 1))
			if u.Holds(left) || u.MayDelete(left) {
				t.Fatalf("the earlier release left %+v", u)
			}
			for _, c := range c.since(f, u) {
				earlier(c)
			}
			f.must(Command{})
			if err := f.Check(); err != nil || u.MayDelete(left) != c.may {
				t.Errorf("the unit is %+v (%v)", u, err)
			}
		})
	}
}
