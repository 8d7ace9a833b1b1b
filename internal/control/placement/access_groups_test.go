package placement

import (
	"fmt"
	"slices"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

func setGroup(name string, members ...string) Command {
	return Command{ChangeGroup: &ChangeGroup{Name: name, Add: members, Replace: true}}
}

func createFor(name string, writers ...string) Command {
	c := create(name, 1)
	c.CreateVolume.Writers = writers
	return c
}

func numberedNames(n, length int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprintf("w%0*d", length-1, i))
	}
	return names
}

func (f *fixture) expectLists(volume string, readers, writers []string) {
	f.t.Helper()
	if v := f.VolumeNamed(volume); !slices.Equal(v.Readers, readers) || !slices.Equal(v.Writers, writers) {
		f.t.Errorf("%s has readers %q and writers %q, want %q and %q", volume, v.Readers, v.Writers, readers, writers)
	}
}

func TestAListKeepsItsGroupsThroughEdits(t *testing.T) {
	f := newFixture(t, 2, 2, 0)
	f.refuse(createFor("v", "@g"), "no group")
	f.must(setGroup("g"))
	f.must(createFor("v", "@g"))
	f.expectLists("v", []string{cluster.Nobody}, nil)
	f.must(editAccess(AccessEdit{AddReaders: []string{"b"}}))
	f.must(setGroup("g", "a", "b"))
	f.expectLists("v", []string{"b"}, []string{"a"})
	f.refuse(editAccess(AccessEdit{Remove: []string{"a"}}), "neither list")
	f.must(editAccess(AccessEdit{Remove: []string{"@g"}}))
	f.must(setGroup("g", "c"))
	f.expectLists("v", []string{"b"}, nil)
	f.must(Command{ChangeGroup: &ChangeGroup{Name: "g", Delete: true}})
	f.refuse(Command{ChangeGroup: &ChangeGroup{Name: "g", Add: []string{"a"}}}, "no group")
}

func TestGroupsAreRefusedPastTheirLimits(t *testing.T) {
	f := newFixture(t, 2, 2, 0)
	f.refuse(setGroup("a b"), "cannot name")
	f.refuse(setGroup("g", "@h"), "member of another")
	f.refuse(setGroup("g", "10.0.0.1"), "is an address")
	f.refuse(setGroup("g", numberedNames(maxAccess+1, 8)...), "may have 1024 members")
	f.must(setGroup("g"))
	f.must(createFor("v", "@g", "one-more"))
	f.refuse(setGroup("g", numberedNames(maxAccess, 8)...), "volume v names this group")
	for i := range 40 {
		f.must(createFor(fmt.Sprint("v", i), "@g"))
	}
	long := numberedNames(1000, 250)
	f.refuse(setGroup("g", long...), "8.0 MiB")
	f.must(setGroup("h", long...))
	f.must(setGroup("i", long...))
	f.refuse(setGroup("j", long...), "512 KiB")
}

func TestASecondRestoreBringsTheChangeOfAGroupThatTheFirstMissed(t *testing.T) {
	for _, changedSince := range []bool{false, true} {
		f := newFixture(t, 3, 6, 0)
		f.must(setGroup("g", "kept", "removed"))
		f.must(createFor("v", "@g"))
		backup, before := f.Snapshot(), f.disks()
		f.must(setGroup("g", "added", "kept"))
		bystander := f.servers()[slices.IndexFunc(f.servers(), func(n *Node) bool { return len(f.Held(n.ID)) == 0 })].Name
		witness := f.disks()[bystander]
		f.restore(backup, before, bystander)
		f.expectLists("v", nil, []string{"kept", "removed"})
		want := []string{"added", "kept"}
		if changedSince {
			f.must(setGroup("g", "kept", "later", "removed"))
			want = []string{"kept"}
		}
		all := f.disks()
		all[bystander] = witness
		f.restore(backup, all)
		f.expectLists("v", nil, want)
	}
}

// It changes a group of 100 on 9,000 volumes, and reports the delta that a gateway gets.
func BenchmarkChangeGroup(b *testing.B) {
	f := newFixture(b, 3, 12, 0)
	members := numberedNames(100, 8)
	f.must(setGroup("g", members...))
	for i := range 9000 {
		f.Apply(f.placed(createFor(fmt.Sprint("v", i), "@g")))
	}
	for b.Loop() {
		if err := f.Apply(new(setGroup("g", members...))).Err; err != nil {
			b.Fatal(err)
		}
	}
	delta, _ := f.Delta(0, f.Epoch()-1)
	b.ReportMetric(float64(len(wire.Marshal(delta))), "delta-bytes")
}
