package main

import "testing"

func TestALimitExcusesOnlyItsOwnFaults(t *testing.T) {
	const named, other = "a twin wrote in place of the owner", "a read was stale"
	twins := limit{quote: "twins", signs: []string{"in place of the owner"}}
	for _, c := range []struct {
		limit  limit
		faults []string
		want   outcome
	}{
		{twins, nil, held},
		{twins, []string{named}, limited},
		{twins, []string{other}, faulty},
		{twins, []string{named, other}, faulty},
		{limit{}, []string{named}, faulty},
	} {
		played := &trial{limit: c.limit}
		for _, fault := range c.faults {
			played.fault("%s", fault)
		}
		if got := played.outcome(); got != c.want {
			t.Errorf("%+v: the outcome is %s", c, got)
		}
	}
}
