package store

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/cluster"
)

func TestACopiedTrimLeavesAFullDisksLastRoomToClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, s := nearlyFull(t)
		do(t, s, Op{Kind: SetState, Unit: 2, Layers: &cluster.LayerTable{Inherited: chunkSize}})
		m.SetCapacity(m.Used())
		time.Sleep(time.Second)
		trim := Op{Kind: Zero, Unit: 2, Length: chunkSize, Leaves: Zeroed, Version: 7}
		copied := trim
		copied.Copied = true

		if err := s.Submit(copied); !errors.Is(err, ErrNoSpace) {
			t.Errorf("a resync's trim gives %v", err)
		}
		do(t, s, trim)
	})
}
