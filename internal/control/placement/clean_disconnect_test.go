package placement

import (
	"fmt"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/owners"
)

func asSystemInitiator(q *wire.Register) { q.Reinstates, q.Boot = true, 1 }

func (f *fixture) makeAgain() {
	f.must(Command{TrashVolume: &TrashVolume{Name: "v", Force: true}})
	f.must(create("v", 1))
}

func TestNoGoodbyeEndsACache(t *testing.T) {
	for identity, shape := range map[string]func(*wire.Register){"/desk": asMount(7), "10.0.0.1": asUntagged, "/iscsi": asSystemInitiator} {
		f := withVolume(t, false, 1)
		f.mustTurn(identity, shape)
		f.mustTurn(identity, shape)
		f.mustTurn("10.0.0.2", asUntagged)
		f.expect(identity+" after another's write", f.turn(identity, shape), wire.Interrupted)
		f.mustTurn("10.0.0.3", asUntagged) // it has never had the volume
		f.mountMany(asTool)
		f.expect(identity+" after many more", f.turn(identity, shape), wire.Interrupted)
		f.must(Command{Readmit: &owners.Readmit{Name: "v", Identity: identity}})
		f.mustTurn(identity, shape)
	}
}

func TestAMachinesNewMountsNeedNoOperatorAndLeaveOneVisit(t *testing.T) {
	for _, shared := range []bool{false, true} {
		f := withVolume(t, shared, 1)
		for mount := range cluster.Nonce(10) {
			f.arrive("/desk", asMount(mount+1)).end(true)
		}
		if r := f.p.ClientTables["v"]; len(r) != 1 {
			t.Fatalf("ten mounts left %d visits", len(r))
		}
		f.mountMany(asTool)
		f.mustTurn("/desk", asMount(11))
	}
}

// A tool that only looks does not wait for the log to hear its clean disconnect.
func TestAToolWhoseGoodbyeIsLateDoesNotShutItsOwnMachineOut(t *testing.T) {
	f := withVolume(t, false, 1)
	look := f.arrive("10.0.0.1", asUntagged)
	f.mustTurn("10.0.0.1", asUntagged)
	look.end(true)
	f.mustTurn("10.0.0.1", asUntagged)
}

func TestAClientWithOneNameMayFillAnEmptyNamesakeUntilAnotherWrites(t *testing.T) {
	for identity, shape := range map[string]func(*wire.Register){"10.0.0.1": asUntagged, "/iscsi": asSystemInitiator} {
		f := withVolume(t, false, 1)
		f.mustTurn(identity, shape)
		f.makeAgain()
		f.mustTurn(identity, shape)
		f.makeAgain()
		f.mustTurn("/other", asTool)
		f.expect(identity, f.turn(identity, shape), wire.Interrupted)
	}
}

func TestTagsThatLeftASharedVolumeAreOutdatedByOtherDataUnderItsName(t *testing.T) {
	for name, change := range map[string]func(*fixture){
		"a namesake": (*fixture).makeAgain,
		"unsharing":  func(f *fixture) { f.must(Command{SetShared: &SetShared{Name: "v"}}) },
	} {
		f := withVolume(t, true, 1)
		const tags = 3 * owners.KeptByName
		for i := range 2 * tags {
			f.mustTurn(fmt.Sprint("/", i%tags), asTool)
		}
		if r := f.p.ClientTables["v"]; len(r) > owners.KeptByName {
			t.Fatalf("%d tags are kept by name", len(r))
		}
		change(f)
		for i := range tags {
			f.expect(fmt.Sprint(name, ", tag ", i), f.turn(fmt.Sprint("/", i), asTool), wire.Interrupted)
		}
		f.must(Command{Readmit: &owners.Readmit{Name: "v", Identity: "/0"}})
		f.mustTurn("/0", asTool)
		f.mustTurn("/new", asTool)
	}
}

func TestAnOutdatedTagIsRefusedUnderAnyCertificate(t *testing.T) {
	for _, hashed := range []bool{false, true} {
		f := withVolume(t, false, 1)
		f.mustTurn("host1/vm", asRun(1))
		f.mustTurn("host2/vm", asRun(2)) // it moves, and nobody has written meanwhile
		f.mustTurn("host2/vm", asRun(3))
		f.mustTurn("colleague/a", asTool)
		if hashed {
			f.mountMany(asTool)
		}
		f.expect("on another host", f.turn("host3/vm", asRun(4)), wire.Interrupted)
		f.expect("with no certificate", f.turn("/vm", asRun(5)), wire.Interrupted)
		f.expect("without /own", f.turn("host2/vm", asTool), wire.Interrupted)
		f.must(Command{Readmit: &owners.Readmit{Name: "v", Identity: "host3/vm"}})
		f.mustTurn("host3/vm", asRun(6))
	}
}

func TestAViewerThatKeepsLosingItsSessionTakesLittleRoom(t *testing.T) {
	f := withVolume(t, false, 1)
	for range 5 * owners.MaxViewerSessions {
		f.arrive("/iscsi", func(q *wire.Register) { q.Lists = wire.ListViewer })
	}
	if r := f.p.ClientTables["v"]; len(r) > owners.MaxViewerSessions {
		t.Errorf("it has %d visits", len(r))
	}
	f.expect("its return", f.turn("/iscsi", asSystemInitiator), wire.Interrupted)
}
