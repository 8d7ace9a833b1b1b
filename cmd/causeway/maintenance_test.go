package main

import (
	"strings"
	"testing"
)

func TestEmptyNameIsNotTheWholeCluster(t *testing.T) {
	for _, verb := range []string{"on", "off"} {
		var out strings.Builder
		status := run(t.Context(), []string{"--dir", t.TempDir(), "maintenance", verb, ""}, strings.NewReader(""), &out, &out)
		if status == 0 || !strings.Contains(out.String(), "name is empty") {
			t.Errorf("maintenance %s: status %d, and %q", verb, status, out.String())
		}
	}
}
