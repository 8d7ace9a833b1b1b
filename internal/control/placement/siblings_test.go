package placement

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

func TestAnOpenConnectionIsOutdatedThoughItsIdentityHasWrittenOnAnother(t *testing.T) {
	f := withVolume(t, false, 1)
	viewer := f.connect("a")
	f.expect("a write on a second connection", f.session("a", viewer), 0)
	f.expect("a third", f.session("a", viewer), 0)
	f.expect("another's turn", f.session("b", viewer), 0)
	viewer.end(false)
	f.expect("the viewer's return", f.session("a"), wire.Interrupted)
}

func TestATagStaysListedHoweverItsEarlierConnectionEnds(t *testing.T) {
	for name, end := range map[string]func(*fixture, *plain){
		"reset":             func(_ *fixture, c *plain) { c.end(false) },
		"gateway restarted": func(f *fixture, _ *plain) { f.must(f.start("g1", "")) },
	} {
		t.Run(name, func(t *testing.T) {
			f := withVolume(t, false, 1)
			old := f.connect("a")
			f.expect("its return", f.session("a"), 0)
			end(f, old)
			f.expect("another's turn", f.session("b"), 0)
			f.expect("its old cache", f.session("a"), wire.Interrupted)
			f.expect("a fresh start", f.session("a/2"), 0)
		})
	}
}

func TestAnOutdatedAddressShutsOutOthersOnASharedVolumeThoughItIsNotLost(t *testing.T) {
	f := withVolume(t, true, 1)
	old := f.client("10.0.0.1").Writer
	old.Untagged = true
	f.must(Command{Register: &wire.Register{Volume: 1, Shared: true, Plain: true, Writer: old}})
	f.p.ClientTables["v"][0].Outdated = true
	moved := f.client("10.0.0.2").Writer
	moved.Untagged = true
	f.expect("another address", f.must(Command{Register: &wire.Register{Volume: 1, Shared: true, Plain: true, Writer: moved}}).Registered.Refusal, wire.Untagged)
	f.expect("a tag", f.share("/a").answer.Refusal, 0)
}

func TestAnUpgradeLetsOnlyATaggedOwnerReturn(t *testing.T) {
	for identity, want := range map[string]wire.Refusal{"/desk": 0, "10.0.0.1": wire.Untagged} {
		f := withVolume(t, false, 1)
		f.p.Format = 0
		for i := range 2 { // it loses the connection on which it wrote, and one more
			w := f.client(identity).Writer
			w.Generation = f.old(Command{Register: &wire.Register{Volume: 1, Plain: true, Writer: w}}).Registered.Generation
			if i == 0 {
				f.old(Command{Owns: []wire.Own{{Volume: 1, Writer: w}}})
			}
			f.old(Command{Leave: &wire.Leave{Volume: 1, Name: "v", Identity: identity, Token: w.Token, Generation: w.Generation}})
		}
		back := f.client(identity).Writer
		back.Untagged = want != 0
		f.expect("its return", f.must(Command{Register: &wire.Register{Volume: 1, Plain: true, Writer: back}}).Registered.Refusal, want)
		if owner := f.Ownership(1).Owner; owner.Untagged != back.Untagged {
			t.Errorf("the owner is %+v", owner)
		}
	}
}

// throughAttach is a client of a port. No gateway's restart shows that it has ended.
func throughAttach(q *wire.Register) { q.Writer.Attach = true }

func (f *fixture) expectRememberedPastAStranger(idle *plain) {
	f.mustTurn("/other", asTool)
	idle.end(false)
	f.expect("the idle client's return", f.arrive("/vm", asTool).answer.Refusal, wire.Interrupted)
}

func TestAnIdleConnectionIsRememberedAmongManyThatLeave(t *testing.T) {
	f := withVolume(t, false, 1)
	idle := f.arrive("/vm", throughAttach)
	var others []*plain
	for range 2 * wire.MaxBeside {
		others = append(others, f.arrive("/vm", throughAttach))
	}
	f.mustTurn("/vm", throughAttach)
	for _, c := range others {
		c.end(true)
	}
	f.expectRememberedPastAStranger(idle)
}

func TestAWriterWhoseVisitWasMergedStillCameBeforeAnIdleConnection(t *testing.T) {
	f := withVolume(t, false, 1)
	writer := f.arrive("/vm", throughAttach)
	f.expect("its first write", writer.write(), 0)
	fenced := []cluster.Generation{writer.Writer.Generation}
	f.arrive("/vm", func(q *wire.Register) { q.Fence = fenced }).end(false)
	idle := f.arrive("/vm", throughAttach)
	f.mustTurn("/vm", func(q *wire.Register) { q.Writer, q.Since, q.Fence = writer.Writer, fenced[0], fenced })
	f.expectRememberedPastAStranger(idle)
}
