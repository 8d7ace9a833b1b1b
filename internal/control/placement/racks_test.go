package placement

import (
	"strings"
	"testing"

	"causeway/internal/cluster"
)

func (f *fixture) startAt(name, rack, addr string) Command {
	c := f.start(name, rack)
	c.Join.Addr = addr
	return c
}

// released returns a command as release dfbefa1 logged it.
func released(t *testing.T, c Command) Command {
	entry := c.Encode()
	entry[0] = 1
	decoded, err := Decode(entry)
	if err != nil {
		t.Fatal(err)
	}
	return *decoded
}

func TestARackTypedAnotherWayIsRefused(t *testing.T) {
	for _, c := range []struct {
		first, second string
		same          bool
	}{
		{"r1", "R1", true}, {"r1", "r01", true}, {"r1", "r-1", true}, {"r1", "r 1", true}, {"r1", "r1.", true}, {"r0", "R00", true},
		{"row-a_rack.7", "RowARack007", true}, {"r1-1", "r1_01", true},
		{"r1", "r10", false}, {"r1-1", "r11", false}, {"r1-12", "r11-2", false}, {"r0", "r", false}, {"a1", "b1", false},
	} {
		f := newFixture(t, 1, 0, 0)
		f.must(f.start("s1", c.first))
		if second := f.start("s2", c.second); c.same {
			f.refuse(second, "set its rack to "+c.first)
			f.must(f.start("s1", c.second)) // a rack's only server may respell it
		} else {
			f.must(second)
		}
		if warnings := f.RackWarnings(); len(warnings) > 0 {
			t.Errorf("%v: %v", c, warnings)
		}
	}
}

func TestAMachineIsInOneRack(t *testing.T) {
	for _, c := range []struct {
		first, second string
		same          bool
	}{
		{"10.0.0.1:1", "10.0.0.1:2", true}, {"10.0.0.1:1", "10.0.0.1:1", true}, {"10.0.0.1:1", "[::ffff:10.0.0.1]:2", true},
		{"[fd00::1]:1", "[FD00:0::01]:2", true}, {"store1.example.com:1", "Store1.example.com.:2", true},
		{"10.0.0.1:1", "10.0.0.2:1", false}, {"127.0.0.1:1", "127.0.0.1:2", false}, {"[::1]:1", "[::1]:2", false}, {"localhost:1", "localhost:2", false},
	} {
		f := newFixture(t, 1, 0, 0)
		f.must(f.startAt("s1", "r1", c.first))
		f.must(f.startAt("g1", "", c.second))
		if c.same {
			f.refuse(f.startAt("s2", "r2", c.second), "one machine could hold both copies")
			f.must(f.startAt("s2", "r1", c.second))
			f.refuse(f.startAt("s2", "r2", c.second), "stop s1 first")
		} else {
			f.must(f.startAt("s2", "r2", c.second))
		}
	}
}

func TestMachinesMaySwapAddressesAndChangeRacks(t *testing.T) {
	f := newFixture(t, 1, 0, 0)
	f.must(f.startAt("s1", "r1", "10.0.0.1:1"))
	f.must(f.startAt("s2", "r2", "10.0.0.2:1"))
	f.must(f.startAt("s1", "r1", "10.0.0.2:1"))
	f.must(f.startAt("s2", "r2", "10.0.0.1:1"))

	f.must(f.startAt("s3", "r2", "10.0.0.1:2"))
	f.must(react(Reaction{Settle: &cluster.Verdict{Kind: cluster.VerdictDown, Servers: []cluster.NodeID{3}}}))
	f.must(f.startAt("s2", "r3", "10.0.0.1:1"))
	f.refuse(f.startAt("s3", "r2", "10.0.0.1:2"), "set its rack to r3")
	f.must(f.startAt("s3", "r3", "10.0.0.1:2"))
	if warnings := f.RackWarnings(); len(warnings) > 0 {
		t.Error(warnings)
	}
}

func TestRacksThatTheReleaseAdmittedStillOpenAndAreToldOf(t *testing.T) {
	f := newFixture(t, 1, 0, 0)
	both := func() []Command {
		return []Command{f.startAt("s1", "r1", "10.0.0.1:1"), f.startAt("s2", "R1", "10.0.0.1:2")}
	}
	for _, c := range both() {
		f.must(released(t, c))
	}
	f.must(create("a", 2))
	for _, c := range both() {
		f.must(c)
	}
	f.refuse(f.startAt("s3", "r01", "10.0.0.3:1"), "would count as two racks")
	if told := strings.Join(f.RackWarnings(), "\n"); !strings.Contains(told, "R1 and r1 look like one") || !strings.Contains(told, "10.0.0.1 has servers in the racks") {
		t.Errorf("told %q", told)
	}
	f.BeginRestore()
	f.must(f.rebuildFrom(both()...))
}

// rebuildFrom ends a restore with servers that hold nothing.
func (f *fixture) rebuildFrom(joins ...Command) Command {
	var r RestoreRequest
	for _, c := range joins {
		in := Inventory{From: c.Join.From}
		in.Join = c.Join.Join
		in.Join.Cluster = 7
		r.Servers = append(r.Servers, in)
	}
	return f.finish(r)
}

func TestARestoreChecksRacks(t *testing.T) {
	f := newFixture(t, 2, 2, 0)
	f.BeginRestore()
	f.do(Command{}) // the new log's first stamp
	s1, s2 := f.startAt("s1", "r1", "10.0.0.1:1"), f.startAt("s2", "r2", "10.0.0.2:1")
	f.refuse(f.rebuildFrom(s1, f.startAt("s2", "R1", "10.0.0.2:1")), "set its rack to r1")
	f.refuse(f.rebuildFrom(s1, s2, f.startAt("s3", "R2", "10.0.0.3:1"), f.startAt("s4", "R2", "10.0.0.4:1")), "set its rack to r2")
	f.refuse(f.rebuildFrom(s1, s2, f.startAt("s3", "r3", "10.0.0.2:2")), "one machine could hold both copies")
	f.must(f.rebuildFrom(s1, s2, f.startAt("s3", "r2", "10.0.0.2:2")))
}
