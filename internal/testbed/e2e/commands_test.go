package e2e

import (
	"bytes"
	"os"
	"strings"
	"testing"
)

func TestLabStartFailsIfTheNodeCannotOpenItsFolder(t *testing.T) {
	r := newRig(t)
	r.do("lab stop s2")
	path := r.node("s2").Settings
	text, err := os.ReadFile(path)
	r.must(err)
	r.must(os.WriteFile(path, bytes.Replace(text, []byte("nodes/s2"), []byte("nodes/s1"), 1), 0o600))
	r.refused("lab start s2", "s2 is not running")
}

func TestTheShellCompletesTheClustersNames(t *testing.T) {
	r := newRig(t)
	r.do("volume create dailies --size 1MiB")
	for command, want := range map[string]string{"node drain": "g3\n", "volume delete": "dailies\n", "settings get": "window\n"} {
		args := append(strings.Fields("__complete "+command), "--dir", r.Lab.Dir(), "")
		if got := string(r.run(binary, args...)); !strings.Contains(got, want) {
			t.Errorf("%s completes to %q, without %q", command, got, want)
		}
	}
}
