//go:build guest

package guest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/testbed/lab"
)

// A step begins with the first workstation editing, and leaves it so.
type step struct {
	name string
	run  func(*day)
}

// stories are independent: each has a lab and workstations of its own. The longest come first.
var stories = []struct {
	name  string
	steps []step
}{
	{"rivals", []step{{"second mount", (*day).secondMount}, {"release", (*day).release}}},
	{"outages", []step{
		{"cuts", (*day).cuts},
		{"outage and pulled cable", (*day).pulledCable},
		{"backup", (*day).backup},
		{"killed gateway", (*day).killedGateway},
		{"killed attach", (*day).killedAttach},
	}},
	{"power", []step{{"power cut and early boot", (*day).powerCut}}},
}

// TestWorkstationKeepsItsFiles takes an ext4 and an XFS volume through bad days, in each of the guide's ways to connect.
// Each ends with a poweroff, after which another workstation checks the file systems and every file.
func TestWorkstationKeepsItsFiles(t *testing.T) {
	needTools(t)
	t.Parallel()
	installed, program := install(t)
	for _, story := range stories {
		steps := slices.Concat([]step{{"set up", (*day).setUp}}, story.steps, []step{{"poweroff", (*day).poweroff}})
		for _, w := range []way{attach, tls, plain} {
			t.Run(story.name+"/"+string(w), func(t *testing.T) {
				t.Parallel()
				d := &day{archive: archive{studio: newStudio(t, w, installed, program)}}
				for _, step := range steps {
					start := time.Now()
					t.Logf("== %s", step.name)
					step.run(d)
					t.Logf("took %v", time.Since(start).Round(time.Second))
				}
			})
		}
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
	d.enrol(d.edit2)
	// This stands for systemd's default of 90 s, which would take that long to outlast.
	d.edit1.sh("mkdir /etc/systemd/system/mnt-.mount.d", appendTo("/etc/systemd/system/mnt-.mount.d/00-default.conf", "[Mount]\nTimeoutSec=1"))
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
// The servers are away too, so that the requests which a gateway already has must wait.
func (d *day) pulledCable() {
	must(d.T, d.lab.Pause("servers"))
	d.edit1.sh("sleep 3", "ip link set eth0 down", "sleep 35", "ip link set eth0 up")
	must(d.T, d.lab.Resume("servers"))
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
	d.edit1.sh(d.each("drop", "mount"))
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
	d.edit2.sh(d.each("connect"))
	for _, v := range volumes {
		d.intrude(d.edit2, v, v.device())
	}
	d.stopEditing()
	d.edit1.sh(d.each("checkpoint"))
	d.edit2.sh("systemctl stop 'causeway-*'", d.each("connect", "view"))
	d.check(d.edit2) // the viewer has every synced file
	d.edit2.sh(d.each("disconnect"))
	d.unmounted(d.edit2)
	d.edit(d.edit1)

	for _, v := range volumes {
		directory, target := "/", "$GATEWAY $OPTIONS"
		if d.way == attach {
			directory, target = "/run/causeway/attach/"+v.name, "-unix socket"
		}
		d.edit1.sh("[[ ! -e /etc/causeway/nbd-client.conf ]] || . /etc/causeway/nbd-client.conf",
			"cd "+directory, fmt.Sprintf("nbd-client %s /dev/nbd9 -name %s", target, v.name))
		d.intrude(d.edit1, v, "/dev/nbd9")
		d.edit1.sh("udevadm settle", "nbd-client -d /dev/nbd9")
		d.editing()
	}
	d.checkOwner(d.edit1)
}

// unmounted tries what could hit something else while a volume is not mounted: the recipes that freeze
// its directory, and stopping its unit after a disconnect by hand, when another connection has its device.
func (d *day) unmounted(w *workstation) {
	d.Helper()
	if d.way != plain {
		return
	}
	w.sh("mkdir /backup", d.block("connect"))
	for _, recipe := range []string{"backup", "checkpoint"} {
		if out, ok := w.try(d.block(recipe)); ok || !strings.Contains(out, "not a mountpoint") {
			d.Fatalf("the %s recipe did not refuse a volume that is not mounted: %s", recipe, out)
		}
	}
	w.sh("device=$(readlink "+volumes[0].device()+")", "udevadm settle", "nbd-client -d $device",
		"until nbd-client "+gatewayIP(0)+" $device -name masters/stranger; do sleep 1; done",
		"systemctl stop 'causeway-*'", "dd if=$device of=/dev/null bs=4k count=1 iflag=direct",
		"test $(blockdev --getsize64 $device) -gt 0", "nbd-client -d $device")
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
	d.stopUnits(d.edit2)
	d.awaitFree()

	d.edit1.try("echo lost >" + volumes[0].directory() + "/unwritten")
	if out, ok := d.edit1.try(d.block("disconnect")); ok {
		d.Fatalf("the hand-over succeeded on a workstation whose files cannot be written: %s", out)
	}
	d.edit1.sh(d.each("drop"))
	d.operate(strings.ReplaceAll(d.each("readmit"), "edit1", d.edit1.identity))
	d.edit1.sh(d.each("mount"))
	d.check(d.edit1)
	d.edit(d.edit1)
}

// stopUnits does so in an outage that outlasts the wait for busy file systems, in one of the ways.
func (d *day) stopUnits(w *workstation) {
	d.Helper()
	if d.way == attach {
		must(d.T, d.lab.Pause("servers"))
		w.sh("systemctl stop --no-block 'causeway-*'", "sleep 65")
		must(d.T, d.lab.Resume("servers"))
	}
	w.sh("systemctl stop 'causeway-*'")
}

// powerCut frees nothing. The workstation boots before the cluster, and lets users in. Its units fail at first, for want of
// their settings. It mounts the volumes once the gateways, the managers and last the servers are back, with every file that was synced.
func (d *day) powerCut() {
	d.edit1.sh("mv /etc/causeway /etc/causeway.away", "sync /etc")
	d.edit1.pullPlug()
	d.checkOwner(d.edit1)
	must(d.T, d.lab.Kill("gateways,managers,servers"))
	d.edit1.boot()
	d.until("the mounts to fail", func() bool {
		return strings.Count(d.edit1.sh("journalctl --boot --unit 'mnt-*'"), "Dependency failed") >= len(volumes)
	})
	d.edit1.sh("mv /etc/causeway.away /etc/causeway")
	d.until("the workstation to say that it waits", func() bool {
		return strings.Contains(d.edit1.sh("journalctl --boot --unit 'causeway-*'"), "waiting ")
	})
	must(d.T, d.lab.Start("gateways"))
	time.Sleep(12 * time.Second) // long enough for them to refuse it
	d.restart("managers")
	d.until("the mounts to wait for the servers", func() bool {
		return strings.Count(d.edit1.sh("systemctl show --property SubState 'mnt-*'"), "=mounting") == len(volumes)
	})
	time.Sleep(3 * time.Second)
	d.restart("servers")
	d.awaitSystemd()
	d.check(d.edit1)
	d.edit(d.edit1)
}

// poweroff must write out even the files that were not synced, and those that programs save as they end, and free the volumes for the next workstation.
func (d *day) poweroff() {
	d.editing()
	d.stopEditing()
	d.saveAtExit(d.edit1)
	for _, v := range volumes {
		d.edit1.sh("systemctl is-active causeway-hold@" + v.name)
	}
	d.checkOwner(d.edit1)
	d.edit1.poweroff()
	for _, t := range d.latest() {
		if strings.Count(t.read(""), "\n") != 3 {
			d.Fatalf("a program could not save on %s as it ended: %s", t.name, t.read(".errors"))
		}
	}
	d.awaitFree()
	d.edit2.sh(d.each("connect"), fsck(), mountByHand())
	d.check(d.edit2)
}
