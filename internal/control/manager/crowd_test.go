package manager

import (
	"context"
	"sync"
	"testing"
	"time"

	"causeway/internal/cluster/wire"
)

// Generations count the registrations that the log has taken.
func TestACrowdOnOneVolumeHoldsUpNoOthersRegistration(t *testing.T) {
	simulate(t, func(f *fleet) {
		crowded, other := f.create("crowded", 1).Volume.ID, f.create("other", 1).Volume.ID
		for _, d := range f.disks {
			d.HangSyncs(true)
			time.AfterFunc(40*time.Millisecond, func() { d.HangSyncs(false) })
		}
		var crowd sync.WaitGroup
		for range 500 {
			crowd.Go(func() {
				if _, err := f.nodes["g1"].Register(context.Background(), wire.Register{Volume: crowded}); err != nil {
					f.t.Error(err)
				}
			})
		}
		time.Sleep(20 * time.Millisecond)
		a, err := f.nodes["g1"].Register(context.Background(), wire.Register{Volume: other})
		if err != nil || a.Generation > 100 {
			f.t.Errorf("it got generation %d (%v)", a.Generation, err)
		}
		crowd.Wait()
	})
}
