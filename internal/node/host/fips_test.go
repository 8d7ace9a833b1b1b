//go:build !purego

package host

import (
	"crypto/fips140"
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestStrictFIPSModeIsRefusedWithItsRemedy(t *testing.T) {
	if fips140.Enforced() {
		if err := CheckProcessor(); err == nil || !strings.Contains(err.Error(), "fips140=on ") {
			t.Errorf("the check gave %v", err)
		}
		return
	}
	process := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	process.Env = append(os.Environ(), "GODEBUG=fips140=only")
	if out, err := process.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}
