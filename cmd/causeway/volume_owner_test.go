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

func TestAReleaseByOwnerFindsTheSharedVolumesThatItLeaves(t *testing.T) {
	var volumes []admin.Volume
	for _, c := range []struct {
		name string
		has  admin.Ownership
	}{
		{"open", admin.Ownership{Sharers: []admin.Writer{{Identity: "lost"}}}},
		{"away", admin.Ownership{Away: []string{"lost"}}},
		{"restored", admin.Ownership{UnlistedSharers: true}},
		{"others", admin.Ownership{Sharers: []admin.Writer{{Identity: "other"}}}},
		{"owned", admin.Ownership{Owner: &admin.Writer{Identity: "lost"}}},
	} {
		volumes = append(volumes, admin.Volume{Name: c.name, Shared: c.has.Owner == nil, Ownership: c.has})
	}
	got := sharedWith(volumes, func(identity string) bool { return identity == "lost" })
	if want := "open away restored"; strings.Join(got, " ") != want {
		t.Errorf("it finds %q, and not %q", got, want)
	}
}
