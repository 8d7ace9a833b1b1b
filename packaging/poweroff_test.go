package packaging

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestTheGeneratorCompletesAMountBehindALink(t *testing.T) {
	dir := t.TempDir()
	run(t, dir, "sh", "-ec", `mkdir units real; ln -s real link
		echo "/run/causeway/dev/v $PWD/link/v ext4 x-systemd.requires=causeway-device@v.service 0 0" >fstab
		printf '#!/bin/sh\necho "$2" | tr / -\n' >systemd-escape; chmod +x systemd-escape`)
	run(t, ".", "env", "PATH="+dir+":"+os.Getenv("PATH"), "LIBMOUNT_FSTAB="+dir+"/fstab", "./mount-generator", dir+"/units")
	if made, _ := filepath.Glob(dir + "/units/*-real-v.mount.d/causeway.conf"); len(made) != 1 {
		t.Errorf("it made %s", run(t, dir, "ls", "units"))
	}
}

// Each unit that serves a volume starts one that, at a poweroff, stops after users' programs and before it.
func TestAPoweroffStopsProgramsBeforeWhatServesThem(t *testing.T) {
	for _, unit := range []string{"causeway-attach@", "causeway-device@", "causeway-nbd@"} {
		calls := run(t, "systemd", "sed", "-n", "s/%i/v/; s/^ExecStartPost=.*systemctl //p", unit+".service")
		if unit != "causeway-attach@" {
			root := fakeMachine(t, map[string]string{"nbd-client": "echo Connected /dev/nbd0", "systemctl": `echo "$*" >>"$ROOT/calls"`})
			calls += run(t, root, "sh", "-c", "("+asUnit(t, unit)+") && cat calls")
		}
		started := regexp.MustCompile(`(?m)^start --no-block (.*@)v\.service$`).FindStringSubmatch(calls)
		if started == nil {
			t.Errorf("%s starts no other unit", unit)
			continue
		}
		order := run(t, "systemd", "grep", "-e", "^After=", "-e", "^Before=", started[1]+".service")
		if after, before, _ := strings.Cut(order, "Before="); !strings.Contains(after, unit+"%i.service") || !strings.Contains(before, "systemd-user-sessions.service") {
			t.Errorf("%s starts %s, which has %q", unit, started[1], order)
		}
	}
}
