package packaging

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// A stand-in for systemctl describes a mount unit that has failed, after more than a minute.
func TestOnlyAMountThatNeverCameUpIsTriedAgain(t *testing.T) {
	for _, c := range []struct {
		mountedAt, result string
		again             bool
	}{{"0", "exit-code", true}, {"2000000", "exit-code", false}, {"0", "signal", false}} {
		dir := t.TempDir()
		for name, script := range map[string]string{"sleep": "", "systemctl": `case $* in
			*InactiveExit*) echo 1000000 ;;
			*InactiveEnter*) echo 99000000 ;;
			*ActiveEnter*) echo ` + c.mountedAt + ` ;;
			*Result*) echo ` + c.result + ` ;;
			start*) echo started ;;
			esac`} {
			if err := os.WriteFile(filepath.Join(dir, name), []byte("#!/bin/sh\n"+script), 0o700); err != nil {
				t.Fatal(err)
			}
		}
		said := run(t, ".", "env", "PATH="+dir+":"+os.Getenv("PATH"), "./nbd-device", "remount", "mnt.mount")
		if strings.Contains(said, "started") != c.again {
			t.Errorf("for %+v it said %q", c, said)
		}
	}
}
