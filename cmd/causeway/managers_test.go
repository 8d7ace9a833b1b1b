package main

import (
	"testing"

	"causeway/internal/cluster"
)

func TestARestoreNeedsSettingsThatListTheManagerItself(t *testing.T) {
	managers := []cluster.Address{{Identity: cluster.Identity{Name: "m1"}}}
	if err := checkListed("m1", managers); err != nil {
		t.Error(err)
	}
	if checkListed("m4", managers) == nil {
		t.Error("a manager that is not listed may be restored")
	}
}
