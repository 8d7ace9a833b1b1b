package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"causeway/internal/cluster/config"
)

// invoke runs a command line in this process, with dir as its --dir.
func invoke(t *testing.T, dir, line string) (stdout, stderr string, status int) {
	var out, errs strings.Builder
	status = run(t.Context(), append([]string{"--dir", dir}, strings.Fields(line)...), strings.NewReader(""), &out, &errs)
	return out.String(), errs.String(), status
}

func TestMisuseFailsWithOneLine(t *testing.T) {
	dir := t.TempDir()
	for line, want := range map[string]string{
		"statsu":                     "did you mean `causeway status`",
		"lab cot s1 g1":              "did you mean `causeway lab cut`",
		"lab cut s1":                 "usage: causeway lab cut A B",
		"lab cut s1 g1":              "`causeway up`",
		"down --dir=":                "--dir is empty",
		"up --servers 0":             "cannot have 0 servers",
		"up --capacity 1,5g":         "is not a size",
		"attach a":                   "--listen unix:PATH",
		"attach a --listen unix:a":   "no cluster in",
		"credential issue server s1": "`causeway credential init`",
	} {
		out, errs, status := invoke(t, dir, line)
		if status == 0 || out != "" || strings.Count(errs, "\n") != 1 || !strings.Contains(errs, want) {
			t.Errorf("%s: status %d, output %q, error %q; want one line with %q", line, status, out, errs, want)
		}
	}
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("refused commands left %v", left)
	}
}

func TestCredentialCommands(t *testing.T) {
	dir, other := filepath.Join(t.TempDir(), "a [b]"), t.TempDir()
	succeed := func(dir, line string) (list []credentialInfo) {
		t.Helper()
		out, errs, status := invoke(t, dir, line+" --json")
		if status != 0 || !json.Valid([]byte(out)) {
			t.Fatalf("%s: %s%s", line, out, errs)
		}
		_ = json.Unmarshal([]byte(out), &list) // init prints an object
		return list
	}
	succeed(dir, "credential init")
	succeed(other, "credential init")
	issued := succeed(dir, "credential issue gateway g1 --host gw.example.com,10.0.0.1")[0]
	for _, line := range []string{
		"credential init",
		"credential issue server s1 g1",
		"credential issue server s1 ../s2",
		"credential issue server s1 --valid-for 100y",
		"credential issue gateway g2 --host 10.0.0.2:10809",
		"credential renew g1 g2",
		"credential renew " + config.CredentialPath(other, "admin"),
	} {
		if _, _, status := invoke(t, dir, line); status == 0 {
			t.Errorf("%s was accepted", line)
		}
	}
	if all := succeed(dir, "credential show"); len(all) != 2 || all[1].Serial != issued.Serial {
		t.Errorf("refused commands changed the credentials to %+v", all)
	}
	renewed := succeed(dir, "credential renew g1")[0]
	if renewed.Replaces != issued.Serial || renewed.Serial == issued.Serial || renewed.Role != issued.Role || !slices.Equal(renewed.Hosts, issued.Hosts) {
		t.Errorf("%+v was renewed as %+v", issued, renewed)
	}
}
