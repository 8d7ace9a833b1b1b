package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAGoodbyeIsStillWatchedIfThereWasNothingToGiveUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const usual = 15 * time.Second
		e := &export{pipeline: newPipeline(t.Context(), newDispatcher(nowhere{}), func() time.Duration { return usual }, nil), patience: time.Hour}
		e.wanted, e.stopWaiting = context.WithCancel(t.Context())
		e.writes.Add(1) // the watch counts this, and giveUp does not: as if it finished between the two
		e.Parting(false)
		time.Sleep(usual + 2*beatEvery)
		e.writes.Add(-1)
		e.reads.Add(1)
		time.Sleep(usual + 2*beatEvery)
		if !e.ended.Load() {
			t.Error("a later request keeps the long deadline")
		}
	})
}
