package lab

import (
	"bufio"
	"errors"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"causeway/internal/cluster"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Errorf("got %v, want an error with %q", err, text)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for start := time.Now(); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatal("still waiting for", what)
		}
	}
}

func up(t *testing.T, o Options) *Lab {
	t.Helper()
	l, err := Up(t.Context(), o)
	check(t, err)
	t.Cleanup(func() { check(t, l.Down()) })
	return l
}

func one(t *testing.T, l *Lab, name string) Node {
	t.Helper()
	nodes, err := l.Select(name)
	check(t, err)
	return nodes[0]
}

func dial(address string) error {
	conn, err := net.DialTimeout("tcp", address, 30*time.Second)
	if err == nil {
		err = conn.Close()
	}
	return err
}

// downKeepingPorts stops a lab, and keeps the labs of other tests from choosing its ports. It can still take them back itself.
func downKeepingPorts(t *testing.T, l *Lab) {
	t.Helper()
	info, err := l.Info()
	check(t, err)
	addresses := []string{strings.Trim(strings.TrimPrefix(info.Web, "http:"), "/")}
	for _, n := range info.Nodes {
		addresses = append(addresses, n.Health, n.Admin, n.NBD, n.Link)
	}
	check(t, l.Down())
	for _, address := range slices.DeleteFunc(addresses, func(a string) bool { return a == "" }) {
		p, err := tryBind(int(netip.MustParseAddrPort(address).Port()), true)
		check(t, err)
		p.refuse()
		check(t, p.reuse(1))
		t.Cleanup(func() { check(t, p.file.Close()) })
	}
}

func TestSelect(t *testing.T) {
	p, err := Options{}.newPlan(directory(t.TempDir()))
	check(t, err)
	all := p.describe("").Nodes
	for text, want := range map[string]string{
		"s1": "s1", "g1-2": "g1 g2", "s5-s6": "s5 s6", "r2": "s2 s5", "r2-3": "s2 s3 s5 s6",
		"managers": "m1 m2 m3", "G3, s1,s1": "s1 g3",
	} {
		nodes, err := Select(all, text)
		check(t, err)
		var names []string
		for _, n := range nodes {
			names = append(names, n.Name)
		}
		if got := strings.Join(names, " "); got != want {
			t.Errorf("%q selects %s, want %s", text, got, want)
		}
	}
	for text, want := range map[string]string{"": "names no nodes", "s1,": "names no nodes", "s1-g2": "names no nodes", "s3-1": "backwards", "g1-40": "no g4", "r4": "no r4"} {
		_, err := Select(all, text)
		wantError(t, err, want)
	}
}

func TestProcessFaults(t *testing.T) {
	t.Parallel()
	l := up(t, Options{Dir: filepath.Join(t.TempDir(), strings.Repeat("long ", 40), `it's "odd" %s é`)})
	g := one(t, l, "g1")

	check(t, l.Kill("g1"))
	if err := dial(g.NBD); !errors.Is(err, syscall.ECONNREFUSED) || one(t, l, "g1").PID != 0 {
		t.Errorf("a killed gateway's port gave %v", err)
	}
	wantError(t, l.Pause("g1"), "not running")
	check(t, l.Start("g1"))
	check(t, dial(g.NBD))

	s := one(t, l, "s1")
	check(t, syscall.Kill(s.PID, syscall.SIGKILL))
	check(t, os.RemoveAll(s.Dir))
	check(t, l.Start("s1"))
	check(t, l.WaitJoined(t.Context(), "s1"))
	if again := one(t, l, "s1"); again.PID == 0 || again.PID == s.PID {
		t.Errorf("s1 was process %d and is now %d", s.PID, again.PID)
	}

	check(t, os.WriteFile(filepath.Join(s.Dir, "data"), nil, 0o600))
	check(t, l.Wipe("s1"))
	if left, err := os.ReadDir(s.Dir); err != nil || len(left) > 0 || one(t, l, "s1").PID != 0 {
		t.Errorf("a wipe left %v, %v", left, err)
	}

	check(t, l.Pause("s2,s3"))
	check(t, l.Resume("s3"))
	s2 := one(t, l, "s2")
	if !s2.Paused || one(t, l, "s3").Paused {
		t.Error("only s2 should be paused")
	}
	check(t, l.Down())
	if err := syscall.Kill(s2.PID, 0); err != syscall.ESRCH {
		t.Errorf("the paused node outlived the lab: %v", err)
	}
	if err := l.Kill("s1"); !errors.Is(err, ErrNotRunning) {
		t.Errorf("acting on a stopped lab gave %v", err)
	}
}

func TestRestartKeepsShapeAndPorts(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	l := up(t, Options{Dir: dir, Managers: 1, Servers: 2, Gateways: 1})
	_, err := Up(t.Context(), Options{Dir: dir})
	wantError(t, err, "already running")
	added, err := l.Add(cluster.Gateway, "")
	check(t, err)
	check(t, l.WaitJoined(t.Context(), added.Name))
	check(t, l.Remove("g1"))
	wantError(t, l.Remove("g2"), "no gateway")
	downKeepingPorts(t, l)

	moved := filepath.Join(t.TempDir(), "moved")
	check(t, os.Rename(dir, moved))
	var warnings []string
	l = up(t, Options{Dir: moved, Servers: 9, Warn: func(w string) { warnings = append(warnings, w) }})
	nodes, err := l.Nodes()
	check(t, err)
	if len(nodes) != 4 || nodes[3].Name != "g2" || nodes[3].NBD != added.NBD || len(warnings) == 0 {
		t.Errorf("restarted as %+v with warnings %q", nodes, warnings)
	}
}

func TestTakenPortMovesAlone(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	l := up(t, Options{Dir: dir})
	before := one(t, l, "g1")
	downKeepingPorts(t, l)
	rival, err := net.Listen("tcp", before.NBD)
	check(t, err)
	defer func() { check(t, rival.Close()) }()
	var warnings []string
	after := one(t, up(t, Options{Dir: dir, Warn: func(w string) { warnings = append(warnings, w) }}), "g1")
	if after.NBD == before.NBD || after.Link != before.Link || len(warnings) != 1 {
		t.Errorf("%+v became %+v, with warnings %q", before, after, warnings)
	}
}

func TestLabEndsWithItsOwner(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	owner := exec.Command(os.Args[0], "up", dir)
	out, err := owner.StdoutPipe()
	check(t, err)
	check(t, owner.Start())
	_, err = bufio.NewReader(out).ReadString('\n')
	check(t, errors.Join(err, owner.Process.Kill()))
	_ = owner.Wait()
	l, err := Open(dir)
	check(t, err)
	lock, err := l.dir.lock(time.Minute)
	check(t, err)
	check(t, lock.Close())
}

func TestSupervisorCrashLeavesNothing(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	l := up(t, Options{Dir: dir, Detach: true})
	check(t, l.Pause("s1"))
	status, err := os.ReadFile("/proc/" + strconv.Itoa(one(t, l, "s1").PID) + "/status")
	check(t, err)
	parent, err := strconv.Atoi(string(regexp.MustCompile(`PPid:\s(\d+)`).FindSubmatch(status)[1]))
	check(t, err)
	check(t, syscall.Kill(parent, syscall.SIGKILL))
	check(t, l.Down()) // returns only when every node has let go of the lock
	if n := one(t, l, "s1"); n.PID != 0 {
		t.Errorf("s1 is still listed as process %d", n.PID)
	}
	up(t, Options{Dir: dir})
}

func TestUpRefusesBeforeWriting(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new")
	for want, o := range map[string]Options{"different racks": {Racks: 1}, "cannot fill": {Racks: 7}, "managers": {Managers: 9}, "at most": {Servers: 1 << 40}} {
		o.Dir = dir
		_, err := Up(t.Context(), o)
		wantError(t, err, want)
	}
	if !absent(dir) {
		t.Error("a refused lab left a folder")
	}
	dir = t.TempDir()
	check(t, os.WriteFile(filepath.Join(dir, "cluster.toml"), nil, 0o600))
	_, err := Up(t.Context(), Options{Dir: dir})
	wantError(t, err, "not a lab's")
}
