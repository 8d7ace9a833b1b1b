package placement

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/cluster/writers"
	"causeway/internal/control/owners"
)

// client is a writer on volume 1, through the fixture's first gateway.
type client struct {
	f *fixture
	cluster.Writer
}

func (f *fixture) client(identity string) *client {
	f.nonce++
	g := f.Named("g1")
	return &client{f, cluster.Writer{Identity: identity, Token: f.nonce, Gateway: g.ID, Joined: g.Joined}}
}

func (c *client) register(fence ...cluster.Generation) wire.Registered {
	a := c.f.must(Command{Register: &wire.Register{Volume: 1, Shared: c.f.Volume(1).Shared, Writer: c.Writer, Since: c.Generation, Fence: fence}}).Registered
	if a.Generation != 0 {
		c.Generation = a.Generation
	}
	return a
}

func (c *client) own() wire.Refusal {
	return c.f.must(Command{Owns: []wire.Own{{Volume: 1, Writer: c.Writer}}}).Ownings[0].Refusal
}

func (c *client) leave(orderly, drained bool) {
	c.f.must(Command{Leave: &wire.Leave{Volume: 1, Generation: c.Generation, Orderly: orderly, Drained: drained}})
}

func (f *fixture) expect(what string, got, want wire.Refusal) {
	f.t.Helper()
	if got != want {
		f.t.Fatalf("%s: refusal %d, want %d", what, got, want)
	}
}

func withVolume(t testing.TB, shared bool, units int) *fixture {
	f := newFixture(t, 2, 2, 1)
	c := create("v", units)
	c.CreateVolume.Shared = shared
	f.must(c)
	return f
}

func TestOwnerIsTheFirstToWriteAndLeavesOnlyInOrder(t *testing.T) {
	f := withVolume(t, false, 1)
	editor, looker := f.client("a"), f.client("b")
	f.expect("a look at a free volume", looker.register().Refusal, 0)
	f.expect("a second look", editor.register().Refusal, 0)
	f.expect("the first write", editor.own(), 0)
	f.expect("the same, sent again", editor.own(), 0)
	f.expect("a rival's write", looker.own(), wire.Owned)
	f.expect("a second program", f.client("a").register().Refusal, wire.Owned)
	f.expect("another identity's fence", f.client("b").register(editor.Generation).Refusal, wire.Owned)

	editor.leave(false, true)
	f.expect("a rival after a lost connection", f.client("b").register().Refusal, wire.Owned)
	peek := f.client("a")
	f.expect("the owner's host looks", peek.register().Refusal, 0)
	peek.leave(true, true)
	f.expect("a rival after that look", f.client("b").register().Refusal, wire.Owned)

	back := f.client("a")
	f.expect("the owner returns", back.register().Refusal, 0)
	f.expect("and writes", back.own(), 0)
	back.leave(true, true)
	f.expect("a write on the strength of an old read", looker.own(), wire.Outdated)
	next := f.client("b")
	if a := next.register(); a.Refusal != 0 || a.Fence != 0 {
		t.Fatalf("after writers that all drained: %+v", a)
	}
	f.expect("the next owner", next.own(), 0)
}

func TestAttachContinuesUnlessAnotherCameBetween(t *testing.T) {
	f := withVolume(t, false, 1)
	attach := f.client("a")
	attach.register()
	f.expect("the first write", attach.own(), 0)
	before := attach.Generation
	if a := attach.register(before); a.Generation <= before || a.Fence < before {
		t.Fatalf("a restart gave %+v after generation %d", a, before)
	}
	other := f.client("a")
	f.expect("a program that finds it silent", other.register(attach.Generation).Refusal, 0)
	f.expect("its write", other.own(), 0)
	other.leave(true, true)
	f.expect("the attach, with the volume free again", attach.register(attach.Generation).Refusal, wire.Outdated)
}

func TestReleaseBarsTheOwnerAtTheCostOfOneRecord(t *testing.T) {
	f := withVolume(t, false, 1000)
	owner := f.client("a")
	owner.register()
	f.expect("the first write", owner.own(), 0)
	before := f.Epoch()
	f.refuse(Command{Release: &owners.Release{Name: "v", Owner: "b"}}, "changed hands")
	f.must(Command{Release: &owners.Release{Name: "v", Owner: "a"}})
	d, news := f.Delta(1, before)
	if fence := d.Fences[1]; !news || len(d.Units) != 0 || !fence.Refuses(owner.Generation) {
		t.Fatalf("a server is told %+v", d)
	}
	f.expect("a reconnection", f.client("a").register().Refusal, wire.Barred)
	f.refuse(Command{Readmit: &owners.Readmit{Name: "v", Identity: "b"}}, "not barred")
	f.must(Command{Readmit: &owners.Readmit{Name: "v", Identity: "a"}})
	f.expect("the old connection", owner.own(), wire.Outdated)
	f.expect("a new one", f.client("a").register().Refusal, 0)
}

func TestSharedVolumeKeepsItsLiveWritersAndNoOthers(t *testing.T) {
	f := withVolume(t, true, 1)
	first := f.client("a")
	first.register()
	for range writers.MaxShared - 1 {
		c := f.client("b")
		c.Identity += string(rune(c.Token + 'a'))
		f.expect("a writer within the limit", c.register().Refusal, 0)
	}
	f.expect("one more", f.client("c").register().Refusal, wire.Crowded)
	if fence := f.Ownership(1).Fence; fence.Refuses(first.Generation) {
		t.Fatal("a connected writer is fenced")
	}
	f.must(f.start("g1", ""))
	a := f.client("a").register()
	if o := f.Ownership(1); len(o.Writers) != 1 || !o.Fence.Refuses(first.Generation) || a.Fence != o.Fence.Horizon {
		t.Fatalf("after its gateway restarted: %d writers, and %+v", len(o.Writers), a)
	}
}

// Whatever gateways ask, and however late, nobody becomes the owner once another
// has been since it registered, and each earlier owner is behind the fence.
func TestNobodyWritesAfterAnotherOwner(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		f := withVolume(t, false, 1)
		var clients []*client
		var past []cluster.Writer
		since := map[*client]int{} // how many of past it may have seen
		for range 60 {
			if rapid.IntRange(0, 3).Draw(r, "new") == 0 || len(clients) == 0 {
				clients = append(clients, f.client(rapid.SampledFrom([]string{"a", "b"}).Draw(r, "identity")))
			}
			c := rapid.SampledFrom(clients).Draw(r, "client")
			switch rapid.IntRange(0, 9).Draw(r, "step") {
			case 0, 1, 2:
				if fresh := c.Generation == 0; c.register(rapid.SampledFrom(clients).Draw(r, "fenced").Generation).Generation != 0 && fresh {
					since[c] = len(past)
				}
			case 3, 4, 5, 6:
				if c.Generation == 0 || c.own() != 0 {
					break
				}
				fence := f.Ownership(1).Fence
				for i, o := range past {
					if i >= since[c] && !o.Is(c.Writer) || o.Generation != c.Generation && !fence.Refuses(o.Generation) {
						r.Fatalf("%+v writes after %+v", c.Writer, o)
					}
				}
				past = append(past, c.Writer)
			case 7, 8:
				c.leave(rapid.Bool().Draw(r, "orderly"), rapid.Bool().Draw(r, "drained"))
			default:
				f.must(Command{Release: &owners.Release{Name: "v", NoBar: true}})
			}
		}
		restored := New()
		if err := restored.Restore(f.Snapshot()); err != nil || !bytes.Equal(restored.Snapshot(), f.Snapshot()) {
			r.Fatalf("the snapshot differs: %v", err)
		}
	})
}

func TestMountsDoNotPushOtherDecisionsOut(t *testing.T) {
	f := withVolume(t, false, 1)
	created := f.Epoch()
	for range keptDecisions {
		c := f.client("a")
		c.register()
		f.expect("a mount", c.own(), 0)
		c.leave(true, true)
	}
	if all := f.Decisions(0); len(all) != keptDecisions || f.Decision(created) == nil || all[len(all)-1].Action != ActionFree {
		t.Fatalf("%d decisions are kept, and the volume's creation is %v", len(all), f.Decision(created))
	}
}
