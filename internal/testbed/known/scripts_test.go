//go:build scripts

package known

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// TestScripts runs the reproductions of open bugs in testdata, on real processes. They load the machine and
// judge by time, so they are built only with a tag, and run after the other tests.
//
// A script exits 1 if it shows its bug, 0 if not, and 2 if its set-up fails. Only the first is excused.
func TestScripts(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "causeway")
	if out, err := exec.Command("go", "build", "-o", binary, "causeway/cmd/causeway").CombinedOutput(); err != nil {
		t.Fatalf("build causeway: %v\n%s", err, out)
	}
	for _, script := range []struct {
		name   string
		chance Chance
		fixed  bool // it must not show its bug
		alone  bool // it takes many cores, or gigabytes
	}{
		{name: "cloned-machine-with-gateway-diverges", fixed: true},
		{name: "only-copy-misses-upgrade-finish", fixed: true},
		{name: "eio-behind-very-narrow-gateway-ports", fixed: true},
		{name: "eio-behind-one-narrow-gateway-port", fixed: true},
		{name: "port-narrows-under-a-running-stream", fixed: true},
		{name: "port-narrows-under-many-small-reads", chance: Sometimes},
	} {
		t.Run(script.name, func(t *testing.T) {
			if !script.alone {
				t.Parallel()
			}
			cmd := exec.CommandContext(t.Context(), "/usr/bin/python3", "-B", filepath.Join("testdata", script.name+".py"))
			cmd.Env = append(os.Environ(), "CAUSEWAY="+binary)
			cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) } // so that it takes its lab down
			out, err := cmd.CombinedOutput()
			_, fault, shown := strings.Cut(string(out), "FAULT: ")
			if exit, ended := errors.AsType[*exec.ExitError](err); err != nil && (!ended || exit.ExitCode() != 1 || !shown) {
				t.Fatalf("%v\n%s", err, out)
			}
			if script.fixed {
				if shown {
					t.Error(fault)
				}
				return
			}
			if !shown {
				fault = string(out)
			}
			Bug(t, script.chance, shown, strings.TrimSpace(fault))
		})
	}
}
