package placement

import (
	"fmt"
	"testing"

	"causeway/internal/cluster/wire"
	"causeway/internal/control/owners"
)

// listTag registers a tag of a process on an attach's socket.
func (c *plain) listTag(tag string) wire.Refusal {
	return c.f.arrive(c.Writer.Identity+"/"+tag, func(q *wire.Register) { q.Lists, q.Writer.Token = wire.ListTag, c.Writer.Token }).answer.Refusal
}

func TestAnOwnerIsNeverRefusedForItsTag(t *testing.T) {
	f := withVolume(t, false, 1)
	f.mustTurn("/vm", asTool)
	owner := f.arrive("host", asProcess)
	f.expect("its write, which names no tag", owner.write(), 0)
	f.expect("its tag", owner.listTag("vm"), 0)
}

// Another tag of the last writer's host may have made that write.
func TestAfterARestoreNoSocketTakesAnUnknownTag(t *testing.T) {
	for _, host := range []string{"last", "other"} {
		f := withVolume(t, false, 1)
		backup := f.Snapshot()
		f.mustTurn("last", asUntagged)
		f.restore(backup, f.writtenBy(f.disks(), 1))
		f.expect(host, f.arrive(host, asProcess).listTag("vm"), wire.Unlisted)
		f.must(Command{Readmit: &owners.Readmit{Name: "v", Identity: host + "/vm"}})
		f.expect("once it is readmitted", f.arrive(host, asProcess).listTag("vm"), 0)
	}
}

func TestARenameOutdatesNoSharerUnderTheNewName(t *testing.T) {
	f := withVolume(t, true, 1)
	for i := range 2 * owners.KeptByName {
		f.mustTurn(fmt.Sprint("/", i), asTool)
	}
	f.must(Command{RenameVolume: &RenameVolume{Name: "v", To: "w", ID: 1}})
	q := wire.Register{Volume: 1, Shared: true, Plain: true, Writer: f.client("/0").Writer}
	f.expect("under the new name", f.must(Command{Register: &q}).Registered.Refusal, 0)
	f.must(create("v", 1))
	f.expect("under the old", f.turn("/1", asTool), wire.Interrupted)
}

func TestAToolFillsAnEmptyNamesakeAfterManyMounts(t *testing.T) {
	f := withVolume(t, false, 1)
	f.mustTurn("10.0.0.1", asUntagged)
	f.mountMany(asTool)
	f.makeAgain()
	f.mustTurn("10.0.0.1", asUntagged)
}

func TestAnOwnersSessionBehindAnAttachGoesOnAfterAWrongGuess(t *testing.T) {
	f := withVolume(t, false, 1)
	behindAttach := func(q *wire.Register) { q.Reinstates, q.Writer.Attach = true, true }
	owner := f.arrive("host/iscsi", behindAttach)
	f.expect("its write", owner.write(), 0)
	f.arrive("host/iscsi", func(q *wire.Register) {
		behindAttach(q)
		q.Fence = append(q.Fence, owner.Writer.Generation)
	}).end(true)
	owner.Since = owner.Writer.Generation
	f.expect("its renewal", f.must(Command{Register: &owner.Register}).Registered.Refusal, 0)
}

func TestAReadmissionShutsNoLaterMountOut(t *testing.T) {
	f := withVolume(t, false, 1)
	f.mustTurn("/desk", asMount(1))
	f.mustTurn("host/desk", asMount(2))
	f.mustTurn("/a", asTool)
	f.must(Command{Readmit: &owners.Readmit{Name: "v", Identity: "host/desk"}})
	f.mustTurn("/b", asTool)
	f.mustTurn("host/desk", asMount(3))
}

func TestASharedVolumesViewerIsOutdatedOnItsNamesake(t *testing.T) {
	f := withVolume(t, true, 1)
	f.arrive("/iscsi", func(q *wire.Register) { q.Lists = wire.ListViewer })
	if all := f.ListedClients(1); len(all.Away)+len(all.Outdated) > 0 {
		t.Errorf("it is listed as %+v", all)
	}
	f.makeAgain()
	f.expect("its return", f.turn("/iscsi", asSystemInitiator), wire.Interrupted)
}

// asListedProcess names its host's boot, as a real one does, and so has a client record.
func asListedProcess(q *wire.Register) {
	asProcess(q)
	q.Boot = 1
}

func (c *plain) exit() {
	w := c.Writer
	c.f.must(Command{Leave: &wire.Leave{Volume: c.Volume, Name: "v", Identity: w.Identity, Token: w.Token, Incarnation: w.Incarnation, Generation: w.Generation, Orderly: true}})
}

func TestAReleaseForgetsNoCacheThatIsConnected(t *testing.T) {
	asViewer := func(q *wire.Register) { q.Lists = wire.ListViewer }
	for owner, kind := range map[string]func(*wire.Register){"/colleague": asTool, "host": asListedProcess} {
		f := withVolume(t, false, 1)
		guest, saved := f.arrive("host", asListedProcess), f.arrive("away", asListedProcess)
		f.expect("the tags", guest.listTag("vm")+saved.listTag("saved"), 0)
		saved.exit()
		f.expect("the owner", f.arrive(owner, kind).write(), 0)
		f.arrive("/viewer", asViewer)
		f.arrive("/gone", asViewer).end(false)
		f.must(Command{Release: &owners.Release{Name: "v", NoBar: true}})
		guest.exit()

		f.expect("the resumed guest", f.arrive("host", asListedProcess).listTag("vm"), wire.Interrupted)
		f.expect("the viewer's return", f.turn("/viewer", asSystemInitiator), wire.Interrupted)
		f.expect("a viewer that had no connection", f.turn("/gone", asSystemInitiator), 0)
		f.must(Command{Release: &owners.Release{Name: "v", NoBar: true}})
		f.must(Command{Release: &owners.Release{Name: "v", NoBar: true}}) // of the free volume
		f.expect("a tag that had none", f.arrive("away", asListedProcess).listTag("saved"), 0)
	}
}

// The process connected before the upgrade was finished.
func TestTheLateListingOfAnOutdatedProcessOutdatesItsTag(t *testing.T) {
	for _, ownerStays := range []bool{false, true} {
		f := withVolume(t, false, 1)
		guest, colleague := f.arrive("host", asListedProcess), f.arrive("/colleague", asTool)
		f.expect("the colleague", colleague.write(), 0)
		if !ownerStays {
			colleague.end(true)
		}
		f.expect("its listing", guest.listTag("vm"), wire.Interrupted)
		colleague.end(true)
		guest.exit()
		f.expect("the resumed guest", f.arrive("host", asListedProcess).listTag("vm"), wire.Interrupted)
	}
}

// A restore has forgotten its listing.
func TestAWriteListsItsProcessesTags(t *testing.T) {
	f := withVolume(t, false, 1)
	guest := f.arrive("host", asListedProcess)
	f.expect("its write", f.must(Command{Owns: []wire.Own{{Volume: 1, Writer: guest.Writer, Tags: []string{"host/vm"}}}}).Ownings[0].Refusal, 0)
	guest.exit()
	f.mustTurn("/colleague", asTool)
	f.expect("the resumed guest", f.arrive("host", asListedProcess).listTag("vm"), wire.Interrupted)
}
