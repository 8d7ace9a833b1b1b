package member

import "testing"

func TestABallotIsCarriedByMostOfOneSetOfVoters(t *testing.T) {
	var unnamed vote
	three, five := vote{Roster: 1, Voters: 3}, vote{Roster: 2, Voters: 5}
	for _, c := range []struct {
		votes   []vote
		carried bool
	}{
		{[]vote{unnamed}, false},
		{[]vote{three, five}, false},
		{[]vote{five, unnamed}, false},
		{[]vote{three, three}, true},
		{[]vote{unnamed, unnamed}, true},
		{[]vote{three, unnamed}, true},
		{[]vote{unnamed, three}, true},
	} {
		b, carried := newBallot(3), false
		for _, v := range c.votes {
			carried = b.add(v)
		}
		if carried != c.carried {
			t.Errorf("%v: carried is %v", c.votes, carried)
		}
	}
}
