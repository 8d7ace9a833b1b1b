package placement

import (
	"strings"
	"testing"

	"causeway/internal/testbed/known"
)

func TestAMachineWithTwoAddressesIsInOneRack(t *testing.T) {
	f := newFixture(t, 1, 0, 0)
	on := func(machine uint64, name, rack, addr string) Command {
		c := f.startAt(name, rack, addr)
		c.Join.Machine = machine
		return c
	}
	f.must(on(1, "s1", "r1", "10.0.0.1:1"))
	f.refuse(on(1, "s2", "r2", "10.9.0.1:1"), "set its rack to r1")
	f.must(on(1, "s2", "r1", "10.9.0.1:1"))
	f.refuse(on(1, "s2", "r2", "10.9.0.1:1"), "set its rack to r1")
	f.must(on(3, "s3", "r2", "10.0.0.3:1"))
	f.must(on(1, "lab", "r3", "127.0.0.1:1"))
	if warnings := f.RackWarnings(); len(warnings) > 0 {
		t.Fatal(warnings)
	}

	// One that the log already has must still serve its data.
	f.must(on(1, "s3", "r2", "10.0.0.3:1"))
	if warnings := f.RackWarnings(); len(warnings) != 1 || !strings.Contains(warnings[0], "racks r1 and r2") {
		t.Error(warnings)
	}
}

func TestAMachineIsKnownAfterItsReboot(t *testing.T) {
	f := newFixture(t, 1, 0, 0)
	first, second := f.startAt("s1", "r1", "10.0.0.1:1"), f.startAt("s2", "r2", "10.9.0.1:1")
	first.Join.Machine, second.Join.Machine = 1, 3 // two boots of one machine
	f.must(first)
	known.Bug(t, known.Always, f.do(second).Err == nil, "a server joins another rack before its neighbour has run since the reboot")
}

func TestAServerThatMovesToAnotherRacksMachineIsNoSecondRack(t *testing.T) {
	f := newFixture(t, 1, 0, 0)
	start := func(machine uint64, name, rack, addr string) {
		c := f.startAt(name, rack, addr)
		c.Join.Machine = machine
		f.must(c)
	}
	start(1, "s1", "r1", "10.0.0.1:1")
	start(2, "s2", "r2", "10.0.0.2:1")
	f.must(create("old", 1))
	start(1, "s2", "r2", "10.0.0.2:1")
	if f.Named("s1").Draining || !f.Named("s2").Draining {
		t.Error("s2 alone should be drained, since a unit has both copies on the machine")
	}
	f.must(Command{Drain: &Switch{Name: "s2"}})
	f.refuse(create("new", 1), "two racks")
	start(2, "s2", "r2", "10.0.0.2:1")
	f.must(create("new", 1))
}
