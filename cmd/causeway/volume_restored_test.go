package main

import (
	"strings"
	"testing"

	"causeway/internal/control/admin"
)

func TestEitherReleaseOfARestoredSharedVolumeHasSomethingToDo(t *testing.T) {
	var v admin.Volume
	v.Shared, v.UnlistedSharers = true, true
	for _, how := range []admin.Releasing{{}, {NoBar: true}} {
		if from := releasedFrom(v, how); !strings.Contains(from, "before the restore") {
			t.Errorf("with %+v it is released from %q", how, from)
		}
	}
}

func TestAGuestThatMayWriteAfterARestoreIsNamedAsAGuest(t *testing.T) {
	var v admin.Volume
	v.Restricted, v.VouchedGuest, v.Vouched = true, "/vm", []string{"/desk"}
	var out strings.Builder
	(&app{stdout: &out}).printBarred(v)
	if !strings.Contains(out.String(), "the guest of /vm") || !strings.Contains(out.String(), "/desk") {
		t.Errorf("it prints %q", out.String())
	}
}

func TestABarredAddressIsAdvisedTheReleaseThatARestoreRequires(t *testing.T) {
	for _, restored := range []bool{false, true} {
		var v admin.Volume
		v.Name, v.Restricted, v.Barred = "disk", restored, []string{"10.0.0.1"}
		var out strings.Builder
		(&app{stdout: &out}).printBarred(v)
		if strings.Contains(out.String(), "`causeway volume release disk --no-bar`, and then `readmit`") != restored {
			t.Errorf("restored: %v, and it prints %q", restored, out.String())
		}
	}
}

func TestAReleaseWithNoBarEndsTheDoubtAboutAnUnwrittenVolume(t *testing.T) {
	var v admin.Volume
	v.UnlistedClients = true
	if releasedFrom(v, admin.Releasing{NoBar: true}) == "" || releasedFrom(v, admin.Releasing{}) != "" {
		t.Error("only the release with no bar should be sent")
	}
}
