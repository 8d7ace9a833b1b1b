package main

import (
	"slices"
	"testing"

	"causeway/internal/control/admin"
)

func TestUseAsideTakesSecondCopiesOnlyIfThereAreNoOthers(t *testing.T) {
	first, second := admin.Risk{Unit: 1}, admin.Risk{Unit: 2, Second: true}
	if got := firstCopies([]admin.Risk{first, second}); !slices.Equal(got, []admin.Risk{first}) {
		t.Errorf("of both kinds it takes %+v", got)
	}
	if got := firstCopies([]admin.Risk{second}); len(got) != 1 {
		t.Errorf("of a second copy alone it takes %+v", got)
	}
}
