package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"causeway/internal/testbed/lab"
)

func TestTheGatewaysLogWhoHasReadAVolume(t *testing.T) {
	r := newRigWith(t, lab.Options{Managers: 1, Racks: 2, Servers: 2, Gateways: 1}, "nbdinfo")
	for _, name := range []string{"masters", "unread"} {
		r.do("volume create " + name + " --size 4MiB")
	}
	r.scribble("masters", 0, 1<<20)
	r.do("snapshot create masters final")
	r.wholeExport("masters@final/viewer")
	backupAnswer[any](vault{rig: r, address: t.TempDir()}, "create masters") // which reads as attach does
	r.run("nbdinfo", "--list", "--no-content", "nbd://"+r.node("g1").NBD)
	r.do("lab stop g1")

	log, err := os.ReadFile(filepath.Join(r.Lab.Dir(), "logs", "g1.log"))
	r.must(err)
	for _, line := range []string{
		`opened a volume" .*client=/scribe\d+ address=127\S+ volume=masters .*may_write=true`,
		`closed a volume" .*client=/scribe\d+ .* read_bytes=0 written_bytes=1048576`,
		`closed a volume" .*client=/viewer .* volume=masters@final .*may_write=false read_bytes=4194304 written_bytes=0`,
		`opened a volume" .*through=attach client=\w+ address=\S+ volume=masters .* serial=\w+`,
		`closed a volume" .*through=attach .* read_bytes=1048576 written_bytes=0`,
	} {
		if n := len(regexp.MustCompile(line).FindAll(log, -1)); n != 1 {
			t.Errorf("%d lines match %s", n, line)
		}
	}
	if strings.Contains(string(log), "volume=unread") || t.Failed() {
		t.Errorf("the log is:\n%s", log)
	}
}
