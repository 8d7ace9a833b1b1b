package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/lab"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/slowdisk"
)

// newMachines starts a lab of three processes, h1 to h3, with three disks each.
func newMachines(t *testing.T) *rig {
	return newRigWith(t, lab.Options{Servers: 9, Disks: 3, OneProcess: true})
}

func (r *rig) diskOf(server string) string { return filepath.Join(r.node(server).Dir, server) }

// ask returns what a path of a process's health port says, and whether that is a success.
func (r *rig) ask(process, path string) (text string, ok bool) {
	r.Helper()
	answer, err := (&http.Client{Timeout: 10 * time.Second}).Get("http://" + r.node(process).Health + path)
	r.must(err)
	defer func() { _ = answer.Body.Close() }()
	body, err := io.ReadAll(answer.Body)
	r.must(err)
	return string(body), answer.StatusCode == http.StatusOK
}

func (r *rig) awaitHealth(server, want string) {
	r.Helper()
	r.until(fmt.Sprintf("the health of %s to be %q", server, want), func() bool {
		text, _ := r.ask(server, "/healthz?server="+server)
		return strings.Contains(text, want)
	})
}

// awaitRelease waits until a server's process has nothing open on its disk.
func (r *rig) awaitRelease(server string) {
	r.Helper()
	descriptors, dir := fmt.Sprintf("/proc/%d/fd/*", r.node(server).PID), r.diskOf(server)
	r.until(server+" to let go of its disk", func() bool {
		open, _ := filepath.Glob(descriptors)
		return !slices.ContainsFunc(open, func(descriptor string) bool {
			path, _ := os.Readlink(descriptor)
			return strings.HasPrefix(path, dir)
		})
	})
}

// wantBlamedAtMost fails if a verdict has named any other node.
func (r *rig) wantBlamedAtMost(server string) {
	r.Helper()
	for _, d := range r.decisions() {
		named := slices.Concat(d.Servers, d.Gateways)
		if d.Action == "mark-down" && !slices.Equal(named, []string{server}) || d.Action == "fence" || d.Action == "sideline" && !slices.Contains(named, server) {
			r.Errorf("only %s had a fault: %+v", server, d)
		}
	}
}

// mountSlowDisk puts h1:1 on a disk that can hang.
func (r *rig) mountSlowDisk() *slowdisk.Disk {
	r.must(r.Lab.SetDisks("h1", "h1:2", "h1:3"))
	r.awaitRelease(hung)
	slow, err := slowdisk.Mount(r.diskOf(hung))
	if err != nil {
		r.Skipf("%v: run as root", err)
	}
	r.Cleanup(func() {
		slow.Cap(0)
		r.must(r.Lab.Kill("h1"))
		r.must(slow.Unmount())
	})
	r.must(r.Lab.SetDisks("h1", hung, "h1:2", "h1:3"))
	r.awaitHealth(hung, "ok")
	r.do("node undrain " + hung) // FUSE is unfit for a store
	return slow
}

const hung = "h1:1"

func TestAKilledProcessFreesItsHealthyDisksThoughOneHangs(t *testing.T) {
	r := newMachines(t)
	r.mountSlowDisk().Cap(slowdisk.Hung)
	r.awaitHealth(hung, "finishes none")
	healthy := r.diskOf("h1:2")
	r.must(syscall.Kill(r.node("h1").PID, syscall.SIGKILL))
	time.Sleep(3 * time.Second)
	known.Bug(t, known.Always, disk.IsLocked(healthy), "the dead process still has the lock of a healthy disk")
}

func TestAHungDiskHoldsUpNoOtherInItsProcess(t *testing.T) {
	r := newMachines(t)
	pid, slow := r.node(hung).PID, r.mountSlowDisk()
	r.calm()

	// Each volume is one unit. Those on the hung disk write enough to fill its share of memory and its window.
	var clients []load.Client
	groups := map[string]int{}
	for i := range 18 {
		v := r.create(admin.NewVolume{Name: fmt.Sprint("v", i), Size: 16 << 20, UnitSize: 16 << 20})
		c := r.Client(i, v, load.Workload{Mix: load.Small(0.5, 0), Depth: 4, Rate: 50})
		switch copies := strings.Join(r.units(v.Name())[0].Copies, " "); {
		case strings.Contains(copies, hung):
			c.Group, c.Workload = "hit", load.Workload{Mix: []load.Class{{Op: load.Write, Weight: 1, Size: 1 << 20}, {Op: load.Read, Weight: 1, Size: 1 << 20}}, Depth: 32, Rate: 20}
		case strings.Contains(copies, "h1:"):
			c.Group = "beside"
		default:
			continue
		}
		clients, groups[c.Group] = append(clients, c), groups[c.Group]+1
	}
	if groups["hit"] == 0 || groups["beside"] == 0 {
		t.Fatalf("the volumes were placed as %v", groups)
	}
	tr := &traffic{rig: r, clients: clients}
	var err error
	tr.Run, err = load.Start(t.Context(), load.Config{Clients: clients, Seed: 1})
	r.must(err)
	tr.flowing()

	began := time.Now()
	slow.Cap(slowdisk.Hung)
	r.awaitHealth(hung, "finishes none")
	tr.flowing()
	metrics, _ := r.ask("h1", "/metrics")
	for _, want := range []string{`causeway_bay_healthy{server="h1:1"} 0`, `causeway_bay_healthy{server="h1:2"} 1`, `causeway_server_reads_total{server="h1:3"}`} {
		if !strings.Contains(metrics, want) {
			t.Errorf("the metrics lack %s", want)
		}
	}

	// The process can give the disk up while it hangs, and stop and start another.
	t.Logf("through the hang, the longest waits were %v on that disk and %v beside it",
		tr.Window(began, time.Now(), "hit").LongestStall, tr.Window(began, time.Now(), "beside").LongestStall)
	r.must(r.Lab.SetDisks("h1", "h1:2", "h1:3"))
	r.awaitVerdict(cluster.VerdictDown)
	tr.flowing()
	r.wantBlamedAtMost(hung)
	r.must(r.Lab.SetDisks("h1", "h1:2"))
	r.awaitRelease("h1:3")
	r.must(r.Lab.SetDisks("h1", hung, "h1:2", "h1:3"))
	r.awaitHealth("h1:3", "ok")
	tr.flowing()

	slow.Cap(0)
	r.awaitHealth(hung, "ok")
	r.calm()
	tr.faultless()
	if now := r.node("h1").PID; now != pid {
		t.Errorf("the process was %d, and is %d", pid, now)
	}
	tr.Stop()
	r.must(r.Verify(t.Context(), clients))
}

func TestADiskIsReplacedWhileItsProcessServes(t *testing.T) {
	r := newMachines(t)
	const replaced = "h1:2"
	pid, dir := r.node(replaced).PID, r.diskOf(replaced)
	tr := r.startTraffic("v", 36)
	if r.copiesOn(replaced) == 0 {
		t.Fatal(replaced + " has no copy")
	}
	r.do("server --check --settings " + r.node("h1").Settings)
	began := time.Now()
	r.must(r.Lab.SetDisks("h1", "h1:1", "h1:3"))
	r.awaitRelease(replaced)
	r.awaitVerdict(cluster.VerdictDown)
	tr.flowing()
	t.Logf("the longest wait at its stop was %v", tr.Window(began, time.Now()).LongestStall)

	// Another server's disk is refused, and only that bay fails.
	r.must(os.Rename(dir, dir+".old"))
	r.must(os.Mkdir(dir, 0o700))
	boots, err := os.ReadFile(filepath.Join(r.diskOf("h2:1"), "boots"))
	r.must(err)
	r.must(os.WriteFile(filepath.Join(dir, "boots"), boots, 0o600))
	r.must(r.Lab.SetDisks("h1", "h1:1", replaced, "h1:3"))
	r.awaitHealth(replaced, "h2:1")
	r.awaitHealth("h1:1", "ok")
	r.refused("server --check --settings "+r.node("h1").Settings, "disks.dir")
	tr.flowing()

	r.must(r.Lab.SetDisks("h1", "h1:1", "h1:3"))
	r.awaitHealth(replaced, "no such disk")
	r.awaitRelease(replaced)
	r.must(os.RemoveAll(dir))
	r.must(r.Lab.SetDisks("h1", "h1:1", replaced, "h1:3", "h1:200"))
	r.awaitHealth(replaced, "ok")
	r.awaitHealth("h1:200", "ok")
	r.calm()
	tr.flowing()
	tr.faultless()
	r.wantBlamedAtMost(replaced)
	if now := r.node("h1").PID; now != pid {
		t.Errorf("the process was %d, and is %d", pid, now)
	}
	tr.Stop()
	r.must(r.Verify(t.Context(), tr.clients))
}

func TestAProcessWithSeveralDisksFailsAsOneMachine(t *testing.T) {
	r := newMachines(t)
	r.needCuts()
	tr := r.startTraffic("v", 36)
	for _, fault := range []struct {
		name       string
		begin, end func() error
	}{
		{"a kill", func() error { return r.Lab.Kill("h1") }, func() error { return r.Lab.Start("h1") }},
		{"a stop", func() error { return r.Lab.Stop("h2") }, func() error { return r.Lab.Start("h2") }},
		{"a pause", func() error { return r.Lab.Pause("h3") }, func() error { return r.Lab.Resume("h3") }},
		{"isolation", func() error { return r.Lab.Cut("h1", "all", lab.Fault{}) }, r.Lab.HealAll},
		{"a cut from the gateways", func() error { return r.Lab.Cut("h2", "gateways", lab.Fault{}) }, r.Lab.HealAll},
	} {
		began := time.Now()
		r.must(fault.begin())
		r.await("a verdict after "+fault.name, func(s admin.Status) bool { return len(s.Verdicts) > 0 })
		tr.flowing()
		t.Logf("the longest wait at %s was %v", fault.name, tr.Window(began, time.Now()).LongestStall)
		r.must(fault.end())
		r.calm()
		tr.faultless()
	}
	tr.check()
}
