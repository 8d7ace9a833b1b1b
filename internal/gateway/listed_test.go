package gateway

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/cluster/wire"
)

// upgradingLog lists caches only once its upgrade has been finished.
type upgradingLog struct {
	Lister
	finished atomic.Bool
	listed   atomic.Int32
}

func (l *upgradingLog) ListCache(context.Context, wire.Register) (wire.Registered, error) {
	finished := l.finished.Load()
	if finished {
		l.listed.Add(1)
	}
	return wire.Registered{Listed: finished}, nil
}

func TestACacheThatIsOpenAcrossAnUpgradeIsListedAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := new(upgradingLog)
		if answer, err := ListCache(t.Context(), t.Context(), log, wire.Register{}); answer.Refusal != 0 || err != nil {
			t.Fatal(answer.Refusal, err)
		}
		time.Sleep(time.Minute)
		log.finished.Store(true)
		time.Sleep(time.Minute)
		if n := log.listed.Load(); n != 1 {
			t.Errorf("it was listed %d times", n)
		}
	})
}
