package workstation

import (
	"os"
	"path/filepath"
	"testing"

	"causeway/internal/cluster"
)

func TestARelativeSocketPathIsAnotherPlaceInEachFolder(t *testing.T) {
	o := Options{Listen: "unix:v.sock"}
	t.Chdir(t.TempDir())
	first, restarted := o.place(), o.place()
	t.Chdir(t.TempDir())
	twin := o.place()
	if first != restarted || first == twin {
		t.Errorf("an attach has the place %v, its restart %v, and one in another folder %v", first, restarted, twin)
	}
}

func TestHostsWithOneNameAreTwoPlaces(t *testing.T) {
	defer func(usual string) { machineIDFile = usual }(machineIDFile)
	machineIDFile = filepath.Join(t.TempDir(), "machine-id")
	placeOn := func(machine string) cluster.Nonce {
		if err := os.WriteFile(machineIDFile, []byte(machine), 0o600); err != nil {
			t.Fatal(err)
		}
		return Options{Listen: "unix:/run/v.sock"}.place()
	}
	first, other, rebooted := placeOn("a\n"), placeOn("b\n"), placeOn("a\n")
	if first != rebooted || first == other {
		t.Errorf("an attach has the place %v, its reboot %v, and one on another host %v", first, rebooted, other)
	}
}
