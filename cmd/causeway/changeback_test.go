package main

import (
	"slices"
	"strings"
	"testing"

	"causeway/internal/control/admin"
)

func TestChangeBackCommandsSpareALiveNamesake(t *testing.T) {
	lines := changeBack([]admin.Risk{{Unit: 1, Volume: "v", Primary: "s2", InTrash: true}, {Unit: 2, Volume: "v", Primary: "s2"}})
	commands := slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return !strings.HasPrefix(line, "  causeway ") })
	if !slices.Equal(commands, []string{"  causeway node use-aside s2 --volume v --units 2"}) || !strings.Contains(lines[len(lines)-1], "undelete") {
		t.Errorf("it prints %q", lines)
	}
}
