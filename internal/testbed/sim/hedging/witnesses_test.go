package hedging

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
	"causeway/internal/transport/link"
)

// atEachLevel tells a story at both that this release supports.
func atEachLevel(t *testing.T, script func(s *sim.Story)) {
	t.Parallel()
	t.Run("oldest level", func(t *testing.T) { sim.TellOn(t, sim.Shapes[0].AtLevel(cluster.OldestLevel), sharedUnit, script) })
	t.Run("newest level", func(t *testing.T) { sim.Tell(t, sharedUnit, script) })
}

// expectAWriteToBeTold makes a real write. Most managers must have its receipt as it is acknowledged.
func expectAWriteToBeTold(s *sim.Story) {
	s.Helper()
	c := s.Connect("w3", "g1")
	s.Write(c, '0')
	time.Sleep(3 * time.Second)
	before, callers := keptReceipts(s), s.Besides("", append(s.Named("m"), "g2")...)
	s.Write(c, '0')
	s.CutBetween(true, append(callers, "g2"), s.Named("m")) // so that nothing arrives after the acknowledgement
	s.CutBetween(true, callers, []string{"g2"})
	s.CutBetween(false, []string{"g2"}, s.Named("m"))
	var told []string
	for manager, kept := range keptReceipts(s) {
		if kept.Supersedes(before[manager]) {
			told = append(told, manager)
		}
	}
	s.CutBetween(false, s.Besides(""), s.Besides(""))
	if len(told) <= len(before)/2 {
		s.Errorf("only %v had the write's receipt before it was acknowledged", told)
	}
}

// keptReceipts has g2 ask each manager for the unit's.
func keptReceipts(s *sim.Story) map[string]wire.Receipt { return keptReceiptsOf(s, s.Record().ID) }

func keptReceiptsOf(s *sim.Story, unit cluster.UnitID) map[string]wire.Receipt {
	question := wire.Round{Receipts: []wire.UnitReceipt{{Unit: unit}}}
	kept := map[string]wire.Receipt{}
	for _, manager := range s.Named("m") {
		answered := make(chan []byte)
		s.LinksOf("g2").Peer(manager, link.Main).Call(wire.KindRound, question.Append(nil), buf.Buf{},
			func(_ wire.Code, header []byte, _ buf.Buf) { answered <- slices.Clone(header) })
		var answer wire.RoundReply
		if code := answer.Parse(<-answered, 1); code != wire.OK {
			s.Fatalf("%s gave no receipt: %v", manager, code)
		}
		kept[manager] = answer.Kept[0].Receipt
	}
	return kept
}

// expectNoOldData reads while some nodes are paused, and again once they have resumed.
func expectNoOldData(s *sim.Story, viewer *nbdclient.Client, paused []string) {
	s.Helper()
	s.ExpectUnavailable(viewer)
	for _, name := range paused {
		s.Must(s.Pause(name, false))
	}
	time.Sleep(15 * time.Second)
	s.Expect(viewer, '2')
}

// forgetAnAnswer has a fork of a server answer its part of a write of '2' over '1', and reverts the server.
// Only g1 and the primary have heard from the fork.
func forgetAnAnswer(s *sim.Story, server string, kind wire.Kind, answer func(question []byte) []byte) (viewer *nbdclient.Client) {
	unaware := s.Besides("", server, s.A, "g1")
	editor, viewer := s.Connect("w1", "g1"), s.Connect("w2", "g2")
	s.Write(editor, '1')
	s.Expect(viewer, '1')
	time.Sleep(3 * time.Second)
	s.CutBetween(true, []string{server}, unaware)
	fork, revert := s.SnapshotMemory(server)
	fork.Handle(kind, func(r *link.Request) { r.Reply(wire.OK, answer(r.Header), buf.Buf{}) })
	s.Write(editor, '2')
	revert()
	s.CutBetween(false, []string{server}, unaware)
	return viewer
}

// It would answer a hedge, or take over.
func TestASecondaryIsPutBackByAMomentWhileAllWhoKnowAreSilent(t *testing.T) {
	atEachLevel(t, func(s *sim.Story) {
		viewer := forgetAnAnswer(s, s.B, wire.KindApply, func([]byte) []byte { return new(wire.Timed).Append([]byte{0}) })
		s.Must(s.Pause(s.A, true))
		s.Must(s.Pause("g1", true))
		expectNoOldData(s, viewer, []string{s.A, "g1"})
	})
}

func TestAnOnlyCopyIsPutBackByAMomentWhileItsWritersGatewayIsSilent(t *testing.T) {
	atEachLevel(t, func(s *sim.Story) {
		s.CurrentCopies(s.Connect("w4", "g1"), true)
		viewer := forgetAnAnswer(s, s.A, wire.KindIO, sim.AcknowledgeWrite)
		s.Must(s.Pause("g1", true))
		s.ExpectUnavailable(viewer)
	})
}

// No report has carried the last write's floor, and no gateway remembers.
func TestCopiesWhoseDisksArePutBackByAMomentServeNoOldData(t *testing.T) {
	t.Parallel()
	sim.PairOrAlone(t, func(s *sim.Story, alone bool) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		servers := s.CurrentCopies(c, alone)
		time.Sleep(3 * time.Second)
		revert := s.Snapshot(servers...)
		s.Write(c, '2')
		for _, name := range slices.Concat(servers, s.Named("g")) {
			s.Must(s.Stop(name, true))
		}
		revert()
		for _, name := range s.Named("g") {
			s.Must(s.Start(name))
		}
		time.Sleep(10 * time.Second)
		s.ExpectUnavailable(s.Connect("w2", "g2"))
	})
}

// waitsOfWrites returns how long those of 100 writes took that took over 20 ms.
func waitsOfWrites(s *sim.Story, c *nbdclient.Client, every time.Duration) (waits []time.Duration) {
	for range 100 {
		began := time.Now()
		s.Write(c, '2')
		if took := time.Since(began); took > 20*time.Millisecond {
			waits = append(waits, took)
		}
		time.Sleep(every)
	}
	return waits
}

var managersFaults = map[string]func(s *sim.Story, manager string){
	"dead":    func(s *sim.Story, manager string) { s.Must(s.Stop(manager, true)) },
	"paused":  func(s *sim.Story, manager string) { s.Must(s.Pause(manager, true)) },
	"cut off": func(s *sim.Story, manager string) { s.Isolate(true, manager) },
	"slow":    func(s *sim.Story, manager string) { s.Net.Delay(manager, 150*time.Millisecond) },
}

func TestNoWriteWaitsForOneManager(t *testing.T) {
	t.Parallel()
	for name, upset := range managersFaults {
		t.Run(name, func(t *testing.T) {
			sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
				upset(s, s.Leader())
				if waits := waitsOfWrites(s, c, 50*time.Millisecond); len(waits) > 0 {
					s.Errorf("writes took %v", waits)
				}
			})
		})
	}
}

// The secondary waits 100 ms for them, and then the primary does.
func TestOnlyOneWriteWaitsForMostManagers(t *testing.T) {
	t.Parallel()
	for name, upset := range managersFaults {
		t.Run(name, func(t *testing.T) {
			sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
				upset(s, "m1")
				upset(s, "m2")
				waits := slices.Concat(waitsOfWrites(s, c, 20*time.Millisecond), waitsOfWrites(s, c, 1300*time.Millisecond))
				if len(waits) != 1 || waits[0] > 220*time.Millisecond {
					s.Errorf("writes took %v", waits)
				}
			})
		})
	}
}

func TestManagersThatReturnAreWaitedForAgain(t *testing.T) {
	atEachLevel(t, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.WithoutManagers(func() { waitsOfWrites(s, c, 50*time.Millisecond) })
		time.Sleep(5 * time.Second)
		expectAWriteToBeTold(s)
	})
}

func TestServersThatAreNeverPutBackWaitForNoManager(t *testing.T) {
	sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
		s.NeverPutBack.Store(true)
		s.Restart(s.A, s.B)
		time.Sleep(30 * time.Second)
		s.Write(c, '1')
		s.Isolate(true, s.Named("m")...)
		if waits := waitsOfWrites(s, c, 20*time.Millisecond); len(waits) > 0 {
			s.Errorf("writes took %v", waits)
		}
	})
}
