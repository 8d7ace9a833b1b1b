package placement

import (
	"testing"

	"causeway/internal/testbed/known"
)

func TestAtLevel6ARepeatedMaintenanceIsRecorded(t *testing.T) {
	f := withVolumeAtLevel6(t)
	on := Command{Maintain: &Maintain{Servers: []string{"s1"}, On: true}}
	f.must(on)
	first := f.Epoch()
	f.must(on)
	known.Bug(t, known.Always, f.Epoch() == first, "nothing tells `maintenance off` that a second reboot is coming")
}
