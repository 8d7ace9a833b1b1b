package server

import (
	"testing"

	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
	"causeway/internal/testbed/known"
)

func TestAFullServerSaysMoreOfItsRoomOnlyFromLevel7(t *testing.T) {
	usage := store.Usage{Full: true, TrimsFit: true}
	if flags := diskFlags(usage, 6); flags != wire.FlagFull {
		t.Errorf("at level 6 its flags are %08b", flags)
	}
	if flags := diskFlags(usage, 7); flags&wire.FlagTrimsFit == 0 || wire.ParseReserve(flags) != 0 {
		t.Errorf("at level 7 its flags are %08b", flags)
	}
}

func TestAFullServerWardsOffAMergeAtLevel6(t *testing.T) {
	reserve := wire.ParseReserve(diskFlags(store.Usage{Full: true}, 6))
	known.Bug(t, known.Always, reserve > 0, "its primaries take it to have room")
}
