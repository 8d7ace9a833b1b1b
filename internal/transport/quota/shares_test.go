package quota_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/transport/quota"
)

// shareOfClients returns how much of the limit some greedy clients get together in ten minutes.
func shareOfClients(ledger *quota.Ledger, sizes ...int64) float64 {
	const seconds = 600
	var senders []*sender
	for _, size := range sizes {
		senders = append(senders, &sender{Bucket: quota.Bucket{Key: key}, size: size, due: start})
	}
	var all int64
	for now := start; now.Sub(start) < seconds*time.Second; {
		s := slices.MinFunc(senders, func(a, b *sender) int { return a.due.Compare(b.due) })
		now, all = s.due, all+s.size
		s.Reserve(now, s.size)
		s.Spend(now, s.size)
		if r, ok := s.Report(now); ok {
			r.Client = fmt.Sprint(slices.Index(senders, s))
			s.Pause(now, ledger.Add(now, r))
		}
		s.due = slices.MaxFunc([]time.Time{now, s.Due()}, time.Time.Compare)
	}
	return float64(all) / seconds / float64(key.Limit.Rate)
}

func TestALimitHoldsForClientsWithUnequalRequests(t *testing.T) {
	for _, sizes := range [][]int64{{mib}, {mib, 32 * mib}, slices.Repeat([]int64{mib, 4 * mib, 32 * mib}, 20)} {
		if share := shareOfClients(new(quota.Ledger), sizes...); share < 0.99 || share > 1.04 {
			t.Errorf("%d clients got %.3f of the limit", len(sizes), share)
		}
	}
}

func TestAForgerLeavesOthersTheirPartOfALimit(t *testing.T) {
	var ledger quota.Ledger
	for range 20_000 {
		ledger.Add(start, quota.Report{Key: key, Use: quota.Use{Bytes: 32 * mib, Requests: 1}, Client: "forger"})
	}
	if share := shareOfClients(&ledger, mib, mib, 4*mib); share < 0.37 || share > 0.75 {
		t.Errorf("three others got %.3f of the limit", share)
	}
}
