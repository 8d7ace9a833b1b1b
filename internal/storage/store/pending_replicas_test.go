package store

import (
	"reflect"
	"testing"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
)

func TestNomineesSurviveTheJournalAndTheIndex(t *testing.T) {
	m := disk.NewMem(1)
	s := open(t, m, Options{})
	for _, want := range []cluster.PendingReplicas{
		{Epoch: 1 << 40, Servers: []cluster.NodeID{1, 300, 2000}},
		{Epoch: 7, Servers: []cluster.NodeID{2}},
		{},
	} {
		do(t, s, Op{Kind: SetState, Unit: 1, PendingReplicas: &want}, write(1, 0, 1, 3), Op{Kind: SetState, Unit: 1})
		running, replayed := s.PendingReplicas(1), open(t, m.Crash(), Options{}).PendingReplicas(1)
		must(t, s.Close())
		s = open(t, m, Options{})
		for _, got := range []cluster.PendingReplicas{running, replayed, s.PendingReplicas(1)} {
			if !reflect.DeepEqual(got, want) {
				t.Fatalf("the nominees are %v, want %v", got, want)
			}
		}
	}
}
