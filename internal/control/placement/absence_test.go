package placement

import (
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

func TestAnAbsenceEndsWhenTheLastCopyHasCaughtUp(t *testing.T) {
	f, u := oneUnit(t)
	n := f.Node(u.Secondary)
	goDown := func() {
		f.must(f.ask(u.Primary, wire.Degrade, u, 1))
		f.must(react(Reaction{Action: ActionDown, Settle: &cluster.Verdict{Kind: cluster.VerdictDown, Servers: []cluster.NodeID{n.ID}}}))
	}
	goDown()
	f.tick(time.Minute)
	f.must(react(Reaction{Action: ActionLift, Lift: []cluster.Epoch{f.Verdicts()[0].Epoch}}))
	f.must(f.ask(u.Primary, wire.Rejoin, u, 1))
	goDown()
	if away := f.Away(n, Stamp{}); away >= time.Minute {
		t.Errorf("it has just gone, and counts as away for %s", away)
	}
}
