package placement

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/owners"
)

// arrive registers a client of whichever volume is called v now, after shape has made it what it is.
func (f *fixture) arrive(identity string, shape func(*wire.Register)) *plain {
	v := f.VolumeNamed("v")
	c := &plain{f: f, Register: wire.Register{Volume: v.ID, Shared: v.Shared, Plain: true, Writer: f.client(identity).Writer}}
	shape(&c.Register)
	c.answer = f.must(Command{Register: new(c.Register)}).Registered
	c.Writer.Generation = c.answer.Generation
	return c
}

func asTool(*wire.Register)       {}
func asUntagged(q *wire.Register) { q.Writer.Untagged = true }
func asProcess(q *wire.Register) {
	q.Plain, q.Writer.Attach, q.Writer.Incarnation = false, true, q.Writer.Token
}
func asSocketGuest(q *wire.Register) { q.Writer.Attach, q.Guest = true, true }
func asMount(mount cluster.Nonce) func(*wire.Register) {
	return func(q *wire.Register) { q.Boot = mount }
}
func asRun(start cluster.Nonce) func(*wire.Register) {
	return func(q *wire.Register) { q.Guest, q.Writer.Start = true, start }
}

// turn is a client that arrives, writes and disconnects cleanly.
func (f *fixture) turn(identity string, shape func(*wire.Register)) wire.Refusal {
	c := f.arrive(identity, shape)
	refusal := c.write()
	w := c.Writer
	f.must(Command{Leave: &wire.Leave{
		Volume: c.Volume, Name: "v", Identity: w.Identity, Token: w.Token, Incarnation: w.Incarnation, Generation: w.Generation, Orderly: true, Drained: true,
	}})
	return refusal
}

func (f *fixture) mustTurn(identity string, shape func(*wire.Register)) {
	f.expect("the turn of "+identity, f.turn(identity, shape), 0)
}

// freeze leaves a run of /vm behind that seems to have crashed.
func (f *fixture) freeze(start cluster.Nonce) {
	c := f.arrive("/vm", asRun(start))
	f.expect("the frozen run's write", c.write(), 0)
	c.end(false)
	f.must(Command{Release: &owners.Release{Name: "v", NoBar: true}})
}

func TestAWriteAfterARestoreOutdatesTheOtherClientsOfItsIdentity(t *testing.T) {
	for name, c := range map[string]struct {
		identity        string
		before          func(*fixture)
		writer, returns func(*wire.Register)
	}{
		"a guest saved behind a socket": {"ws", func(f *fixture) { f.mustTurn("ws", asSocketGuest) }, asProcess, asSocketGuest},
		"an idle client of a port":      {"ws", func(f *fixture) { f.mustTurn("ws", asProcess); f.arrive("ws", asUntagged) }, asProcess, asUntagged},
		"a guest saved with its tag":    {"/vm", func(f *fixture) { f.mustTurn("/vm", asRun(1)) }, asTool, asRun(2)},
		"a frozen run":                  {"/vm", func(f *fixture) { f.freeze(1) }, asRun(2), asRun(1)},
		"an idle tool with its tag":     {"/vm", func(f *fixture) { f.mustTurn("/vm", asRun(1)); f.arrive("/vm", asTool) }, asRun(2), asTool},
	} {
		for _, restores := range []int{1, 2} {
			f := withVolume(t, false, 1)
			backup := f.Snapshot()
			c.before(f)
			for range restores {
				f.restore(backup, f.writtenBy(f.disks(), 1))
			}
			for range 2 {
				f.expect(name+": the other's write", f.turn(c.identity, c.writer), 0)
			}
			if f.arrive(c.identity, c.returns).answer.Refusal == 0 {
				t.Errorf("%s may write after %d restores", name, restores)
			}
			f.must(Command{Readmit: &owners.Readmit{Name: "v", Identity: c.identity}})
			if name == "a frozen run" { // its next run has taken its place, so the guest comes back only with a new start
				f.expect(name+", readmitted", f.arrive(c.identity, c.returns).answer.Refusal, wire.Interrupted)
				f.mustTurn(c.identity, asRun(3))
				f.expect(name+", after a third run", f.arrive(c.identity, c.returns).answer.Refusal, wire.Interrupted)
				f.mustTurn(c.identity, asTool)
				f.expect(name+", after a tool", f.arrive(c.identity, c.returns).answer.Refusal, wire.Interrupted)
				continue
			}
			f.expect(name+", readmitted", f.turn(c.identity, c.returns), 0)
		}
	}
}

func TestAGuestReconnectsAndStartsAgainAfterARestore(t *testing.T) {
	f := withVolume(t, false, 1)
	backup := f.Snapshot()
	f.expect("its write", f.arrive("/vm", asRun(1)).write(), 0)
	f.restore(backup, f.writtenBy(f.disks(), 1))
	back := f.arrive("/vm", asRun(1))
	f.expect("its return", back.write(), 0)
	back.end(false)
	for start := range cluster.Nonce(3) {
		f.expect("a run", f.turn("/vm", asRun(start+1)), 0)
	}
	f.freeze(4)
	f.expect("the run after a crash", f.turn("/vm", asRun(5)), 0)
}

func TestAWriteAfterARestoreOutdatesTheGuestsOfADestroyedNamesake(t *testing.T) {
	for _, writer := range []func(*wire.Register){asTool, asRun(2)} {
		f := withVolume(t, false, 1)
		backup := f.Snapshot()
		f.freeze(1)
		f.must(destroy("v"))
		f.restore(backup, f.disks())
		f.mustAtLevel6(create("v", 1))
		for range 2 {
			f.expect("the first writer", f.turn("/vm", writer), 0)
		}
		f.expect("the frozen run", f.arrive("/vm", asRun(1)).answer.Refusal, wire.Unlisted)
	}
}

func TestARestoreKeepsAnOldRunOutOfASharedVolumeAndNoOther(t *testing.T) {
	f := withVolume(t, false, 1)
	backup := f.Snapshot()
	f.freeze(1)
	f.expect("the next run", f.turn("/vm", asRun(2)), 0)
	f.must(Command{SetShared: &SetShared{Name: "v", Shared: true}})
	for _, backup := range [][]byte{backup, f.Snapshot(), backup} {
		f.restore(backup, f.disks())
		f.expect("the old run", f.arrive("/vm", asRun(1)).answer.Refusal, wire.Interrupted)
		f.expect("a new run", f.arrive("/vm", asRun(3)).answer.Refusal, 0)
	}
}

func TestARestoreKeepsAReadmissionToASharedVolume(t *testing.T) {
	for name, clear := range map[string]Command{
		"readmit": {Readmit: &owners.Readmit{Name: "v", Identity: "/vm"}},
		"release": {Release: &owners.Release{Name: "v", NoBar: true}},
	} {
		f := withVolume(t, false, 1)
		f.mustTurn("/vm", asRun(1))
		f.mustTurn("/tool", asTool)
		f.must(Command{SetShared: &SetShared{Name: "v", Shared: true}})
		backup := f.Snapshot()
		f.restore(backup, f.disks())
		f.expect("the outdated guest", f.arrive("/vm", asRun(2)).answer.Refusal, wire.Interrupted)
		f.must(clear)
		f.restore(backup, f.disks())
		f.expect("the guest after a "+name, f.arrive("/vm", asRun(2)).answer.Refusal, 0)
	}
}

func TestASecondRestoreKeepsAReadmissionForAsLongAsTheVolumeIsShared(t *testing.T) {
	for shared, want := range map[bool]wire.Refusal{true: 0, false: wire.Unlisted} {
		f := withVolume(t, false, 1)
		backup := f.Snapshot()
		f.restore(backup, f.disks())
		f.must(Command{SetShared: &SetShared{Name: "v", Shared: true}})
		f.must(Command{Readmit: &owners.Readmit{Name: "v", Identity: "/x"}})
		f.arrive("/x", asTool)
		f.restore(backup, f.disks())
		f.must(Command{SetShared: &SetShared{Name: "v", Shared: shared}})
		f.expect("x's return", f.arrive("/x", asTool).answer.Refusal, want)
		f.expect("a stranger", f.arrive("/y", asTool).answer.Refusal, wire.Unlisted)
	}
}

// That release's client may return at any address, so the upgrade has a step for it.
func TestAnAddressThatAnEarlierReleaseOutdatedIsListedAndCanBeReadmitted(t *testing.T) {
	f := withVolume(t, false, 1)
	f.connect("10.0.0.1").end(false)
	f.expect("another's turn", f.session("10.0.0.2"), 0)
	f.p.Format = 0
	f.must(f.start("g1", ""))
	f.expect("a client at a new address", f.arrive("10.0.0.3", asUntagged).answer.Refusal, wire.Untagged)
	for _, identity := range f.ListedClients(1).Outdated {
		f.must(Command{Readmit: &owners.Readmit{Name: "v", Identity: identity}})
	}
	f.expect("a tool after the step", f.turn("10.0.0.2", asUntagged), 0)
}

func TestAReleaseStopsTheSharersThatARestoreForgot(t *testing.T) {
	for name, shape := range map[string]func(*wire.Register){"a guest": asRun(1), "a socket": asProcess} {
		f := withVolume(t, true, 1)
		backup := f.Snapshot()
		old := f.arrive("ws", shape)
		returns := func() wire.Refusal {
			return f.arrive("ws", func(q *wire.Register) {
				if shape(q); !q.Plain {
					q.Writer.Token, q.Since = old.Writer.Token, old.Writer.Generation
				}
			}).answer.Refusal
		}
		f.restore(backup, f.disks())
		f.must(Command{Release: &owners.Release{Name: "v"}})
		f.expect(name+" after the release", returns(), wire.Unlisted)
		f.expect("a new socket", f.arrive("other", asProcess).answer.Refusal, 0)
		f.restore(backup, f.disks())
		f.expect(name+" after a second restore", returns(), wire.Unlisted)
		f.must(Command{Readmit: &owners.Readmit{Name: "v", Identity: "ws"}})
		f.expect(name+", readmitted", returns(), 0)
	}
}
