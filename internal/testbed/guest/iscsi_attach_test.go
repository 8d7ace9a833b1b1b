//go:build guest

package guest

import (
	"fmt"
	"strings"
	"testing"

	"causeway/internal/testbed/lab"
)

// TestOpenISCSIThroughAttach edits ext4 and XFS through cuts, and while each gateway is paused and
// killed in turn. The initiator must notice nothing. It logs the longest stall in each fault.
func TestOpenISCSIThroughAttach(t *testing.T) {
	needTools(t)
	t.Parallel()
	_, program := buildPackage(t)
	a := &archive{studio: newStudio(t, attach, debian(t), program)}
	w := a.workstation(1)
	run(t, "cp", program, w.shared)
	run(t, "env", "CGO_ENABLED=0", "go", "build", "-o", w.shared+"/stall", "testdata/stall/main.go")
	w.awaitBoot()
	w.sh("cp causeway stall /usr/local/bin", "mkdir -p /etc/causeway /run/causeway/dev",
		"install -m 600 edit1.pem /etc/causeway/client.pem", appendTo("/etc/causeway/cluster.toml", a.block("workstation")),
		"echo InitiatorName=iqn.1993-08.org.debian:edit1 >/etc/iscsi/initiatorname.iscsi", "systemctl restart iscsid")
	portal := func(volume int) string { return fmt.Sprint("127.0.0.1:", 3260+volume) }
	for i, v := range volumes {
		w.sh(fmt.Sprintf("systemd-run --uid=root --service-type=notify causeway attach %s --dir /etc/causeway --iscsi %s --deadline 1h --wait",
			v.name, portal(i)))
	}
	logIn := func(kind string) string {
		return logInAt(portal, kind, func(record string) string { return record + " -o new" })
	}
	w.sh(logIn(""))
	for _, v := range volumes {
		w.sh(fmt.Sprintf("mkfs.%s %s", v.filesystem, v.device()))
	}
	timed := volumes[0].directory() + "/timed"
	w.sh(mountByHand(), "dd if=/dev/zero bs=4k count=1 conv=fsync of="+timed)
	a.edit(w)

	through := func(fault string, begin, end func() error) {
		t.Helper()
		stop := strings.ReplaceAll(fault, " ", "-")
		w.sh(fmt.Sprintf(`(stall %s %[2]s >%[2]s.took && touch %[2]s.ok || true; touch %[2]s.ready %[2]s.ended) 2>%[2]s.errors &
			until [[ -e %[2]s.ready ]]; do sleep 0.2; done`, timed, stop))
		must(t, begin())
		a.editing()
		w.share(stop, nil)
		took := w.sh(fmt.Sprintf("until [[ -e %[1]s.ended ]]; do sleep 0.2; done; cat %[1]s.errors %[1]s.took %[1]s.ok", stop))
		t.Logf("stall with %s: %s", fault, took)
		must(t, end())
		must(t, a.lab.WaitHealthy(t.Context(), "gateways"))
	}
	through("no fault", a.lab.HealAll, a.lab.HealAll)
	through("a server cut from the gateways", func() error { return a.lab.Cut("gateways", "s1", lab.Fault{}) }, a.lab.HealAll)
	for _, fault := range []struct {
		name       string
		begin, end func(gateway string) error
	}{
		{"cut from the servers", func(g string) error { return a.lab.Cut(g, "servers", lab.Fault{}) }, func(string) error { return a.lab.HealAll() }},
		{"paused", a.lab.Pause, a.lab.Resume},
		{"killed", a.lab.Kill, a.lab.Start},
	} {
		for _, g := range []string{"g1", "g2"} { // so at least one is the gateway in use
			through(g+" "+fault.name, func() error { return fault.begin(g) }, func() error { return fault.end(g) })
		}
	}
	a.stopEditing()

	w.sh(`[[ $(dmesg) != *'conn error'* ]]`, unmountByHand(), a.logOut(""))
	a.awaitFree()
	w.sh(logIn(".read-only"), expectReadOnly(), fsck(), a.logOut(".read-only"), logIn(""), mountByHand())
	a.check(w)
}
