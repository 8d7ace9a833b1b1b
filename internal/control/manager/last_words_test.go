package manager

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster/wire"
)

func TestAnAttachThatCountsNoOpeningsIsJudgedByItsLatestWord(t *testing.T) {
	open := leftOpen([]wire.LastWord{
		{Identity: "asleep", Busy: true},
		{Identity: "asleep", Age: time.Second},
		{Identity: "closed", Busy: true, Age: time.Second},
		{Identity: "closed"},
		{Identity: "stopped", Busy: true},
		{Identity: "stopped", Opening: wire.Stopped, Age: time.Second},
	})
	if !slices.Equal(open, []string{"asleep"}) {
		t.Fatalf("it is open through %v", open)
	}
}
