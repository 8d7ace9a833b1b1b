package resync

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/cluster"
)

func TestSlowServersLeaveRoomForAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPacer(nil, nil, noClients)
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		held := 0
		for range 3 {
			soon, cancel := context.WithTimeout(ctx, time.Second)
			for slow := NewAllowance(); ; held++ {
				if _, err := slow.take(soon, p.allowance, cluster.ChunkSize); err != nil {
					break
				}
			}
			cancel()
		}
		if want := maxInFlight/cluster.ChunkSize + 3; held != want {
			t.Errorf("three slow servers hold %d chunks, want %d", held, want)
		}
		for quick, i := NewAllowance(), 0; i < 100; i++ {
			release, err := quick.take(ctx, p.allowance, cluster.ChunkSize)
			if err != nil {
				t.Fatalf("chunk %d found no room", i)
			}
			time.AfterFunc(time.Millisecond, release)
		}
	})
}

func TestARaisedBudgetWakesTheCopiesThatWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		p := NewPacer(func() int64 {
			if time.Since(began) < time.Second {
				return 64 << 10
			}
			return 200 << 20
		}, nil, noClients)
		var copies sync.WaitGroup
		for range 200 {
			copies.Go(func() {
				if err := p.Spend(t.Context(), cluster.ChunkSize); err != nil {
					t.Error(err)
				}
			})
		}
		copies.Wait()
		if took := time.Since(began); took < 1900*time.Millisecond || took > 2200*time.Millisecond {
			t.Errorf("a second's worth of the new budget was spent %v after the start", took)
		}
	})
}
