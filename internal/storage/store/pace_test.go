package store

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyABusyCheckpointTakesSeveralStepsAtOnce(t *testing.T) {
	const over = 4 * time.Second
	for steps, want := range map[int]int{20: 20, 1000: int(over / leastPause)} {
		synctest.Test(t, func(t *testing.T) {
			d := newWatched()
			s := open(t, d, Options{})
			dirty := dirtySlots{}
			for i := range steps {
				dirty[slot(i*stripes)] = writeBackBlocks
			}
			began := time.Now()
			if err := s.blocks.sync(dirty, newPace(over)); err != nil {
				t.Fatal(err)
			}
			took := time.Since(began)
			if moments := len(d.writeBacks); moments < want*9/10 || moments > want+2 || took < over*9/10 || took > over {
				t.Errorf("%d steps were taken at %d moments over %v, want about %d over %v", steps, moments, took, want, over)
			}
		})
	}
}
