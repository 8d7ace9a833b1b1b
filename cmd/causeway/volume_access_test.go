package main

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
	"causeway/internal/cluster/pki"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// terminalWith returns a terminal on which a line has been typed.
func terminalWith(t *testing.T, line string) *os.File {
	keyboard, err := os.OpenFile("/dev/ptmx", os.O_RDWR, 0)
	check(t, err)
	check(t, unix.IoctlSetPointerInt(int(keyboard.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetInt(int(keyboard.Fd()), unix.TIOCGPTN)
	check(t, err)
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	check(t, err)
	t.Cleanup(func() { _, _ = terminal.Close(), keyboard.Close() })
	_, err = fmt.Fprintln(keyboard, line)
	check(t, err)
	return terminal
}

func TestAForcedChangeOfAccessAsksFirst(t *testing.T) {
	dir := t.TempDir()
	ca, err := pki.NewCA()
	check(t, err)
	admin, err := ca.Issue(cluster.Identity{Name: "admin", Role: cluster.Admin})
	check(t, err)
	check(t, admin.Save(dir+"/admin.pem"))
	check(t, config.Cluster{AdminCredential: "admin.pem", Managers: []config.Endpoint{{Name: "m1", Address: "127.0.0.1:1"}}}.Save(dir))
	var out strings.Builder
	status := run(t.Context(), []string{"--dir", dir, "volume", "access", "a", "--writers", "edit2", "--force"}, terminalWith(t, "no"), &out, &out)
	if status == 0 || !strings.Contains(out.String(), "nothing was done") {
		t.Errorf("status %d, and %q", status, out.String())
	}
}

func TestOddNamesInAnAccessListDrawAWarning(t *testing.T) {
	dir := t.TempDir()
	var out strings.Builder
	for _, command := range []string{"init", "issue client edit1", "chap edit2"} {
		if run(t.Context(), append([]string{"--dir", dir, "credential"}, strings.Fields(command)...), nil, &out, &out) != 0 {
			t.Fatal(out.String())
		}
	}
	for entry, want := range map[string]string{
		"edit1": "", "edit2": "", "10.1.0.0/16": "",
		"edti1": "check the spelling", "10.1.2": "not an address", "10.1.2.3-9": "not an address", "edit1.pem": "not a file",
	} {
		out.Reset()
		(&app{dir: dir, stderr: &out}).warnOfNames([]string{entry})
		if got := out.String(); !strings.Contains(got, want) || want == "" && got != "" {
			t.Errorf("%s drew %q", entry, got)
		}
	}
}
