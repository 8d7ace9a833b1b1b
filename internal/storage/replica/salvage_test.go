package replica_test

import (
	"strings"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

// salvageOnB has B return on a disk from before the log, once A is dead. The log's first page has 3 for block 1, and its last has 5.
func salvageOnB(t *testing.T) *script {
	s := &script{t: t}
	s.play("create 2", "deputies 100", "write A 1 1", "save B", "write A 0 2", "sweep", "sweep", "crash B", "restore B", "write A 1 3", "wait 1s",
		"write A 1 4", "write A 1 5", "crash A", "log down A", "start B", "wait 1s")
	if b := s.servers[2]; b.disk.head != (cluster.Head{}) || b.disk.values[1] != 5 || b.process.replica.TakesLog() {
		t.Fatalf("B has not salvaged the log\n%s", &s.out)
	}
	return s
}

// The primary may have that write in a layer above a snapshot, which then still has the older block.
func TestASalvagedChunkProvesNoBlockByTheHeadThatItsCopyHad(t *testing.T) {
	b := salvageOnB(t).servers[2]
	unwritten := []wire.Proof{{Blocks: store.Span(1, 1), Since: b.disk.reached}}
	if proven := b.process.replica.Proven(0, unwritten); !proven.Empty() {
		t.Error("B vouches for a block that it has overwritten")
	}
}

func TestANewRecordPutsNoOlderWriteOverASalvagedOne(t *testing.T) {
	s := salvageOnB(t)
	b, deputy := s.servers[2], s.servers[s.log.record.Deputy.Server]
	s.do([]string{"log", "give-up-primary"}, false)
	for range 50 {
		for s.tick(); s.deliver(0) || b.sync() || deputy.sync(); {
			if got := b.disk.values[1]; got != 5 {
				t.Fatalf("the block has %d again", got)
			}
		}
	}
	if b.process.replica.TakesLog() {
		t.Error("B has not finished")
	}
}

// The managers ask only about a unit that has a log, and would take a no for leave to accept the copy.
func TestACopyThatHasYetToHearOfALogDoesNotSayThatItHasTakenIt(t *testing.T) {
	s := &script{t: t}
	s.play("create 2", "deputies 100", "write A 0 1", "cut B A log", "write A 0 2", "wait 100ms")
	b := s.servers[2].process.replica
	if !strings.Contains(s.out.String(), "write A 0 2: ok") || b.Record().HasDeputy() {
		t.Fatalf("B has not been dropped unawares\n%s", &s.out)
	}
	if !b.TakesLog() {
		t.Error("B says that it can gain nothing")
	}
}

// A was only cut off. It goes on while B is, and then dies.
func TestASalvageMissesNoWriteThatIsLoggedAfterIt(t *testing.T) {
	s := &script{t: t}
	s.play("create 2", "deputies 100", "write A 1 1", "save B", "write A 0 2", "sweep", "sweep", "crash B", "restore B", "write A 1 3", "wait 1s",
		"cut A B log", "log down A", "start B", "wait 1s")
	if b := s.servers[2]; b.disk.values[1] != 3 || b.process.replica.TakesLog() {
		t.Fatalf("B has not salvaged the log\n%s", &s.out)
	}
	s.play("cut B D log", "heal A log", "write A 1 4", "wait 1s", "write A 1 5", "wait 1s", "crash A", "heal", "wait 5s")
	if !strings.Contains(s.out.String(), "write A 1 5: ok") || !s.log.record.HasDeputy() || s.servers[2].disk.values[1] != 5 {
		t.Errorf("B lacks the later write\n%s", &s.out)
	}
}
