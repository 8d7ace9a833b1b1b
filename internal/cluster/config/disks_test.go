package config

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"causeway/internal/cluster"
)

const twoDisks = `disks = [
  { bay = 7, dir = "b", capacity = "1TB" },
  { bay = 2, dir = "a" },
]`

var machineFile = strings.Replace(serverFile, `dir = "data"`, twoDisks, 1)

func TestEachListedDiskHasAServersSettings(t *testing.T) {
	n, err := load(t, cluster.Server, machineFile)
	if err != nil {
		t.Fatal(err)
	}
	a, b := n.Servers()[0], n.Servers()[1]
	if a.Self.Name != "s1:2" || filepath.Base(a.Dir) != "a" || a.CapacityBytes != 12e12 || b.Self.Name != "s1:7" || b.CapacityBytes != 1e12 {
		t.Errorf("the servers are %+v and %+v", a, b)
	}
	if blamed := a.Blame("dir", errors.New("bad")).Error(); !strings.HasSuffix(blamed, ":6: disks.dir: bad") {
		t.Error(blamed)
	}
	n, err = load(t, cluster.Server, strings.Replace(machineFile, twoDisks, "disks = []", 1))
	if err != nil || !n.HasBays() || len(n.Servers()) > 0 {
		t.Errorf("an empty list gives %v", err)
	}
}

func TestABadDiskIsNamedWithItsLine(t *testing.T) {
	for _, c := range []struct{ old, with, want string }{
		{"bay = 2", "bay = 7", ":6: disks.bay: bay 7 is listed twice"},
		{"bay = 2", "bay = 256", ":6: disks.bay: give each disk a number"},
		{"bay = 2,", "", ":6: disks.bay: give each disk a number"},
		{`"a"`, `"./b/"`, "b is listed twice"},
		{`, dir = "a"`, "", ":6: disks.dir: missing"},
		{`"1TB"`, `"1MB"`, ":5: disks.capacity: 1MB leaves no space"},
		{"disks =", "dir = \"c\"\ndisks =", ":4: dir: each of the disks has its own"},
	} {
		if _, err := load(t, cluster.Server, strings.Replace(machineFile, c.old, c.with, 1)); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %q: got %v, want %q", c.with, err, c.want)
		}
	}
}

func TestAReloadChangesOnlyTheDisks(t *testing.T) {
	running, err := load(t, cluster.Server, machineFile)
	if err != nil {
		t.Fatal(err)
	}
	for text, allowed := range map[string]bool{
		strings.Replace(machineFile, "bay = 2", "bay = 3", 1): true,
		strings.Replace(machineFile, "12TB", "13TB", 1):       true,
		strings.Replace(machineFile, "r1", "r2", 1):           false,
		serverFile: false,
	} {
		if err := os.WriteFile(running.Path(), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		now, err := LoadNode(running.Path(), cluster.Server)
		if err != nil {
			t.Fatal(err)
		}
		if err := running.CheckReload(now); allowed != (err == nil) {
			t.Errorf("got %v for\n%s", err, text)
		}
	}
}
