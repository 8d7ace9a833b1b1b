package guest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"causeway/internal/testbed/lab"
)

// TestWorkstationKeepsItsFiles takes an ext4 and an XFS volume through a bad day, in each of the guide's ways to connect.
func TestWorkstationKeepsItsFiles(t *testing.T) {
	needTools(t)
	installed, program := install(t)
	for _, w := range []way{attach, tls, plain} {
		t.Run(string(w), func(t *testing.T) {
			t.Parallel()
			d := &day{archive: archive{studio: newStudio(t, w, installed, program)}}
			for _, step := range []struct {
				name string
				run  func()
			}{
				{"set up", d.setUp},
				{"cuts", d.cuts},
				{"pulled cable", d.pulledCable},
				{"backup", d.backup},
				{"killed gateway", d.killedGateway},
				{"killed attach", d.killedAttach},
				{"second mount", d.secondMount},
				{"release", d.release},
				{"power cut and early boot", d.powerCut},
				{"poweroff", d.poweroff},
			} {
				start := time.Now()
				t.Logf("== %s", step.name)
				step.run()
				t.Logf("took %v", time.Since(start).Round(time.Second))
			}
		})
	}
}

// day is one studio's steps. Each begins where the last one ended.
type day struct {
	archive
	edit1, edit2 *workstation
}

func (d *day) setUp() {
	d.edit1, d.edit2 = d.workstation(1), d.workstation(2)
	d.enrol(d.edit1)
	d.edit1.sh(d.each("connect", "mkfs"), appendTo("/etc/fstab", d.each("fstab")), d.each("mount"), "sync")
	d.edit(d.edit1)
}

// cuts must cause no error in any of the ways.
func (d *day) cuts() {
	for _, cut := range []lab.Pair{{"s1", "gateways"}, {"g1", "servers"}, {"g2", "servers"}, {"s2", "s1,s3,gateways,managers"}} {
		must(d.T, d.lab.Cut(cut[0], cut[1], lab.Fault{}))
		d.editing()
		must(d.T, d.lab.HealAll())
		d.editing()
	}
}

// pulledCable lasts longer than the cluster's deadline and the kernel's time-out, and must only cost that time.
func (d *day) pulledCable() {
	d.edit1.sh("ip link set eth0 down", "sleep 35", "ip link set eth0 up")
	d.editing()
}

// backup copies a volume that is being edited. Its file system must be whole in the copy.
func (d *day) backup() {
	if d.way != plain { // the recipe is the same in every way, and emulated ciphers are slow
		return
	}
	d.edit1.sh("mkdir /backup", d.block("backup"), "e2fsck -fn /backup/masters.img", "rm -r /backup")
	d.editing()
}

// killedGateway goes unnoticed through attach. Otherwise it ends the mount, and the guide says how to get it back.
func (d *day) killedGateway() {
	if d.way == attach {
		for _, g := range d.gateways {
			must(d.T, d.lab.Kill(g.Name))
			d.editing()
			d.restart(g.Name)
		}
		return
	}
	must(d.T, d.lab.Kill("g1"))
	d.restart("g1")
	d.edit1.sh(d.each("abort"))
	d.stopEditing()
	d.edit1.sh(d.each("disconnect", "mount"))
	d.check(d.edit1)
	d.edit(d.edit1)
}

// killedAttach ends the mounts. They are idle, so systemd brings them back.
func (d *day) killedAttach() {
	if d.way != attach {
		return
	}
	d.stopEditing()
	d.edit1.sh("sync", "systemctl kill --signal KILL 'causeway-attach@*'")
	d.until("attach to be restarted", func() bool {
		return strings.Count(d.edit1.sh("systemctl show --property NRestarts 'causeway-attach@*'"), "=1") == len(volumes)
	})
	d.awaitSystemd()
	d.check(d.edit1)
	d.edit(d.edit1)
}

func (d *day) awaitSystemd() {
	d.Helper()
	d.until("systemd to finish its jobs", func() bool { return d.edit1.sh("systemctl list-jobs --no-legend") == "" })
}

// secondMount tries the mount that replays a journal if it can, from another workstation and from the editor's own.
func (d *day) secondMount() {
	d.enrol(d.edit2)
	d.edit2.sh(d.each("connect"))
	for _, v := range volumes {
		d.intrude(d.edit2, v, v.device())
	}
	d.stopEditing()
	d.edit1.sh(d.each("checkpoint"))
	d.edit2.sh(d.each("disconnect", "connect", "view"))
	d.check(d.edit2) // the viewer has every synced file
	d.edit2.sh(d.each("disconnect"))
	d.edit(d.edit1)

	for _, v := range volumes {
		target := "$GATEWAY $OPTIONS"
		if d.way == attach {
			target = "-unix /run/causeway/attach/" + v.name + "/socket"
		}
		d.edit1.sh("[[ ! -e /etc/causeway/nbd-client.conf ]] || . /etc/causeway/nbd-client.conf",
			fmt.Sprintf("nbd-client %s /dev/nbd9 -name %s", target, v.name))
		d.intrude(d.edit1, v, "/dev/nbd9")
		d.edit1.sh("udevadm settle", "nbd-client -d /dev/nbd9")
		d.editing()
	}
	d.checkOwner(d.edit1)
}

// intrude mounts a volume that is being edited. The mount may fail, but the editor must not.
func (d *day) intrude(w *workstation, v volume, device string) {
	d.Helper()
	options := "ro"
	if v.filesystem == "xfs" {
		options += ",nouuid"
	}
	w.try(fmt.Sprintf("mount --mkdir -o %s %s /mnt/look && umount /mnt/look", options, device))
	d.editing()
	if got := strings.TrimSpace(w.sh("blockdev --getro " + device)); got != "1" {
		d.Fatalf("%s may write to %s while it is being edited", w.name, v.name)
	}
}

// release takes the volumes from a workstation that is still editing, and later gives them back.
// The other one mounts them by hand, and stops its units without unmounting.
func (d *day) release() {
	d.operate(d.each("release"))
	d.edit2.sh(d.each("connect"), mountByHand())
	d.stopEditing()
	d.check(d.edit2)
	d.saveUnsynced(d.edit2, 5)
	d.checkOwner(d.edit2)
	d.edit2.sh("systemctl stop 'causeway-*'")
	d.awaitFree()

	d.edit1.sh(d.each("disconnect"))
	d.operate(strings.ReplaceAll(d.each("readmit"), "edit1", d.edit1.identity))
	d.edit1.sh(d.each("mount"))
	d.check(d.edit1)
	d.edit(d.edit1)
}

// powerCut frees nothing. The workstation boots before the cluster, and lets users in. It
// mounts the volumes once the gateways and then the managers are back, with every file that was synced.
func (d *day) powerCut() {
	d.edit1.pullPlug()
	d.checkOwner(d.edit1)
	must(d.T, d.lab.Kill("gateways,managers"))
	d.edit1.boot()
	d.until("the workstation to say that it waits", func() bool {
		return strings.Contains(d.edit1.sh("journalctl --boot --unit 'causeway-*'"), "waiting ")
	})
	must(d.T, d.lab.Start("gateways"))
	time.Sleep(12 * time.Second) // long enough for them to refuse it
	d.restart("managers")
	d.awaitSystemd()
	d.check(d.edit1)
}

// poweroff must write out even the files that were not synced, and free the volumes for the next workstation.
func (d *day) poweroff() {
	d.saveUnsynced(d.edit1, 3600)
	for _, v := range volumes {
		d.edit1.sh("systemctl is-active causeway-hold@" + v.name)
	}
	d.checkOwner(d.edit1)
	d.edit1.poweroff()
	d.awaitFree()
	d.edit2.sh(d.each("connect"), fsck(), mountByHand())
	d.check(d.edit2)
}
