package upgrade

import (
	"slices"
	"strings"
	"testing"

	"causeway/internal/cluster"
)

func TestTheStepsOfAnUpgrade(t *testing.T) {
	old, later := cluster.Release{Oldest: 6, Newest: 6}, cluster.Release{Oldest: 6, Newest: 7}
	f := Fleet{Level: 6}
	for _, m := range [][2]string{{"m1"}, {"m2"}, {"m3"}, {"s1", "r1"}, {"s2", "r2"}, {"s3", "r1"}, {"g1"}, {"g2"}} {
		role := map[byte]cluster.Role{'m': cluster.Manager, 's': cluster.Server, 'g': cluster.Gateway}[m[0][0]]
		f.Members = append(f.Members, Member{Identity: cluster.Identity{Name: m[0], Role: role}, Rack: m[1], Release: old, Leads: m[0] == "m1"})
	}
	change := func(names string, do func(*Member)) func() {
		return func() {
			for i := range f.Members {
				if slices.Contains(strings.Fields(names), f.Members[i].Name) {
					do(&f.Members[i])
				}
			}
		}
	}
	runs := func(names string, r cluster.Release) func() { return change(names, func(m *Member) { m.Release = r }) }
	outOfService := func(names string, on bool) func() { return change(names, func(m *Member) { m.OutOfService = on }) }
	for _, step := range []struct {
		do   func()
		next string
	}{
		{func() {}, "nothing"},
		{runs("g2", cluster.Release{}), "start g2 on this release"},
		{runs("g2", old), "nothing"},
		{runs("m3", cluster.Release{}), "m3 does not answer"},
		{runs("m3", later), "on m2, and restart"},
		{runs("m2", later), "on m1, and restart"},
		{runs("m1", later), "`causeway maintenance on --rack r1`, install the new release on s1 and s3"},
		{outOfService("s1 s3", true), "install the new release on s1 and s3"},
		{runs("s1", later), "install the new release on s3,"},
		{runs("s3", later), "`causeway maintenance off s1 s3`"},
		{func() { outOfService("s1 s3", false)(); f.Degraded = 2 }, "wait for 2 units"},
		{func() { f.Degraded = 0 }, "`causeway maintenance on --rack r2`"},
		{runs("s2", later), "`causeway node drain g1`"},
		{outOfService("g2", true), "`causeway node drain g2`"},
		{runs("g1 g2", later), "`causeway upgrade finish` raises the level to 7"},
		{runs("m2", cluster.Release{}), "m2 does not answer"},
		{func() { runs("m2", later)(); f.Level = 7 }, "nothing"},
	} {
		step.do()
		if next, finish := f.Next(); !strings.Contains(next, step.next) || finish != strings.Contains(step.next, "finish") {
			t.Fatalf("the next step is %q (finish: %v), want %q", next, finish, step.next)
		}
	}
}
