//go:build guest

package guest

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"filippo.io/age"

	"causeway/internal/cluster/config"
)

// TestBackupTimers follows docs/backup.md under systemd, with a directory for a bucket.
func TestBackupTimers(t *testing.T) {
	needTools(t)
	t.Parallel()
	installed, program := install(t)
	s := newStudio(t, attach, installed, program)
	var err error
	s.managers, err = s.lab.Select("managers")
	must(t, err)
	guide, err := os.ReadFile("../../../docs/backup.md")
	must(t, err)
	key, err := age.GenerateHybridIdentity()
	must(t, err)
	admin, err := os.ReadFile(config.CredentialPath(s.lab.Dir(), "admin"))
	must(t, err)

	host := s.workstation(1)
	host.share("admin.pem", admin)
	s.enrol(host)
	host.sh(s.block("connect"), "dd if=/job/footage of="+volumes[0].device()+" bs=1M conv=fsync")
	managers := "managers = ["
	for i, m := range s.managers {
		managers += fmt.Sprintf("{ name = %q, address = \"%s:7401\" },", m.Name, managerIP(i))
	}
	const dir, place = "/etc/causeway/backup", "/var/vault/site1"
	settings := regexp.MustCompile(`(?m)^PLACE=.*`).ReplaceAllString(s.blockOf(guide, "backup-env"), "PLACE="+place)
	_, gateways, _ := strings.Cut(s.block("workstation"), "\n")
	host.sh("install -d -o causeway /var/vault "+dir+"/credentials",
		"install -o causeway -m 600 admin.pem "+dir+"/credentials", "install -o causeway -m 600 edit1.pem "+dir+"/credentials/client.pem",
		appendTo(dir+"/cluster.toml", managers+"]\n"+gateways), appendTo(dir+"/recipients", key.Recipient().String()),
		appendTo("/etc/causeway/backup.env", settings), "chmod 600 /etc/causeway/backup.env", appendTo("/etc/causeway/backup-masters.env", "KEEP=1"))

	expect := func(what, got, want string) {
		t.Helper()
		if !regexp.MustCompile(want).MatchString(got) {
			t.Fatalf("%s does not match %q:\n%s", what, want, got)
		}
	}
	expect("the first status", host.sh(s.blockOf(guide, "timers")), `masters .*current`)
	expect("the list of timers", host.sh("systemctl list-timers 'causeway-*'"), `2 timers listed`)
	host.sh("systemctl start causeway-backup@masters causeway-backup-verify@masters")
	expect("the number of backups", host.sh("ls "+place+"/masters/backups/*.manifest | wc -l"), `^1\s*$`)

	host.sh("chmod 0 /var/vault", "if systemctl start causeway-backup@masters; then false; fi", "chmod 755 /var/vault")
	expect("the cluster's status", s.causeway("status"), `backup.* masters`)

	host.sh("cp -r " + place + " /job/site1")
	identity, restored := filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "restored")
	must(t, os.WriteFile(identity, []byte(key.String()), 0o600))
	s.causeway("backup", "restore", "masters", "--from", filepath.Join(host.shared, "site1"), "--identity", identity, "--as", "restored")
	run(t, "qemu-img", "convert", "-f", "raw", "nbd://"+s.gateways[0].NBD+"/restored", restored)
	got, err := os.ReadFile(restored)
	if must(t, err); !bytes.HasPrefix(got, footage) {
		t.Error("the restored volume lacks what was written")
	}
}
