package member

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/cluster"
)

func TestAStoppingGatewayHoldsNoWriteForTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		r := newRounds(&Member{ctx: ctx, cfg: Config{Self: cluster.Identity{Role: cluster.Gateway}}})
		verdicts := make(chan Verdict, 2)
		write := ended{waiter: WaiterFunc(func(o Outcome) { verdicts <- o.Verdict })}
		if r.hold.learn(maxLogLag); !r.hold.takes(write) {
			t.Fatal("a log that is behind holds no write")
		}
		stop()
		time.Sleep(time.Minute)
		synctest.Wait()
		if len(verdicts) != 1 || <-verdicts != Late {
			t.Error("the write was not given back as late")
		}
		if r.hold.takes(write) {
			t.Error("a later write is held")
		}
	})
}
