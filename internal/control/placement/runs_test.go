package placement

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/owners"
)

func TestAReadmissionKeepsARunWhosePlaceAnotherHasTaken(t *testing.T) {
	for name, shutOut := range map[string]func(*fixture){
		"an outdated tool": func(f *fixture) { f.arrive("/vm", asTool).end(false); f.mustTurn("/vm", asRun(2)) },
		"a bar": func(f *fixture) {
			next := f.arrive("/vm", asRun(2))
			f.expect("the next run's write", next.write(), 0)
			f.must(Command{Release: &owners.Release{Name: "v"}})
			next.end(true)
		},
		"a restore": func(f *fixture) {
			f.mustTurn("/vm", asRun(2))
			f.restore(f.Snapshot(), f.writtenBy(f.disks(), 1))
		},
	} {
		f := withVolume(t, false, 1)
		f.freeze(1)
		shutOut(f)
		f.must(Command{Readmit: &owners.Readmit{Name: "v", Identity: "/vm"}})
		f.expect("the frozen run, after "+name, f.arrive("/vm", asRun(1)).answer.Refusal, wire.Interrupted)
		f.expect("a new run, after "+name, f.turn("/vm", asRun(3)), 0)
	}
}

func TestAReadmissionClearsEveryRunOnceAStrangerHasWritten(t *testing.T) {
	f := withVolume(t, false, 1)
	f.freeze(1)
	f.mustTurn("/vm", asRun(2))
	f.mustTurn("/other", asTool)
	f.must(Command{Readmit: &owners.Readmit{Name: "v", Identity: "/vm"}})
	f.mustTurn("/vm", asRun(3))
}

func TestAReadmissionClearsOnlyTheLastRun(t *testing.T) {
	f := withVolume(t, false, 1)
	f.mustTurn("/vm", asRun(1))
	f.mustTurn("/vm", asRun(2))
	f.mustTurn("/other", asTool)
	f.must(Command{Readmit: &owners.Readmit{Name: "v", Identity: "/vm"}})
	f.expect("the run that was saved before the last", f.turn("/vm", asRun(1)), wire.Interrupted)
	f.mustTurn("/vm", asRun(2))
}

func TestASocketsGuestOfAnEarlierReleaseIsKnownUnderItsTag(t *testing.T) {
	for outdated, want := range map[bool]wire.Refusal{true: wire.Interrupted, false: 0} {
		f := withVolume(t, false, 1)
		f.mustTurn("ws", asSocketGuest)
		if outdated {
			f.mustTurn("/other", asTool)
		}
		for range 2 {
			f.expect("the guest", f.turn("ws/vm", asSocketGuest), want)
		}
	}
}

func TestAnOutdatedTagCannotReturnAsAGuest(t *testing.T) {
	for name, between := range map[string]func(*fixture){
		"listed": func(f *fixture) { f.mustTurn("/other", asTool) },
		"hashed": func(f *fixture) { f.mountMany(asTool) },
	} {
		f := withVolume(t, false, 1)
		f.mustTurn("/vm", asTool)
		between(f)
		f.expect(name, f.turn("/vm", asRun(1)), wire.Interrupted)
	}
}

func TestAGuestBootsForEverFromWhatAToolWithItsTagWrote(t *testing.T) {
	f := withVolume(t, false, 1)
	f.mustTurn("/vm", asTool)
	for start := range cluster.Nonce(3 * owners.KeptByName) {
		f.mustTurn("/vm", asRun(start+1))
	}
}
