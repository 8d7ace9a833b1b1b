package e2e

import (
	"os/exec"
	"strings"
	"testing"
)

func TestCopiesThatWereNeverComparedAreToldFromThoseThatWere(t *testing.T) {
	r := newRig(t)
	r.do("volume create v --size 1MiB")
	newer, older := r.passOver("v")
	r.refused("node discard-aside "+newer, "1 unit of v were current when their loss was accepted, and have NOT been compared")
	if status := r.do("status --json"); !strings.Contains(status, "1 unit of v have not been compared") {
		t.Errorf("before the comparison, status says %s", status)
	}
	r.do("node use-aside " + newer + " --volume v --yes")
	r.calm()
	r.refused("node discard-aside "+older, "any data that only they have; nothing was done")
	r.do("node use-aside " + older + " --volume v --yes")
	r.calm()
	r.refused("node discard-aside "+newer, "any data that only they have; nothing was done")
}

func TestARestoreKeepsTheWarningOfUncomparedCopies(t *testing.T) {
	for _, taken := range []string{"before", "after"} {
		t.Run(taken, func(t *testing.T) {
			r, backups := newRig(t), t.TempDir()+"/"
			r.do("volume create v --size 1MiB")
			r.do("managers backup " + backups + "before")
			newer, _ := r.passOver("v")
			r.do("managers backup " + backups + "after")
			r.do("lab stop all")
			r.do("lab wipe managers")
			r.do("managers restore " + backups + taken + " --settings " + r.node("m1").Settings)
			r.do("lab start all")
			r.until("the end of the restore", func() bool { // it is refused until every server has reported
				return exec.CommandContext(r.Context(), binary, "managers", "finish-restore", "--dir", r.Lab.Dir()).Run() == nil
			})
			r.calm()
			r.refused("node discard-aside "+newer, "have NOT been compared")
			if status := r.do("status --json"); taken == "after" && !strings.Contains(status, "use-aside "+newer+" --volume v --units 0") {
				t.Errorf("status has no way back: %s", status)
			}
		})
	}
}
