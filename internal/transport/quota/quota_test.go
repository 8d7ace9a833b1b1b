package quota_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/transport/quota"
)

const mib = 1 << 20

var (
	start = time.Unix(1e9, 0)
	key   = quota.Key{Volume: 1, Limit: cluster.Limit{Rate: 100 * mib}}
)

// sender always has a request waiting.
type sender struct {
	quota.Bucket
	size, got int64
	due       time.Time
}

func TestGreedySendersShareALimitEvenly(t *testing.T) {
	const seconds = 120
	for _, count := range []int{1, 2, 7, 120} {
		var ledger quota.Ledger
		var senders []*sender
		dice := rand.New(rand.NewPCG(uint64(count), 0))
		for range count {
			senders = append(senders, &sender{Bucket: quota.Bucket{Key: key}, size: 64 << 10 << dice.IntN(4), due: start})
		}
		var all, reports int64
		for now := start; now.Sub(start) < seconds*time.Second; {
			s := slices.MinFunc(senders, func(a, b *sender) int { return a.due.Compare(b.due) })
			now, s.got, all = s.due, s.got+s.size, all+s.size
			s.Reserve(now, s.size)
			s.Spend(now, s.size)
			if r, ok := s.Report(now); ok {
				s.Pause(now, ledger.Add(now, r))
				reports++
			}
			s.due = slices.MaxFunc([]time.Time{now, s.Due()}, time.Time.Compare)
		}
		if share := float64(all) / seconds / float64(key.Limit.Rate); share < 0.99 || share > 1.04 || reports > 42*seconds {
			t.Errorf("%d senders got %.3f of the limit, with %d reports", count, share, reports)
		}
		for _, s := range senders {
			if share := float64(s.got) * float64(count) / float64(all); share < 0.8 || share > 1.2 {
				t.Errorf("one of %d senders got %.2f of an even share", count, share)
			}
		}
	}
}

func TestALateReportPausesNoSenderThatKeptToTheLimit(t *testing.T) {
	var ledger quota.Ledger
	if pause := ledger.Add(start, quota.Report{Key: key, Use: quota.Use{Bytes: 100 * mib}, Span: time.Second}); pause != 0 {
		t.Errorf("the pause is %v", pause)
	}
}

func TestAnAbsurdReportStopsNobodyForLong(t *testing.T) {
	var ledger quota.Ledger
	for range 3 {
		ledger.Add(start, quota.Report{Key: key, Use: quota.Use{Bytes: math.MaxInt64, Requests: -1}, Span: math.MinInt64})
	}
	if pause := ledger.Add(start.Add(20*time.Second), quota.Report{Key: key}); pause != 0 {
		t.Errorf("the pause is %v", pause)
	}
}

func TestALimitHoldsThoughOneRoundOfItsSendersTakesMinutes(t *testing.T) {
	const count, size = 400, 2 * mib
	var ledger quota.Ledger
	var pause time.Duration
	for range count {
		pause = ledger.Add(start, quota.Report{Key: quota.Key{Limit: cluster.Limit{Rate: mib}}, Use: quota.Use{Bytes: size, Requests: 1}})
	}
	if want := count * size / mib * time.Second; pause.Round(time.Second) != want {
		t.Errorf("the last sender pauses for %v, want %v", pause, want)
	}
}

func TestALateRefundTakesNothingOffAnothersTurn(t *testing.T) {
	b := quota.Bucket{Key: key}
	b.Reserve(start, 100*mib)
	b.Reserve(start.Add(time.Second), 100*mib)
	due := b.Due()
	b.Refund(time.Second, 100*mib)
	if b.Due() != due {
		t.Errorf("the next turn came %v nearer", due.Sub(b.Due()))
	}
}
