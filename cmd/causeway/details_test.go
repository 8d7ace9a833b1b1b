package main

import (
	"strings"
	"testing"
)

func TestEveryDetailShowsInItsCommandsHelp(t *testing.T) {
	for command, text := range details {
		var help strings.Builder
		run(t.Context(), append(strings.Fields(command)[1:], "--help"), nil, &help, &help)
		if !strings.Contains(help.String(), text) {
			t.Errorf("%s --help lacks its details:\n%s", command, &help)
		}
	}
}
