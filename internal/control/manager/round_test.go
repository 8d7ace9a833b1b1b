package manager

import (
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/transport/link"
)

// roundTable is one unit, and the manager with which its nodes make rounds.
type roundTable struct {
	*fleet
	manager                     *Manager
	unit                        cluster.Unit
	primary, secondary, another string
}

func simulateRounds(t *testing.T, test func(*roundTable)) {
	simulate(t, func(f *fleet) {
		f.create("v", 1)
		rt := &roundTable{fleet: f, manager: f.leader()}
		rt.manager.View(func(s *placement.State) {
			rt.unit = s.UnitsOf(1)[0].Unit
			rt.primary, rt.secondary = s.Name(rt.unit.Primary), s.Name(rt.unit.Secondary)
			for _, n := range s.Nodes() {
				if n.Role == cluster.Server && !rt.unit.HasCopy(n.ID) {
					rt.another = n.Name
				}
			}
		})
		test(rt)
	})
}

func (rt *roundTable) receipt(seq, salt uint64) wire.Receipt {
	return wire.Receipt{Head: cluster.Head{Epoch: rt.unit.Epoch, Seq: seq}, Since: rt.unit.Epoch, Tag: salt}
}

func (rt *roundTable) round(from string, q wire.Round) (a wire.RoundReply, code wire.Code) {
	n, done := rt.nodes[from], make(chan struct{})
	q.Joined = n.Joined().Epoch
	peer := n.link.Peer(rt.manager.log.Status().Leader, link.Main)
	peer.Call(wire.KindRound, q.Append(nil), buf.Buf{}, func(answered wire.Code, header []byte, _ buf.Buf) {
		defer close(done)
		if code = answered; code == wire.OK {
			code = a.Parse(header, len(q.Receipts))
		}
	})
	<-done
	return a, code
}

func (rt *roundTable) mustRound(from string, q wire.Round) {
	rt.t.Helper()
	if _, code := rt.round(from, q); code != wire.OK {
		rt.t.Fatalf("%s got %v", from, code)
	}
}

// expect tells a receipt, or asks if that is zero.
func (rt *roundTable) expect(from string, told wire.Receipt, follows cluster.Head, want wire.KeptReceipt) {
	rt.t.Helper()
	a, code := rt.round(from, wire.Round{Receipts: []wire.UnitReceipt{{Unit: rt.unit.ID, Receipt: told, Follows: follows}}})
	if code != wire.OK || a.Kept[0] != want {
		rt.t.Fatalf("%s told %+v, and got %v, %+v, want %+v", from, told, code, a.Kept, want)
	}
}

func (rt *roundTable) expectKept(want wire.Receipt) {
	rt.t.Helper()
	rt.expect("g3", wire.Receipt{}, cluster.Head{}, wire.KeptReceipt{Receipt: want})
}

func (rt *roundTable) expectFloor(want cluster.Head) {
	rt.t.Helper()
	time.Sleep(time.Second)
	rt.manager.View(func(s *placement.State) {
		if got := s.Unit(rt.unit.ID).Floor; got != want {
			rt.t.Errorf("the log's floor is %v, want %v", got, want)
		}
	})
}

func TestAGatewaysReceiptIsKeptAndLogged(t *testing.T) {
	simulateRounds(t, func(rt *roundTable) {
		first := rt.receipt(1, 'a')
		rt.expect("g1", first, cluster.Head{}, wire.KeptReceipt{})
		rt.expectFloor(first.Head)
		rt.expectKept(first)
	})
}

func TestAGatewaysReceiptReplacesOnlyOneThatItFollows(t *testing.T) {
	simulateRounds(t, func(rt *roundTable) {
		var none cluster.Head
		second, third := rt.receipt(2, 'b'), rt.receipt(3, 'c')
		rt.expect("g1", second, none, wire.KeptReceipt{})
		for _, racing := range []wire.Receipt{rt.receipt(1, 'x'), rt.receipt(2, 'y'), rt.receipt(3, 'z')} {
			rt.expect("g2", racing, rt.receipt(1, 'x').Head, wire.KeptReceipt{Receipt: second, Refused: true})
		}
		rt.expectFloor(second.Head)
		rt.expect("g2", second, none, wire.KeptReceipt{Receipt: second})
		rt.expect("g1", rt.receipt(1, 'a'), none, wire.KeptReceipt{Receipt: second})
		rt.expect("g1", third, none, wire.KeptReceipt{Receipt: second})
		rt.expect("g2", rt.receipt(4, 'd'), third.Head, wire.KeptReceipt{Receipt: third})
		rt.expect(rt.primary, rt.receipt(6, 'f'), none, wire.KeptReceipt{Receipt: rt.receipt(4, 'd')})
		rt.expectKept(rt.receipt(6, 'f'))
	})
}

// An idle unit has a new primary, which may have no salt for its head.
func TestTheSameWriteIsKeptWithItsLatestTerm(t *testing.T) {
	simulateRounds(t, func(rt *roundTable) {
		var none cluster.Head
		first := rt.receipt(1, 'a')
		salted, unsalted := wire.Receipt{Head: first.Head, Since: first.Since + 1, Tag: 'a'}, wire.Receipt{Head: first.Head, Since: first.Since + 2}
		rt.expect("g1", first, none, wire.KeptReceipt{})
		rt.expect("g2", salted, none, wire.KeptReceipt{Receipt: first})
		rt.expect("g1", unsalted, none, wire.KeptReceipt{Receipt: salted, Refused: true})
		rt.expect("g1", unsalted, first.Head, wire.KeptReceipt{Receipt: salted})
		rt.expectKept(unsalted)
	})
}

func TestADeposedPrimarysReceiptIsRefusedOnceItsSuccessorHasWritten(t *testing.T) {
	simulateRounds(t, func(rt *roundTable) {
		next := rt.unit.Epoch + 1
		later := wire.Receipt{Head: cluster.Head{Epoch: next, Seq: 2}, Since: next}
		rt.expect(rt.secondary, later, cluster.Head{}, wire.KeptReceipt{})
		rt.expect(rt.primary, rt.receipt(2, 'b'), cluster.Head{}, wire.KeptReceipt{Receipt: later, Refused: true})
	})
}

func TestALimitRefusesHigherReceiptsOfEarlierEpochs(t *testing.T) {
	simulateRounds(t, func(rt *roundTable) {
		var none cluster.Head
		inherited, held, next := rt.receipt(1, 'a'), rt.receipt(2, 'b'), rt.unit.Epoch+1
		limit := wire.Round{Limits: []wire.Limit{{Unit: rt.unit.ID, Epoch: next, Inherited: inherited.Head}}}
		if _, code := rt.round("g1", limit); code != wire.Invalid {
			rt.t.Errorf("a gateway's limit got %v", code)
		}
		rt.mustRound(rt.secondary, limit)
		rt.expect("g1", held, none, wire.KeptReceipt{Refused: true, PastLimit: true})
		rt.expect(rt.primary, held, none, wire.KeptReceipt{Refused: true, PastLimit: true})
		rt.expectFloor(none)
		rt.expect("g1", inherited, none, wire.KeptReceipt{})
		inFlight := wire.Receipt{Head: held.Head, Since: next, Tag: 'c'}
		rt.expect("g1", inFlight, none, wire.KeptReceipt{Receipt: inherited})
		rt.expect("g1", held, none, wire.KeptReceipt{Receipt: inFlight, Refused: true, PastLimit: true})
	})
}

func TestAServerIsBelievedOnlyAboutItsOwnUnits(t *testing.T) {
	simulateRounds(t, func(rt *roundTable) {
		var none cluster.Head
		rt.expect(rt.another, rt.receipt(9, 0), none, wire.KeptReceipt{Refused: true})
		early := wire.Receipt{Head: cluster.Head{Epoch: rt.unit.Epoch + 1000, Seq: 9}}
		rt.expect(rt.another, early, none, wire.KeptReceipt{})
		rt.mustRound(rt.another, wire.Round{Limits: []wire.Limit{{Unit: rt.unit.ID, Epoch: early.Head.Epoch}}})
		rt.expectFloor(none)
		rt.expect("g1", rt.receipt(1, 'a'), none, wire.KeptReceipt{})
	})
}

// A manager that is behind the log hears of a unit before it has applied the unit's birth.
func TestAReceiptOfAnEpochThatIsNotYetAppliedIsKept(t *testing.T) {
	for _, from := range []string{"g1", "s1"} {
		simulateRounds(t, func(rt *roundTable) {
			var epoch cluster.Epoch
			rt.manager.View(func(s *placement.State) { epoch = s.Epoch() })
			rt.unit.ID, rt.unit.Epoch = cluster.UnitOf(2, 0), epoch+1
			var early []wire.UnitReceipt
			for i := range 30 { // so that s1 holds some
				early = append(early, wire.UnitReceipt{Unit: cluster.UnitOf(2, i), Receipt: rt.receipt(1, 'a')})
			}
			rt.mustRound(from, wire.Round{Receipts: early})
			rt.create("w", 30)
			for _, r := range early {
				rt.manager.View(func(s *placement.State) { rt.unit = s.Unit(r.Unit).Unit })
				if from != "g1" && !rt.unit.HasCopy(rt.id("s1")) {
					r.Receipt = wire.Receipt{}
				}
				rt.expectKept(r.Receipt)
				rt.expectFloor(r.Receipt.Head)
			}
		})
	}
}

func TestAReceiptThatTheRecordDoesNotCountIsForgotten(t *testing.T) {
	simulateRounds(t, func(rt *roundTable) {
		var epoch cluster.Epoch
		rt.manager.View(func(s *placement.State) { epoch = s.Epoch() })
		ofAnotherHistory := wire.Receipt{Head: cluster.Head{Epoch: epoch + 1, Seq: 1}}
		rt.expect("g1", ofAnotherHistory, cluster.Head{}, wire.KeptReceipt{})
		rt.expectKept(ofAnotherHistory)
		rt.create("w", 1)
		counted := rt.receipt(1, 'a')
		rt.expect("g2", counted, cluster.Head{}, wire.KeptReceipt{})
		rt.expectKept(counted)
		rt.expectFloor(counted.Head)
	})
}

func TestAPlainRoundDoesNotWaitForTheState(t *testing.T) {
	simulate(t, func(f *fleet) {
		m := f.leader()
		m.stateMu.Lock()
		defer m.stateMu.Unlock()
		told := wire.UnitReceipt{Unit: 1, Receipt: wire.Receipt{Head: cluster.Head{Epoch: 1, Seq: 1}}}
		var a wire.RoundReply
		code := m.exchange(cluster.Identity{Name: "g1", Role: cluster.Gateway}, &wire.Round{Receipts: []wire.UnitReceipt{told, {Unit: 1}}}, &a)
		if code != wire.OK || a.Kept[1].Receipt != told.Receipt {
			t.Errorf("got %v, %+v", code, a)
		}
	})
}

func TestTheReceiptsOfUnitsThatAreGoneAreSwept(t *testing.T) {
	var table receiptTable
	s := placement.New()
	s.Apply(&placement.Command{Init: &placement.Init{Cluster: 1}})
	for i := range 2 * leastSwept * receiptShards {
		table.takePlain(teller{isGateway: true}, &wire.UnitReceipt{Unit: cluster.UnitOf(1, i), Receipt: wire.Receipt{Head: cluster.Head{Epoch: s.Epoch(), Seq: 1}}})
	}
	table.handOverFloors(s, new(floorBatch))
	for i := range table {
		if kept := len(table[i].of); kept > 0 {
			t.Fatalf("a shard keeps %d", kept)
		}
	}
}
