package packaging

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"causeway/internal/base/quantity"
)

// systemd begins a timer's random delay afresh at each boot, so a host that reboots more often than that never runs the service.
func TestNoTimerWaitsLongerThanAHostStaysUp(t *testing.T) {
	timers, _ := filepath.Glob("systemd/*.timer")
	if len(timers) == 0 {
		t.Fatal("there are no timers")
	}
	for _, name := range timers {
		text, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range regexp.MustCompile(`(?m)^RandomizedDelaySec=(.*)$`).FindAllStringSubmatch(string(text), -1) {
			if delay, err := quantity.ParseDuration(match[1]); err != nil || delay > 6*time.Hour {
				t.Errorf("%s has %s (%v)", name, match[0], err)
			}
		}
	}
}
