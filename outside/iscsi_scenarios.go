package main

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"
	"time"
)

var iscsiScenarios = []scenario{{"iscsi-qemu", qemuOverISCSI}}

// qemuIO returns a run of qemu-io that fails if a command does, or if a read finds another pattern.
func (t *trial) qemuIO(image []string, commands ...string) *exec.Cmd {
	for _, command := range commands {
		image = append(image, "-c", command)
	}
	return exec.CommandContext(t.ctx, "qemu-io", image...)
}

func (t *trial) expectSuccess(what string, cmd *exec.Cmd) {
	out, err := cmd.CombinedOutput()
	t.expect(err == nil, "%s: %v: %s", what, err, out)
}

// QEMU's driver writes through a cut and a killed gateway. Then the volume goes to a colleague, and comes back under a new name.
func qemuOverISCSI(t *trial) {
	t.up(3, 2)
	t.do("volume", "create", "Reel_1", "--size", "64MiB", "--unit-size", "16MiB")
	var shown struct{ IQN string }
	t.must(json.Unmarshal([]byte(t.do("volume", "show", "Reel_1", "--json")), &shown))
	as := func(host, gateway string) []string {
		return []string{"--image-opts", fmt.Sprintf("driver=iscsi,transport=tcp,portal=%s,target=%s,lun=0,initiator-name=iqn.1993-08.org.debian:%s",
			t.node(gateway).ISCSI, shown.IQN, host)}
	}
	var writes, reads []string
	for i := range 64 {
		writes = append(writes, fmt.Sprintf("write -P %d %dM 1M", i+1, i), "sleep 50")
		reads = append(reads, fmt.Sprintf("read -P %d %dM 1M", i+1, i))
	}
	var out strings.Builder
	editor := t.qemuIO(as("edit1", "g1"), writes...)
	editor.Stdout, editor.Stderr = &out, &out
	t.must(editor.Start())
	t.sleep(500 * time.Millisecond)
	t.do("lab", "cut", "g1", "s1")
	t.sleep(time.Second)
	t.between("kill", "start", "g1")()
	err := editor.Wait()
	t.expect(err == nil, "the editor saw an error: %v: %s", err, &out)
	t.heal()

	t.expectSuccess("NBD reads it back", t.qemuIO([]string{"-r", "-f", "raw", "nbd://" + t.node("g2").NBD + "/Reel_1"}, reads...))
	t.expectSuccess("the colleague's turn", t.qemuIO(as("edit2", "g2"), "read -P 1 0 1M", "write -P 99 512 512"))
	refusal, _ := t.qemuIO(as("edit1", "g2"), "write -P 66 512 512").CombinedOutput()
	t.expect(strings.Contains(string(refusal), "write protected"), "what may be a saved guest got: %s", refusal)
	t.expectSuccess("the editor's next turn", t.qemuIO(as("edit1-again", "g2"), "read -P 99 512 512", "write -P 1 512 512"))
}
