package e2e

import (
	"bytes"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
)

// editSettings stops a node, and replaces a piece of its settings file.
func (r *rig) editSettings(node, old, new string) {
	r.Helper()
	r.do("lab stop " + node)
	path := r.node(node).Settings
	text, err := os.ReadFile(path)
	r.must(err)
	if !bytes.Contains(text, []byte(old)) {
		r.Fatalf("no %q in %s", old, text)
	}
	r.must(os.WriteFile(path, bytes.Replace(text, []byte(old), []byte(new), 1), 0o600))
}

func TestAServerWithAMistypedRackIsRefused(t *testing.T) {
	r := newRig(t, "nsenter")
	r.needCuts()
	check := func() (string, error) { // from inside the lab's network, as on the server's machine
		out, err := exec.Command("nsenter", "--target", strconv.Itoa(r.node("m1").PID), "--user", "--net", "--preserve-credentials",
			binary, "server", "--check", "--settings", r.node("s2").Settings).CombinedOutput()
		return string(out), err
	}
	if out, err := check(); err != nil {
		t.Fatalf("good settings: %v: %s", err, out)
	}
	r.editSettings("s2", "'r2'", "'R1'")
	r.refused("lab start s2", "would count as two racks")
	r.until("the check's refusal", func() bool { // it passes if no manager answers in time
		out, err := check()
		return err != nil && strings.Contains(out, "set its rack to r1")
	})
	r.editSettings("s2", "'R1'", "'r2'")
	r.restart("s2")
	r.calm()
}
