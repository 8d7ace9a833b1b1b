package placement

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"causeway/internal/cluster"
)

// setLists takes what lists does.
func setLists(text string) Command {
	v := lists(text)
	return Command{SetAccess: &SetAccess{Name: "v", Readers: v.Readers, Writers: v.Writers}}
}

func callerAt(name, addr string) cluster.Caller {
	return cluster.NewCaller(cluster.Credential{Identity: cluster.Identity{Name: name}}, netip.MustParseAddr(addr))
}

func (f *fixture) mayWrite(c cluster.Caller) bool {
	_, write := f.VolumeNamed("v").Grants(c, cluster.Revocations{})
	return write
}

func (f *fixture) withGroups() *fixture {
	f.must(setGroup("staff", "a", "b"))
	f.must(setGroup("interns", "a"))
	f.must(setGroup("floor", "10.1.0.0/16"))
	f.must(setGroup("guests", "10.1.2.3/16"))
	return f
}

func TestTheClosestEntryDecides(t *testing.T) {
	f := withVolume(t, false, 1).withGroups()
	for text, want := range map[string]bool{
		"@staff;@interns": false, "@interns;@staff": false, "@staff;a": false, "a;@staff": true, "a;a": true,
		"@staff;@floor": true, "@floor;@staff": false, "@floor;@guests": false, "@floor;10.0.0.0/8": true, "10.0.0.0/8;@floor": false,
	} {
		f.must(setLists(text))
		if got := f.mayWrite(callerAt("a", "10.1.0.1")); got != want {
			t.Errorf("with %q, the right to write is %v", text, got)
		}
	}
}

func TestNoRemovalGivesARight(t *testing.T) {
	f, random := withVolume(t, false, 1), rand.New(rand.NewPCG(1, 1))
	members := []string{"a", "b", "c", "10.0.0.0/8", "10.1.0.0/16", "10.1.2.3/16", "10.1.1.0/24"}
	entries := append(slices.Clone(members), "@g", "@h")
	some := func(from []string) []string {
		return slices.DeleteFunc(slices.Clone(from), func(string) bool { return random.IntN(3) > 0 })
	}
	var refused, done int
	for range 3000 {
		g, readers, writers := some(members), some(entries), some(entries)
		f.must(setLists(""))
		f.must(setGroup("g", g...))
		f.must(setGroup("h", some(members)...))
		f.must(Command{SetAccess: &SetAccess{Name: "v", Readers: readers, Writers: writers}})
		before := *f.VolumeNamed("v")
		removal := []Command{
			editAccess(AccessEdit{Remove: distinct(some(slices.Concat(readers, writers))), Closes: true}),
			{ChangeGroup: &ChangeGroup{Name: "g", Remove: some(g)}},
			setGroup("g", some(g)...),
		}[random.IntN(3)]
		if f.do(removal).Err != nil {
			refused++
			continue
		}
		done++
		for _, name := range []string{"", "a", "b", "c"} {
			for _, addr := range []string{"10.1.1.1", "10.1.2.1", "10.2.0.1", "192.0.2.1"} {
				read, wrote := before.Grants(callerAt(name, addr), cluster.Revocations{})
				reads, writes := f.VolumeNamed("v").Grants(callerAt(name, addr), cluster.Revocations{})
				if reads && !read || writes && !wrote {
					t.Fatalf("%q at %s gained a right, from %+v to %+v", name, addr, before, f.VolumeNamed("v"))
				}
			}
		}
	}
	if done < refused {
		t.Errorf("%d removals were refused, and only %d done", refused, done)
	}
}

func TestARemovalThatLetsAReaderWriteMustSaySo(t *testing.T) {
	f := withVolume(t, false, 1).withGroups()
	f.must(setLists("@staff;@interns"))
	f.refuse(editAccess(AccessEdit{Remove: []string{"@interns"}}), "let it write by the entry @staff")
	f.refuse(editAccess(AccessEdit{Remove: []string{"@interns"}, AddWriters: []string{"@staff"}}), "let it write by the entry @staff")
	f.must(editAccess(AccessEdit{Remove: []string{"@interns"}, AddWriters: []string{"a"}}))
	f.must(setLists("@floor;@interns"))
	f.refuse(setGroup("interns"), "by the entry @floor, from 10.1.0.0/16")
	f.must(Command{ChangeGroup: &ChangeGroup{Name: "interns", Replace: true, LetWrite: true}})
}

func TestWhoIsStillAdmitted(t *testing.T) {
	f := withVolume(t, false, 1).withGroups()
	for text, want := range map[string]string{
		"b;c":              "[]",
		"@staff;":          "[{v a @staff  true}]",
		"b;@interns":       "[{v a @interns  false}]",
		"@floor;0.0.0.0/0": "[{v 10.1.1.0/24 @floor  true} {v a @floor 10.1.0.0/16 true}]",
	} {
		f.must(setLists(text))
		if got := fmt.Sprint(f.StillAdmitted([]cluster.VolumeID{1}, []string{"@interns", "10.1.1.0/24"}, nil)); got != want {
			t.Errorf("with %q: got %s, want %s", text, got, want)
		}
	}
}

func TestTheUpgradeHoldsGroupsOfReadersToReading(t *testing.T) {
	f, intern := withVolumeAtLevel6(t).withGroups(), callerAt("a", "10.1.0.1")
	f.must(setLists("@staff;a"))
	f.must(editAccess(AccessEdit{Remove: []string{"a"}, AddReaders: []string{"@interns"}})) // as level 6 applied it
	f.expectLists("v", []string{"a"}, []string{"a", "b"})
	for _, n := range f.p.Nodes {
		n.Release = cluster.Release{Version: "ca46262b", Oldest: 6, Newest: 7}
	}
	f.volumes[1].Ownership.Owner = &cluster.Writer{Identity: "a", Caller: intern}
	f.refuse(Command{Level: 7}, "would cut off a from volume v")
	f.volumes[1].Ownership.Owner = nil
	before := f.Epoch()
	f.must(Command{Level: 7})
	f.expectLists("v", []string{"a"}, []string{"b"})
	delta, _ := f.Delta(0, before)
	if len(delta.Volumes) != 1 || f.Listed(1) <= before || !slices.Equal(f.Overruled(f.VolumeNamed("v")), []string{"a"}) {
		t.Errorf("the nodes are sent %+v, and the lists date from epoch %d", delta.Volumes, f.Listed(1))
	}
}

func TestARestoreThatDropsAReaderFromItsGroupDoesNotLetItWrite(t *testing.T) {
	f := newFixture(t, 3, 6, 0).withGroups()
	f.must(setGroup("interns"))
	f.must(create("v", 1))
	f.must(setLists("@staff;@interns"))
	backup, before := f.Snapshot(), f.disks()
	f.must(setGroup("interns", "a"))
	bystander := f.servers()[slices.IndexFunc(f.servers(), func(n *Node) bool { return len(f.Held(n.ID)) == 0 })].Name
	witness := f.disks()[bystander]
	f.restore(backup, before, bystander)
	f.must(setGroup("interns", "b"))
	all := f.disks()
	all[bystander] = witness
	f.restore(backup, all)
	f.expectLists("v", []string{cluster.Nobody}, nil)
}

func TestOnlyEntriesOfLevel7RefuseAnotherClustersMark(t *testing.T) {
	f := withVolumeAtLevel6(t)
	f.must(Command{RevokeNames: []string{"a"}})
	w := cluster.Writer{Caller: cluster.Caller{Credential: f.Revoked().Names[0].Shown()}}
	w.Caller.Credential.Cluster++
	if f.shutsOut(f.VolumeNamed("v"), w) {
		t.Error("an entry of level 6 has a new outcome")
	}
	f.must(Command{format: 7})
	if !f.shutsOut(f.VolumeNamed("v"), w) {
		t.Error("the writer is let in")
	}
}
