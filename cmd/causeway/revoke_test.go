package main

import (
	"io"
	"strings"
	"testing"

	"causeway/internal/control/admin"
)

func TestRevokingAWriterAsksAPersonAndStopsNoScript(t *testing.T) {
	volumes := []admin.Volume{
		{Name: "owned", Ownership: admin.Ownership{Owner: &admin.Writer{Identity: "edit-7/tag"}}},
		{Name: "shared", Ownership: admin.Ownership{Sharers: []admin.Writer{{Identity: "edit-7"}}}},
		{Name: "another", Ownership: admin.Ownership{Owner: &admin.Writer{Identity: "edit-8/edit-7"}}},
	}
	for name, c := range map[string]struct {
		stdin    io.Reader
		warnings []string
		goesOn   bool
	}{
		"a person who declines":        {terminalWith(t, "no"), nil, false},
		"a person who agrees":          {terminalWith(t, "yes"), nil, true},
		"a script":                     {strings.NewReader(""), nil, true},
		"a script that cuts off nodes": {strings.NewReader(""), []string{"this cuts s1 off"}, false},
	} {
		var out strings.Builder
		a := &app{stdin: c.stdin, stdout: &out, stderr: &out}
		err := a.confirmRevocation(t.Context(), false, c.warnings, writtenBy(volumes, []string{"edit-7"}))
		if said := out.String(); (err == nil) != c.goesOn || c.warnings == nil && !strings.Contains(said, "a writer of owned, shared:") {
			t.Errorf("%s gets %v, and %q", name, err, said)
		}
	}
}
