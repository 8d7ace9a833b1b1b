package main

import (
	"strings"
	"testing"

	"causeway/internal/control/admin"
)

func TestAReleaseDoesNotNameTheGuestThatItKept(t *testing.T) {
	var before, after admin.Volume
	before.Away, before.Outdated, after.Outdated = []string{"/fio"}, []string{"/desk", "/guest"}, []string{"/guest"}
	if got, want := clearedBy(before, after, admin.Releasing{NoBar: true}), some([]string{"/desk", "/fio"}); got != want {
		t.Errorf("it names %s, and cleared %s", got, want)
	}
}

func TestEndingTheSharingNamesWhomToReadmit(t *testing.T) {
	var v admin.Volume
	v.Name, v.Outdated = "disk", []string{"/guest"}
	var out strings.Builder
	(&app{stdout: &out}).printSharing(v)
	if !strings.Contains(out.String(), "/guest") || !strings.Contains(out.String(), "volume readmit disk") {
		t.Errorf("it prints %q", out.String())
	}
}
