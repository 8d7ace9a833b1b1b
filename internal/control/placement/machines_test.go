package placement

import (
	"strings"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

func TestAMachineWithTwoAddressesIsInOneRack(t *testing.T) {
	f := newFixture(t, 1, 0, 0)
	on := func(machine uint64, name, rack, addr string) Command {
		c := f.startAt(name, rack, addr)
		c.Join.Kernel = machine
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

// onSystem is a server's start in one boot of an installed system.
func (f *fixture) onSystem(system, boot uint64, name, rack, addr string) Command {
	c := f.startAt(name, rack, addr)
	c.Join.System, c.Join.Kernel = system, boot
	return c
}

func (f *fixture) findDown(name string) {
	f.must(react(Reaction{Action: ActionDown, Settle: &cluster.Verdict{Kind: cluster.VerdictDown, Servers: []cluster.NodeID{f.Named(name).ID}}}))
}

func TestAMachineIsKnownAfterItsReboot(t *testing.T) {
	f := newFixture(t, 1, 0, 0)
	f.must(f.onSystem(7, 1, "s1", "r1", "10.0.0.1:1"))
	f.findDown("s1")
	f.reload()
	f.refuse(f.onSystem(7, 3, "s2", "r2", "10.9.0.1:1"), "set its rack to r1")
	f.must(f.onSystem(7, 3, "s2", "r1", "10.9.0.1:1"))
	f.must(f.onSystem(9, 5, "s3", "r2", "10.0.0.3:1"))
	f.must(f.onSystem(7, 3, "lab", "r3", "127.0.0.1:1"))
}

// asRelease5 applies a command as an entry of format 5.
func asRelease5(c Command) Command {
	c.format = 5
	return c
}

// withClones has s1 and s2, clones in two racks that an earlier release admitted.
func withClones(t *testing.T) *fixture {
	f := newFixture(t, 1, 0, 0)
	f.must(asRelease5(f.onSystem(7, 1, "s1", "r1", "10.0.0.1:1")))
	f.must(asRelease5(f.onSystem(7, 3, "s2", "r2", "10.0.0.2:1")))
	return f
}

func TestServersThatAnEarlierReleaseAdmittedNeedNoIDOfTheirOwn(t *testing.T) {
	f := withClones(t)
	f.must(asRelease5(f.onSystem(0, 5, "s3", "r3", "10.0.0.3:1")))
	f.findDown("s1")
	f.must(f.onSystem(7, 9, "s2", "r2", "10.0.0.2:1"))
	f.must(f.onSystem(wire.NoSystem, 11, "s3", "r3", "10.0.0.3:1"))
	f.must(create("v", 1))
}

func TestAMachineIsKnownAfterItsRebootThoughClonesShareItsID(t *testing.T) {
	f := withClones(t)
	f.findDown("s1")
	f.refuse(f.onSystem(7, 5, "s3", "r2", "10.9.0.1:1"), "set its rack to r1")
}

func TestANewServerNeedsAMachineIDExceptOnLoopback(t *testing.T) {
	f := newFixture(t, 1, 0, 0)
	f.refuse(f.onSystem(wire.NoSystem, 1, "s1", "r1", "10.0.0.1:1"), "set machine_id")
	f.must(f.onSystem(wire.NoSystem, 1, "s1", "r1", "127.2.0.1:1"))
	f.must(f.onSystem(wire.NoSystem, 1, "s2", "r2", "127.2.0.2:1"))
}

func TestAServerThatMovesToAnotherRacksMachineIsNoSecondRack(t *testing.T) {
	f := newFixture(t, 1, 0, 0)
	start := func(machine uint64, name, rack, addr string) {
		c := f.startAt(name, rack, addr)
		c.Join.Kernel = machine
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

func TestMachinesNamesAreChecked(t *testing.T) {
	f := newFixture(t, 1, 0, 0)
	on := func(machine string, kernel uint64, name, rack, addr string) Command {
		c := f.startAt(name, rack, addr)
		c.Join.MachineName, c.Join.Kernel = machine, kernel
		return c
	}
	f.must(on("h1", 1, "s1", "r1", "10.0.0.1:1"))
	f.refuse(on("h1", 2, "s2", "r2", "10.0.0.2:1"), "correct its rack or its machine")
	f.must(on("h3", 1, "s3", "r1", "10.0.0.3:1"))
	if warnings := f.MachineWarnings(); len(warnings) != 1 || !strings.Contains(warnings[0], "s1, s3 run on one machine") {
		t.Error(warnings)
	}
	f.must(on("h1", 1, "s3", "r1", "10.0.0.3:1"))
	if warnings := f.MachineWarnings(); len(warnings) > 0 || f.Named("s1").Machine() != f.Named("s3").Machine() {
		t.Error(warnings, f.Named("s3").Machine())
	}
}
