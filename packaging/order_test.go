package packaging

import (
	"regexp"
	"strings"
	"testing"
)

// systemd holds a unit's start behind the stop of every unit that is ordered after it. So if volumes' units share
// one that each of their starts runs anew, one volume's stop holds up all the others. A target stays active.
func TestOneVolumesStopHoldsUpNoOther(t *testing.T) {
	lines := run(t, "systemd", "grep", "-rE", "--include=*@.service", "^(After|Wants|Requires)=", ".")
	for _, line := range strings.Split(strings.TrimSpace(lines), "\n") {
		setting, others, _ := strings.Cut(line, "=")
		for _, other := range strings.Fields(others) {
			if !strings.Contains(other, "%i") && !strings.HasSuffix(other, ".target") {
				t.Errorf("%s names %s, which all volumes share", setting, other)
			}
		}
	}
}

// The dash lets a unit start where there is no modprobe, or the driver is built in.
func TestADevicesUnitLoadsTheDriverItself(t *testing.T) {
	for _, unit := range []string{"causeway-device@", "causeway-nbd@"} {
		if !regexp.MustCompile(`(?m)^ExecStartPre=-\S*modprobe .*nbd$`).MatchString(run(t, "systemd", "cat", unit+".service")) {
			t.Errorf("%s does not load nbd", unit)
		}
	}
}
