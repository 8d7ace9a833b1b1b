//go:build guest

package guest

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"causeway/internal/cluster/config"
	"causeway/internal/testbed/lab"
)

// TestOpenISCSIKeepsItsFiles follows docs/iscsi.md with mutual CHAP and both digests. One workstation edits
// ext4 and XFS through a cut and a killed gateway while another views them, and then the two hand the volumes over, and back.
func TestOpenISCSIKeepsItsFiles(t *testing.T) {
	needTools(t)
	t.Parallel()
	_, program := buildPackage(t)
	a := &archive{studio: newStudio(t, plain, debian(t), program)}
	edit1, edit2 := a.initiator(1), a.initiator(2)
	a.requireCHAP()
	a.enrolInitiator(edit1)
	a.enrolInitiator(edit2)

	edit1.sh(a.logIn(""))
	for _, v := range volumes {
		edit1.sh(fmt.Sprintf("mkfs.%s %s", v.filesystem, v.device()))
	}
	edit1.sh(mountByHand())
	a.edit(edit1)
	edit2.sh(a.logIn(""), expectReadOnly(), a.logOut(""))

	must(t, a.lab.Cut("g1", "s1", lab.Fault{}))
	a.editing()
	must(t, a.lab.HealAll())
	must(t, a.lab.Kill("g1"))
	a.restart("g1")
	a.editing()
	a.stopEditing()

	grown := volumes[0]
	a.causeway("volume", "resize", grown.name, "--size", "1GiB")
	edit1.sh("iscsiadm -m session --rescan", "resize2fs "+grown.device(), "fstrim "+grown.directory(),
		fmt.Sprintf("(($(blockdev --getsize64 %s) == 1 << 30))", grown.device()))
	edit1.sh(unmountByHand(), a.logOut(""))

	for _, w := range []*workstation{edit2, edit1} {
		if w == edit1 {
			a.handBack(w)
		}
		w.sh(a.logIn(""), fsck(), mountByHand())
		a.save(w, true, "clip; clip")
		a.check(w)
		w.sh(unmountByHand(), a.logOut(""))
	}
	edit2.sh(a.logIn(".read-only"), expectReadOnly(), fsck(), a.logOut(".read-only"))
	a.awaitFree()
}

// handBack readmits the one workstation that had the volumes before another wrote.
func (s *studio) handBack(w *workstation) {
	w.sh(s.logIn(""), expectReadOnly(), s.logOut(""))
	for _, v := range volumes {
		var shown struct{ Outdated []string }
		must(s.T, json.Unmarshal([]byte(s.causeway("volume", "show", v.name, "--json")), &shown))
		if len(shown.Outdated) != 1 {
			s.Fatalf("%q are outdated", shown.Outdated)
		}
		s.causeway("volume", "readmit", v.name, shown.Outdated[0], "--yes")
	}
}

// initiator switches on a workstation that reaches the first gateway's portal.
func (s *studio) initiator(number int) *workstation {
	name := fmt.Sprintf("edit%d", number)
	forward := fmt.Sprintf(",guestfwd=tcp:%s:3260-cmd:socat -lf /dev/null - TCP:%s,,nodelay", gatewayIP(0), s.gateways[0].ISCSI)
	w := &workstation{machine: newMachine(s.T, name, s.installed, forward)}
	w.share("footage", footage)
	w.switchOn()
	return w
}

func (s *studio) requireCHAP() {
	s.causeway("credential", "chap", "edit1")
	must(s.T, s.lab.Stop("g1"))
	must(s.T, config.Amend(s.gateways[0].Settings, func(file *config.NodeFile) bool {
		file.ISCSI.CHAPKey = config.CHAPKeyPath(s.lab.Dir())
		return true
	}))
	s.restart("g1")
}

func (s *studio) enrolInitiator(w *workstation) {
	var chap map[string]string
	must(s.T, json.Unmarshal([]byte(s.causeway("credential", "chap", w.name, "--json")), &chap))
	guide, err := os.ReadFile("../../../docs/iscsi.md")
	must(s.T, err)
	settings := strings.NewReplacer("TARGET_SECRET", chap["target_secret"], "SECRET", chap["secret"], "edit1", chap["user"]).
		Replace(s.blockOf(guide, "iscsid"))
	settings += "\nnode.conn[0].iscsi.HeaderDigest = CRC32C\nnode.conn[0].iscsi.DataDigest = CRC32C"
	w.awaitBoot()
	portal := "iscsiadm -m discoverydb -t sendtargets -p " + gatewayIP(0)
	w.sh("echo InitiatorName=iqn.1993-08.org.debian:"+w.name+" >/etc/iscsi/initiatorname.iscsi", appendTo("/etc/iscsi/iscsid.conf", settings),
		"mkdir -p /run/causeway/dev", "systemctl restart iscsid",
		newRecord(portal), portal+" --discover -o nonpersistent | grep causeway:masters")
}

// newRecord makes one of iscsiadm's records from iscsid.conf. iscsiadm asks iscsid where that file is, and silently
// takes its own defaults, with no CHAP, if an emulated machine is slow to answer.
func newRecord(record string) string {
	return fmt.Sprintf(`until %[1]s -o new && [[ $(%[1]s) == *'authmethod = CHAP'* ]]; do %[1]s -o delete; done`, record)
}

func target(v volume, kind string) string {
	return "iqn.2027-01.internal.causeway" + kind + ":" + v.name
}

// logIn names the portal itself, since discovery gives the gateway's own address, which the guest cannot reach.
func (s *studio) logIn(kind string) string {
	return logInAt(func(int) string { return gatewayIP(0) }, kind, newRecord)
}

func logInAt(portal func(volume int) string, kind string, create func(record string) string) (script string) {
	for i, v := range volumes {
		script += fmt.Sprintf(`%[2]s
			iscsiadm -m node -T %[1]s --login
			disk() { ls /sys/class/iscsi_session/$(grep -lx %[1]s /sys/class/iscsi_session/*/targetname | cut -d/ -f5)/device/target*/*/block; }
			until [[ -b /dev/$(disk 2>/dev/null) ]]; do sleep 0.1; done
			ln -sf /dev/$(disk) %[3]s
			`, target(v, kind), create("iscsiadm -m node -T "+target(v, kind)+" -p "+portal(i)), v.device())
	}
	return script + "udevadm settle"
}

func (s *studio) logOut(kind string) (script string) {
	for _, v := range volumes {
		script += fmt.Sprintf("iscsiadm -m node -T %s --logout\n", target(v, kind))
	}
	return script
}

func expectReadOnly() (script string) {
	for _, v := range volumes {
		script += fmt.Sprintf("(($(blockdev --getro %s) == 1))\n", v.device())
	}
	return script
}

func unmountByHand() (script string) {
	for _, v := range volumes {
		script += fmt.Sprintf("umount %s\n", v.directory())
	}
	return script
}
