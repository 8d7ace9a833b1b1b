//go:build guest

package guest

import (
	"fmt"
	"strings"
	"testing"
)

// TestAStandbyTakesASambaShareOver follows docs/sharing.md. The first server is shut out while it still runs, with a cache
// that nothing has flushed, and later takes the share back.
func TestAStandbyTakesASambaShareOver(t *testing.T) {
	needTools(t)
	t.Parallel()
	installed, program := install(t)
	s := &share{studio: newStudio(t, attach, installed, program)}
	nas1, nas2 := s.workstation(1), s.workstation(2)
	for _, nas := range []*workstation{nas1, nas2} {
		s.enrol(nas)
		nas.sh(s.block("connect"), "useradd --uid 2000 editor", "printf 'secret\\nsecret\\n' | smbpasswd -s -a editor")
		if nas == nas1 {
			nas.sh(s.block("mkfs"))
		}
		nas.sh(appendTo("/etc/fstab", s.block("share-fstab")), appendTo("/etc/samba/smb.conf", s.block("share-smb")),
			"mkdir /etc/systemd/system/smbd.service.d", appendTo("/etc/systemd/system/smbd.service.d/causeway.conf", s.block("share-unit")),
			s.block("share-stop"))
	}
	nas1.sh(s.block("share-start"), "install -d -o editor /mnt/masters/files", "sync")
	s.put(nas1)
	s.expectNoShare(nas2, s.block("share-start"))
	nas2.sh(s.block("share-stop"))
	must(t, s.lab.Kill("g1"))
	s.put(nas1)

	s.operate(s.named("share-release"))
	nas2.sh(s.block("share-start"))
	s.check(nas2)
	s.put(nas2)
	if out, ok := nas1.try(smbclient("put footage late")); ok {
		t.Fatalf("the server that was shut out took a file: %s", out)
	}
	nas1.pullPlug()
	nas1.boot()
	s.expectNoShare(nas1, "systemctl start smbd")
	nas1.sh(s.block("share-stop"))
	s.operate(s.named("share-readmit"))

	nas2.sh(s.block("share-stop"), "! ip address | grep 10.1.0.50")
	nas1.sh(s.block("connect"), "e2fsck -fn "+volumes[0].device(), s.block("share-start"))
	s.check(nas1)
	s.put(nas1)
}

// share counts the files that Samba has said that it saved.
type share struct {
	*studio
	files int
}

// named returns a block with the name that the studio gives the first server.
func (s *share) named(label string) string {
	return strings.ReplaceAll(s.block(label), "nas1", "edit1")
}

// Guests cannot reach each other, so the client runs on the server.
func smbclient(commands string) string {
	return fmt.Sprintf("smbclient //10.1.0.50/masters --user editor%%secret --timeout 200 --command '%s'", commands)
}

func (s *share) put(nas *workstation) {
	s.Helper()
	s.files++
	nas.sh(fmt.Sprintf("head -c %d footage >/tmp/clip", s.files*300_000), smbclient(fmt.Sprintf("mkdir take%d; put /tmp/clip take%[1]d/clip", s.files)))
}

func (s *share) check(nas *workstation) {
	s.Helper()
	for n := 1; n <= s.files; n++ {
		nas.sh(smbclient(fmt.Sprintf("get take%d/clip /tmp/back", n)), fmt.Sprintf("head -c %d footage | cmp - /tmp/back", n*300_000))
	}
}

func (s *share) expectNoShare(nas *workstation, start string) {
	s.Helper()
	if out, ok := nas.try(start); ok {
		s.Fatalf("Samba started on %s, which does not own the volume: %s", nas.name, out)
	}
	nas.sh("! mountpoint /mnt/masters && ! ip address | grep 10.1.0.50")
}
