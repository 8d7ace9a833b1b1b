package placement

import (
	"slices"
	"testing"

	"causeway/internal/cluster"
)

func TestALimitReplacesOnlyItsClientsEarlierOne(t *testing.T) {
	f := newFixture(t, 2, 4, 1)
	f.must(create("v", 1))
	whole, guest := cluster.Limit{IOPS: 7}, cluster.Limit{Client: "/vm1", Rate: 1 << 20}
	for _, l := range []cluster.Limit{{Client: "/vm1", IOPS: 5}, {Client: "10.0.0.1", IOPS: 1}, guest, whole, {Client: "10.0.0.1"}} {
		f.must(Command{SetLimit: &SetLimit{Name: "v", Limit: l}})
	}
	if got := f.VolumeNamed("v").Limits; !slices.Equal(got, []cluster.Limit{whole, guest}) {
		t.Errorf("the limits are %v", got)
	}
}

func TestBadLimitsAreRefused(t *testing.T) {
	bad := []cluster.Limit{{IOPS: -1}, {Rate: -1}, {Rate: 20}, {Client: "10.0.0.0/8"}, {Client: "a b"}, {Client: "a/"}, {Client: "a/b/c"}}
	for _, l := range bad {
		if checkLimit(l) == nil {
			t.Errorf("%+v is accepted", l)
		}
	}
}
