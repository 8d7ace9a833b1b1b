package e2e

import (
	"os/exec"
	"strings"
	"testing"
)

func TestLabChaos(t *testing.T) { labChaos(t, "1") }

func TestLabChaosOnMachines(t *testing.T) { labChaos(t, "2") }

func labChaos(t *testing.T, disks string) {
	build(t)
	out, err := exec.CommandContext(t.Context(), binary, "lab", "chaos", "--seed", "1", "--duration", "20s", "--rate", "50",
		"--disks", disks).CombinedOutput()
	if err != nil && strings.Contains(string(out), "user namespaces") {
		t.Skipf("%s", out)
	}
	if err != nil || !strings.Contains(string(out), "Every answer was right") {
		t.Fatalf("%v\n%s", err, out)
	}
}
