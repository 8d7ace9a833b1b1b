package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/testbed/simnet"
	"causeway/internal/transport/link"
)

const ownersGeneration = 7

func ownerWith(s *sequence) *numbering {
	return &numbering{generation: ownersGeneration, units: map[cluster.UnitID]*sequence{0: s}}
}

func TestAReadNamesItsOwnerOnlyIfEveryWriteToItsBlocksHasSucceeded(t *testing.T) {
	read := wire.IO{Op: wire.Read, Offset: 4096 + 512, Length: 512}
	for name, c := range map[string]struct {
		writes *sequence
		names  bool
	}{
		"no write":                          {nil, true},
		"open in the blocks on either side": {&sequence{open: []opened{{from: 0, to: 4096}, {from: 8192, to: 9000}}}, true},
		"open in other bytes of its block":  {&sequence{open: []opened{{from: 8191, to: 8192}}}, false},
		"one has failed":                    {&sequence{barrier: 5, succeeded: 5}, false},
		"a later one has shut that out":     {&sequence{barrier: 5, succeeded: 6}, true},
	} {
		if got := ownerWith(c.writes).accountsFor(&read); (got == ownersGeneration) != c.names {
			t.Errorf("%s: it names %d", name, got)
		}
	}
}

func TestAnOwnersReadTellsIfAWriteHasOvertakenIt(t *testing.T) {
	writes, receipt := new(sequence), wire.Receipt{Since: 3}
	p := newPiece(wire.IO{Op: wire.Read, Length: 512}, terms{})
	p.io.Writer.Generation = ownersGeneration
	p.insight = insight{writer: ownerWith(writes), tenure: &cluster.Tenure{Owner: ownersGeneration},
		informed: true, term: receipt.Since, note: wire.WroteLast}
	var r rounds
	if r.needsTell(p, receipt) {
		t.Error("an undisturbed read tells")
	}
	if !r.needsTell(p, wire.Receipt{Since: 4}) {
		t.Error("a read from another term does not tell")
	}
	if writes.open = []opened{{to: 512}}; !r.needsTell(p, receipt) {
		t.Error("an overtaken read does not tell")
	}
}

func TestAnAttachRepeatsAReadThatAWriteHasOvertaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w1 := cluster.Identity{Name: "w1", Role: cluster.Client}
		node := link.New(link.Config{Self: w1, Network: simnet.New(1).Host("w1"), Security: simnet.Security{Identity: w1}})
		defer node.Close()
		d := newDispatcher(fixedHop{to: hop{peer: node.Peer("g1", link.Main), kind: wire.KindForward}})
		d.readsNameWriters = true
		writes, ends := new(sequence), 0
		p := newPiece(wire.IO{Op: wire.Read, Length: 512}, terms{began: time.Now()})
		p.insight.writer, p.done = ownerWith(writes), func(wire.Code, []byte, buf.Buf) { ends++ }
		d.submit(p)
		writes.open = []opened{{to: 512}}
		for want, named := range []cluster.Generation{ownersGeneration, 0} {
			if p.io.Writer.Generation != named {
				t.Errorf("attempt %d names %d", p.attempt, p.io.Writer.Generation)
			}
			if d.answer(p, p.attempt, preamble{}, wire.OK, nil, buf.Buf{}); ends != want {
				t.Fatalf("it has ended %d times, want %d", ends, want)
			}
		}
	})
}

func TestAnAttachThatKnowsMoreThanItsGatewayHasToldIsNotInformed(t *testing.T) {
	at := func(since cluster.Epoch, seq uint64) wire.Receipt {
		return wire.Receipt{Head: cluster.Head{Epoch: since, Seq: seq}, Since: since}
	}
	for _, c := range []struct {
		own      wire.Receipt
		snapshot cluster.SnapshotID
		informed bool
	}{
		{wire.Receipt{}, 0, true}, {at(3, 9), 0, true}, {at(3, 10), 0, true}, {at(3, 11), 0, false}, {at(2, 9), 0, false},
		{at(3, 11), 1, true}, {at(2, 9), 1, false},
	} {
		p := newPiece(wire.IO{Op: wire.Read, Seen: c.own, Snapshot: c.snapshot}, terms{})
		if p.source = forwarder; p.learntFrom(at(3, 10)) != c.informed {
			t.Errorf("%+v", c)
		}
	}
}

func TestAReadWaitsForNoCompanyFromInformedOnes(t *testing.T) {
	r, reads := rounds{d: newDispatcher(nowhere{})}, new(flow)
	for range 100 {
		p := newPiece(wire.IO{Op: wire.Read}, terms{})
		p.flow, p.insight.informed = reads, true
		r.d.pieces.push(p)
	}
	if company := r.company(); company != 0 {
		t.Errorf("it waits for %d others", company)
	}
}
