package server

import (
	"testing"

	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

func TestAFullServerSaysThatTrimsFitAndThatItHasNoReserve(t *testing.T) {
	flags := diskFlags(store.Usage{Full: true, TrimsFit: true})
	if flags&wire.FlagFull == 0 || flags&wire.FlagTrimsFit == 0 || wire.ParseReserve(flags) != 0 {
		t.Errorf("its flags are %08b", flags)
	}
}
