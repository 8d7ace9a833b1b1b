package packaging

import (
	"os/exec"
	"strings"
	"testing"
)

// On a folder that is not mounted, sync would vouch for the workstation's own disk.
func TestTheHandOverRefusesAVolumeThatIsNotMounted(t *testing.T) {
	root := fakeMachine(t, map[string]string{"sudo": `"$@"`, "sync": "", "systemctl": ""})
	recipe := run(t, ".", "sed", "-n", "/^```sh disconnect$/{n;p}", "../docs/deployment.md")
	for folder, mounted := range map[string]bool{"/": true, root: false} {
		out, err := exec.CommandContext(t.Context(), "sh", "-c", strings.ReplaceAll(recipe, "/mnt/masters", folder)).CombinedOutput()
		if (err == nil) != mounted {
			t.Errorf("on %s it gives %v: %s", folder, err, out)
		}
	}
}
