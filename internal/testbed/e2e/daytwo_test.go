package e2e

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
	"causeway/internal/control/admin"
)

// These tests follow docs/operations.md, runbook.md and managers.md, command for command.

func (r *rig) do(line string) string {
	r.Helper()
	return string(r.causeway(strings.Fields(line)...))
}

// refused runs a command, with no terminal, that must fail and say something.
func (r *rig) refused(line, say string) {
	r.Helper()
	cmd := exec.CommandContext(r.Context(), binary, append(strings.Fields(line), "--dir", r.Lab.Dir())...)
	cmd.Stdin = strings.NewReader("yes\n")
	if out, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(out), say) {
		r.Fatalf("causeway %s: got %v and %q, want a refusal with %q", line, err, out, say)
	}
}

func (r *rig) copiesOn(server string) (copies int) {
	r.Helper()
	nodes, err := r.Admin.Nodes(r.Context())
	r.must(err)
	for _, n := range nodes {
		if n.Name == server {
			copies = n.Copies
		}
	}
	return copies
}

func TestServersComeAndGoWithNoClientError(t *testing.T) {
	r := newRig(t)
	tr := r.startTraffic("a", 24)

	r.do("lab add server")
	r.must(r.Lab.WaitJoined(r.Context(), "s7"))
	r.do("rebalance")
	if n := r.copiesOn("s7"); n < 6 {
		t.Errorf("the new server has %d of 48 copies after a rebalance", n)
	}

	r.do("moves pause")
	r.do("node drain s4 --no-wait")
	r.refused("node remove s4", "still holds")
	r.do("moves resume")
	r.do("node drain s4")
	r.do("node remove s4")
	r.do("credential revoke s4")
	r.do("lab remove s4")

	r.do("settings set rebuild-after=0s")
	before := r.calm()
	r.do("maintenance on s2")
	r.do("lab stop s2")
	r.awaitVerdict(cluster.VerdictDown)
	tr.flowing()
	r.do("lab start s2")
	r.do("maintenance off s2")
	if after := r.calm(); after.BytesMoved != before.BytesMoved {
		t.Errorf("a reboot in maintenance moved %d bytes", after.BytesMoved-before.BytesMoved)
	}
	r.do("settings set rebuild-after=5m")

	r.do("lab wipe s3")
	r.refused("node disk-lost s3", "--yes")
	r.do("node disk-lost s3 --yes")
	r.until("the rebuild", func() bool { return r.copiesOn("s3") == 0 })
	r.do("node remove s3")
	r.do("lab remove s3")

	tr.flowing()
	tr.faultless()
	tr.Stop()
	r.must(r.Verify(r.Context(), tr.clients))
}

func TestManagersAndCredentialsChangeWithNoClientError(t *testing.T) {
	r := newRig(t)
	tr := r.startTraffic("a", 8)

	r.do("lab add manager")
	settings, err := config.LoadNode(r.node("m4").Settings, cluster.Manager)
	r.must(err)
	r.do("managers add m4 " + settings.Self.Addr)
	leader := r.calm().Leader
	r.do("managers remove " + leader)
	r.do("lab remove " + leader)
	r.refused("managers remove "+leader, "no manager")

	r.refused("credential revoke admin", "renew")
	r.refused("credential revoke s1", "--yes")
	var renewed []struct{ Replaces string }
	r.decode([]byte(r.do("credential renew admin --json")), &renewed)
	r.do("credential revoke " + renewed[0].Replaces)
	r.until("the old credential's refusal", func() bool {
		_, err := r.Admin.Status(r.Context())
		return err != nil && strings.Contains(err.Error(), "revoked")
	})

	var s admin.Status
	r.decode([]byte(r.do("status --json")), &s)
	r.do("lab pause " + s.Leader)
	r.do("volume create b --size 1MiB")
	r.refused("volume delete b", "--yes")
	r.do("volume delete b --yes")
	r.refused("volume show b", "no volume")

	tr.flowing()
	tr.faultless()
	tr.Stop()
	r.must(r.Verify(r.Context(), tr.clients))
}

func (r *rig) writeBlock(volume string, block []byte) {
	r.Helper()
	c := r.connect(0, volume)
	r.must(c.Write(block, 0))
	c.Close()
}

func (r *rig) expectBlock(volume string, want []byte) {
	r.Helper()
	got := make([]byte, len(want))
	c := r.connect(1, volume)
	r.must(c.Read(got, 0))
	c.Disconnect(r.Context())
	if !bytes.Equal(got, want) {
		r.Fatalf("read %.32q, want %.32q", got, want)
	}
}

func TestStatusNamesTheCommandThatReleasesAWait(t *testing.T) {
	r := newRig(t)
	r.do("settings set deputy-log=off") // or the stale copy takes over with every write, and there is no loss to accept
	r.do("volume create a --size 1MiB")
	copies := r.units("a")[0].Copies
	r.writeBlock("a", stamp("on both", 1))
	r.do("lab kill " + copies[0])
	r.writeBlock("a", stamp("on one", 2))
	r.do("lab kill " + copies[1])
	r.restart(copies[0])

	s := r.await("a wait that a command releases", func(s admin.Status) bool { return len(s.Waits) == 1 && s.Waits[0].Command != "" })
	release := strings.TrimPrefix(s.Waits[0].Command, "causeway ")
	r.refused(release, "may lose acknowledged writes to 1 unit of a")
	r.do(release + " --yes")
	r.expectBlock("a", stamp("on both", 1))
}

func TestRestoreKeepsWritesAndMovesSinceTheBackup(t *testing.T) {
	r := newRig(t)
	backup := filepath.Join(t.TempDir(), "backup")
	r.do("volume create a --size 1MiB")
	r.writeBlock("a", stamp("before", 1))
	r.causeway("managers", "backup", backup)
	for _, server := range r.units("a")[0].Copies {
		r.do("node drain " + server)
	}
	r.writeBlock("a", stamp("after", 2))

	r.do("lab wipe managers")
	r.causeway("managers", "restore", backup, "--settings", r.node("m2").Settings)
	r.do("lab start managers")
	r.refused("managers finish-restore", "have not been seen")
	r.do("lab stop servers,gateways")
	r.do("lab start servers,gateways")
	r.await("every server's disk", func(s admin.Status) bool {
		return len(s.Waits) == 1 && strings.Contains(s.Waits[0].Reason, "6 servers")
	})
	r.do("managers finish-restore")
	r.must(r.Lab.WaitJoined(r.Context(), "servers,gateways"))
	r.expectBlock("a", stamp("after", 2))
}

func TestARackEvacuatesOnlyOnceApproved(t *testing.T) {
	r := newRig(t)
	tr := r.startTraffic("a", 12)
	r.do("settings set evacuate-after=0s rebuild-after=0s")
	r.do("moves pause") // the rack's servers are judged one by one, and the first alone would be rebuilt
	r.do("lab kill r3")
	r.await("the rack's verdicts", func(s admin.Status) bool { return len(s.Verdicts) == 2 })
	r.do("moves resume")
	if s := r.await("a note", func(s admin.Status) bool { return len(s.Notes) > 0 }); s.Units.Moving > 0 || s.BytesMoved > 0 {
		t.Errorf("the rack evacuates unasked: %+v", s)
	}
	r.do("moves approve-rack r3")
	r.until("an empty rack", func() bool { return r.copiesOn("s3")+r.copiesOn("s6") == 0 })

	tr.flowing()
	tr.faultless()
	tr.Stop()
	r.must(r.Verify(r.Context(), tr.clients))
}
