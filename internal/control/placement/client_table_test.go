package placement

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/owners"
)

// plain is one connection of a plain client to the volume that was called "v" when it began.
type plain struct {
	f *fixture
	wire.Register
	answer wire.Registered
}

// connect registers as a gateway does, which finds the connections in alive to be so, and all others silent.
func (f *fixture) connect(identity string, alive ...*plain) *plain {
	return f.connectAfter(0, identity, alive...)
}

func (f *fixture) connectAfter(boot cluster.Nonce, identity string, alive ...*plain) *plain {
	c := &plain{f: f, Register: wire.Register{Volume: f.VolumeNamed("v").ID, Writer: f.client(identity).Writer, Plain: true, Boot: boot}}
	for range 3 {
		q := c.Register
		c.answer = f.must(Command{Register: &q}).Registered
		for _, w := range c.answer.Earlier {
			if slices.ContainsFunc(alive, func(o *plain) bool { return o.Writer.Is(w) }) {
				continue
			}
			if w.MayReturnAs(c.Writer) {
				c.Fence = append(c.Fence, w.Generation)
			}
		}
	}
	c.Writer.Generation = c.answer.Generation
	return c
}

func (c *plain) write() wire.Refusal {
	if c.answer.Refusal != 0 {
		return c.answer.Refusal
	}
	return c.f.must(Command{Owns: []wire.Own{{Volume: c.Volume, Writer: c.Writer}}}).Ownings[0].Refusal
}

func (c *plain) end(orderly bool) {
	w := c.Writer
	c.f.Apply(&Command{Leave: &wire.Leave{Volume: c.Volume, Name: "v", Identity: w.Identity, Token: w.Token, Generation: w.Generation, Orderly: orderly, Drained: true}})
}

// session is a client that connects, writes and disconnects cleanly.
func (f *fixture) session(identity string, alive ...*plain) wire.Refusal {
	c := f.connect(identity, alive...)
	defer c.end(true)
	return c.write()
}

func TestALostConnectionReturnsOnlyIfNoOtherHasWritten(t *testing.T) {
	for name, lose := range map[string]func(*fixture, *plain){
		"reset":             func(_ *fixture, c *plain) { c.end(false) },
		"gateway restarted": func(f *fixture, _ *plain) { f.must(f.start("g1", "")) },
		"gateway silent":    func(*fixture, *plain) {},
	} {
		t.Run(name, func(t *testing.T) {
			f := withVolume(t, false, 1)
			lose(f, f.connect("a"))
			f.expect("a return with nobody between", f.session("a"), 0)
			f.expect("another's turn", f.session("b"), 0)
			f.expect("a return after its goodbye", f.session("a"), wire.Interrupted)
			f.must(Command{Release: &owners.Release{Name: "v", NoBar: true}})

			lose(f, f.connect("a"))
			f.connect("a").end(true) // a look from the same host proves nothing
			f.expect("another's turn", f.session("b"), 0)
			f.expect("a return after it", f.session("a"), wire.Interrupted)
			if got := f.ListedClients(1).Outdated; !slices.Equal(got, []string{"a"}) {
				t.Fatalf("the outdated are %q", got)
			}
			f.expect("a new tag", f.session("a/1"), 0)
			f.must(Command{Readmit: &owners.Readmit{Name: "v", Identity: "a"}})
			f.expect("a return once readmitted", f.session("a"), 0)
		})
	}
}

func TestAnOutdatedUntaggedConnectionShutsItsIdentityOutUntilItIsReadmitted(t *testing.T) {
	f := withVolume(t, false, 1)
	viewer := f.arrive("a", asUntagged)
	f.expect("another's turn", f.session("b"), 0)
	f.expect("a second program", f.session("a", viewer), wire.Interrupted)
	f.expect("the same, while the viewer is silent", f.session("a"), wire.Interrupted)
	viewer.end(true)
	f.expect("the same, after its goodbye", f.session("a"), wire.Interrupted)
	f.must(Command{Readmit: &owners.Readmit{Name: "v", Identity: "a"}})
	f.expect("the same, once readmitted", f.session("a"), 0)
}

// A registration that lists another identity's connections to be fenced leaves the state as if it had not.
func TestARegistrationFencesNoOtherIdentity(t *testing.T) {
	for name, shape := range map[string]func(*wire.Register){"a tool": asTool, "a guest": asRun(1), "a process": asProcess} {
		for _, shared := range []bool{false, true} {
			after := func(identity string, fence bool) []byte {
				f := withVolume(t, shared, 1)
				idle, writer := f.arrive("/a", shape), f.arrive("/a", shape)
				f.expect(name+": the write", writer.write(), 0)
				newcomer := func(q *wire.Register) {
					shape(q)
					if fence {
						q.Fence = []cluster.Generation{idle.Writer.Generation, writer.Writer.Generation}
					}
				}
				f.arrive(identity, newcomer)
				whileWriting := f.Snapshot()
				writer.end(true)
				f.arrive(identity, newcomer)
				return slices.Concat(whileWriting, f.Snapshot())
			}
			for identity, want := range map[string]bool{"/a": true, "/b": false} {
				if got := !bytes.Equal(after(identity, true), after(identity, false)); got != want {
					t.Errorf("%s of %s, shared %v: its fence of /a took effect: %v, want %v", name, identity, shared, got, want)
				}
			}
		}
	}
}

func TestTheRosterOutlastsItsVolume(t *testing.T) {
	for _, now := range []bool{false, true} {
		f := withVolume(t, false, 1)
		again := func() {
			f.must(Command{TrashVolume: &TrashVolume{Name: "v", Force: true, Now: now}})
			f.must(create("v", 1))
		}
		for round := range 2 {
			if round > 0 {
				f.must(Command{Readmit: &owners.Readmit{Name: "v", Identity: "a"}})
			}
			fio := f.connect("a")
			f.expect("one machine's run", fio.write(), 0)
			fio.end(false)
			again()
			f.expect("its return to the new volume", f.session("a"), wire.Interrupted)
		}
		f.expect("the new volume's owner", f.session("b"), 0)
		f.expect("the old one's", f.session("a"), wire.Interrupted)
		f.must(Command{Release: &owners.Release{Name: "v", NoBar: true}})
		f.expect("the same, once that is cleared", f.session("a"), 0)
		f.must(Command{Release: &owners.Release{Name: "v", NoBar: true}})
		if len(f.p.ClientTables) != 0 {
			t.Fatalf("clients that were all released left %+v", f.p.ClientTables)
		}
	}
}

func TestAVolumeFromTheTrashIsNewsToTheClientsOfAnother(t *testing.T) {
	f := withVolume(t, false, 1)
	f.connect("a").end(false)
	f.must(Command{TrashVolume: &TrashVolume{Name: "v"}})
	f.must(create("v", 1))
	f.connect("b").end(false)
	f.must(Command{TrashVolume: &TrashVolume{Name: "v", Now: true}})
	f.must(Command{Undelete: &Undelete{Name: "v"}})
	f.expect("the other volume's client", f.session("b"), wire.Interrupted)
	f.expect("its own", f.session("a"), 0)
}

func TestARestartOfItsHostEndsAClient(t *testing.T) {
	f := withVolume(t, false, 1)
	f.connectAfter(1, "a").end(false)
	f.mustTurn("b", asUntagged)
	f.expect("a return", f.connectAfter(1, "a").answer.Refusal, wire.Interrupted)
	f.connectAfter(2, "a").end(true) // which may be a late call from the start before
	f.expect("a return after that", f.connectAfter(1, "a").answer.Refusal, wire.Interrupted)
	f.expect("a client after a restart", f.connectAfter(2, "a").write(), 0)
	if outdated := f.ListedClients(1).Outdated; !slices.Equal(outdated, []string{"b"}) {
		t.Fatalf("the outdated are %q", outdated)
	}
}

func TestAReleaseBarsACertificateWithItsTagsOrATagAlone(t *testing.T) {
	for owner, sibling := range map[string]wire.Refusal{"host/1": wire.Barred, "/1": 0} {
		f := withVolume(t, false, 1)
		f.expect("the first write", f.connect(owner).write(), 0)
		f.must(Command{Release: &owners.Release{Name: "v"}})
		f.expect("its return", f.session(owner), wire.Barred)
		f.expect("another tag", f.session(owner+"2"), sibling)
		f.expect("a certificate that is called like the tag", f.session("1"), 0)
		f.must(Command{Readmit: &owners.Readmit{Name: "v", Identity: owner}})
		f.expect("its return once readmitted", f.session(owner), 0)
	}
}

func TestAFullRosterRefusesAndForgetsNobody(t *testing.T) {
	f := withVolume(t, false, 1)
	f.connect("a").end(false)
	f.expect("another's turn", f.session("b"), 0)
	for i := range owners.MaxClientRecords - 1 {
		f.p.ClientTables["v"] = append(f.p.ClientTables["v"], owners.LostRecord(cluster.Remembered{Identity: fmt.Sprint(i), Volume: 1}))
	}
	f.expect("one more", f.session("c"), wire.Crowded)
	f.expect("the oldest", f.session("a"), wire.Interrupted)

	for i := range owners.MaxOrphanClientTables {
		f.p.ClientTables[fmt.Sprint(i)] = f.p.ClientTables["v"][:1]
	}
	if err := f.Apply(&Command{TrashVolume: &TrashVolume{Name: "v"}}).Err; err == nil {
		t.Fatal("one more roster outlasts its volume")
	}
}

// A paused gateway passes on a copy of an attach's first registration after the attach has gone on through another.
func TestALateFirstRegistrationLetsNobodyGoOn(t *testing.T) {
	f := withVolume(t, false, 1)
	attach, other := f.client("a"), f.client("a")
	late := wire.Register{Volume: 1, Writer: attach.Writer}
	attach.register()
	other.register()
	f.expect("another program's write", other.own(), 0)
	other.leave(false, true)
	f.must(Command{Register: &late})
	f.expect("the attach, after a restart", attach.register(attach.Generation).Refusal, wire.Outdated)
}

// A guest gives up a handshake that claims the volume, or a first write. The log hears of the end before it hears the claim.
func TestALateClaimLeavesItsClientOnTheRoster(t *testing.T) {
	f := withVolume(t, false, 1)
	f.connect("a").end(false)
	late := f.connect("a")
	late.end(false)
	f.expect("the late claim", late.write(), 0)
	f.must(Command{TrashVolume: &TrashVolume{Name: "v", Force: true, Now: true}})
	f.must(create("v", 1))
	f.expect("the new volume's owner", f.session("b"), 0)
	f.expect("the guest, with the old one's cache", f.session("a"), wire.Interrupted)
}

func TestAConnectionThatNeverWritesChangesNothing(t *testing.T) {
	f := withVolume(t, false, 1)
	owner := f.connect("a")
	f.expect("the first write", owner.write(), 0)
	backup := f.connect("a") // which takes the owner for dead
	owner.Since = owner.Writer.Generation
	owner.Writer.Generation = f.must(Command{Register: &owner.Register}).Registered.Generation
	f.expect("the owner goes on", owner.write(), 0)
	f.expect("a write of the one that fenced it", backup.write(), wire.Owned)

	owner.end(false)
	backup, back := f.connect("a"), f.connect("a")
	backup.end(true)
	f.connect("a").end(false)
	f.expect("the owner's return, among others that look", back.write(), 0)
	f.connect("a").end(true)
	back.end(true)
	f.expect("another, after the goodbye of an owner that was fenced", f.session("b"), 0)
}

// Each guest has an identity of its own, keeps its cache for ever, and reconnects by name.
func TestNoGuestWritesFromAnOutdatedCache(t *testing.T) {
	type guest struct {
		conn          *plain
		cached, stale bool
	}
	rapid.Check(t, func(r *rapid.T) {
		f := withVolume(t, false, 1)
		guests := make([]guest, 3)
		var late []func()
		for range 80 {
			i := rapid.IntRange(0, len(guests)-1).Draw(r, "guest")
			g, identity := &guests[i], fmt.Sprint("/", i)
			switch step := rapid.IntRange(0, 11).Draw(r, "step"); {
			case step < 3: // it gives its connection up, which the log may hear at any time
				if old := g.conn; old != nil {
					late = append(late, func() { old.end(false) }, func() { f.Apply(&Command{Register: &old.Register}) },
						func() { f.Apply(&Command{Owns: []wire.Own{{Volume: old.Volume, Writer: old.Writer}}}) })
				}
				if g.conn = f.connect(identity); g.conn.answer.Refusal == 0 {
					g.cached = true
				}
			case step < 7 && g.conn != nil && g.conn.Volume == f.VolumeNamed("v").ID && g.conn.write() == 0:
				if g.stale {
					r.Fatalf("guest %d writes from an outdated cache", i)
				}
				for j := range guests {
					guests[j].stale = j != i && guests[j].cached
				}
			case step == 7 && g.conn != nil:
				g.conn.end(true)
				g.conn = nil
			case step == 8 && len(late) > 0:
				rapid.SampledFrom(late).Draw(r, "late")()
			case step == 9:
				f.must(f.start("g1", ""))
			case step == 10:
				f.must(Command{Release: &owners.Release{Name: "v"}})
			case step == 11:
				f.must(Command{TrashVolume: &TrashVolume{Name: "v", Force: true, Now: true}})
				f.must(create("v", 1))
				for j := range guests {
					guests[j].stale = false // nobody's data is there yet
				}
			}
		}
		restored := New()
		if err := restored.Restore(f.Snapshot()); err != nil || !bytes.Equal(restored.Snapshot(), f.Snapshot()) {
			r.Fatalf("the snapshot differs: %v", err)
		}
	})
}
