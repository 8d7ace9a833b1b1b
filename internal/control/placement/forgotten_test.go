package placement

import (
	"testing"

	"causeway/internal/cluster/wire"
	"causeway/internal/control/owners"
)

// joinShared opens whichever shared volume is called v now.
func (f *fixture) joinShared(identity string) *plain {
	c := &plain{f: f, Register: wire.Register{Volume: f.VolumeNamed("v").ID, Shared: true, Plain: true, Writer: f.client(identity).Writer}}
	c.answer = f.must(Command{Register: new(c.Register)}).Registered
	c.Writer.Generation = c.answer.Generation
	return c
}

func (f *fixture) remakeShared() {
	f.must(destroy("v"))
	again := create("v", 1)
	again.CreateVolume.Shared = true
	f.must(again)
}

func (f *fixture) untaggedAt(address string) *plain {
	c := &plain{f: f, Register: wire.Register{Volume: 1, Plain: true, Writer: f.client(address).Writer}}
	c.Writer.Untagged = true
	c.answer = f.must(Command{Register: new(c.Register)}).Registered
	c.Writer.Generation = c.answer.Generation
	return c
}

func TestARestoreLeavesNoVolumeToAnAddressThatAnOutdatedClientMayTake(t *testing.T) {
	for outdated, want := range map[string]wire.Refusal{"10.0.0.1": wire.Unlisted, "/tag": 0} {
		f := withVolume(t, false, 1)
		backup := f.Snapshot()
		f.connect(outdated).end(false)
		tool := f.untaggedAt("10.0.0.2")
		f.expect("the tool's write", tool.write(), 0)
		tool.end(true)
		f.restore(backup, f.writtenBy(f.disks(), tool.Writer.Generation))
		f.expect("a client at its address", f.untaggedAt("10.0.0.2").answer.Refusal, want)
	}
}

func TestNoAddressIsReadmittedWhileAClientThatARestoreForgotMayTakeIt(t *testing.T) {
	f := withVolume(t, false, 1)
	backup := f.Snapshot()
	f.untaggedAt("10.0.0.1").end(false)
	f.mustTurn("/other", asTool)
	f.restore(backup, f.writtenBy(f.disks(), 1))
	f.refuse(Command{Readmit: &owners.Readmit{Name: "v", Identity: "10.0.0.2"}}, "could return at any address")
	f.expect("the outdated client, at that address", f.untaggedAt("10.0.0.2").answer.Refusal, wire.Unlisted)
	f.must(Command{Readmit: &owners.Readmit{Name: "v", Identity: "/tag"}})
	f.mustTurn("/tag", asTool)
	f.must(Command{Release: &owners.Release{Name: "v", NoBar: true}})
	f.expect("a client with no tag, once all have unmounted", f.untaggedAt("10.0.0.2").write(), 0)
}

func TestARestoreKeepsASharedVolumesOutdatedClientsAndNoOthersOut(t *testing.T) {
	readmit, release := Command{Readmit: &owners.Readmit{Name: "v", Identity: "/x"}}, Command{Release: &owners.Release{Name: "v", NoBar: true}}
	for name, c := range map[string]struct {
		before []Command
		want   wire.Refusal
	}{"outdated": {nil, wire.Interrupted}, "readmitted": {[]Command{readmit}, 0}, "released": {[]Command{release}, 0}} {
		t.Run(name, func(t *testing.T) {
			f := withVolume(t, false, 1)
			backup := f.Snapshot()
			f.connect("/x").end(false)
			f.remakeShared()
			for _, command := range c.before {
				f.must(command)
			}
			for range 2 {
				f.restore(backup, f.disks())
				f.expect("a stranger", f.joinShared("/other").answer.Refusal, 0)
				f.expect("x's return", f.joinShared("/x").answer.Refusal, c.want)
			}
			if c.want != 0 {
				f.must(readmit)
				f.expect("x, readmitted", f.joinShared("/x").answer.Refusal, 0)
			}
		})
	}
}

func TestSharingANameAfterARestoreLetsNoForgottenClientIn(t *testing.T) {
	for name, share := range map[string]func(*fixture){
		"made again": (*fixture).remakeShared,
		"set":        func(f *fixture) { f.must(Command{SetShared: &SetShared{Name: "v", Shared: true}}) },
	} {
		t.Run(name, func(t *testing.T) {
			f := withVolume(t, false, 1)
			backup := f.Snapshot()
			f.connect("/x").end(false)
			f.expect("another's turn", f.session("/other"), 0)
			f.restore(backup, f.disks())
			share(f)
			f.expect("x's return", f.joinShared("/x").answer.Refusal, wire.Unlisted)
			f.restore(backup, f.disks())
			f.expect("its return after a second restore", f.joinShared("/x").answer.Refusal, wire.Unlisted)
			if _, restricted := f.Vouched(f.VolumeNamed("v").ID); !restricted {
				t.Error("the volume is not shown as restricted")
			}
			f.must(Command{Readmit: &owners.Readmit{Name: "v", Identity: "/y"}})
			f.expect("a readmitted client", f.joinShared("/y").answer.Refusal, 0)
			f.must(Command{Release: &owners.Release{Name: "v", NoBar: true}})
			f.expect("anybody, after the release", f.joinShared("/z").answer.Refusal, 0)
		})
	}
}
