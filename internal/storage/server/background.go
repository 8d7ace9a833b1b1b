package server

import (
	"time"

	"causeway/internal/base/chores"
)

// startChores lists all the work that a server does by itself, the most urgent first. None of it waits for another's turn.
// What reads or sends data for upkeep pays the pacer, which has the one budget and its order of ranks.
func (s *Server) startChores() {
	type plan = chores.Plan
	add := s.chores.Add

	// Clients wait for these.
	add(&s.watchdog.ticking, plan{}, s.tick)
	add(&s.quorum.asking, plan{}, s.askNextQuorum)
	add(&s.doubts, plan{}, s.gatherReceipts)
	add(&s.catalog.saving, plan{Rest: catalogPause}, s.saver.save)

	// These find a fault before more clients meet it.
	add(&s.hangs.reading, plan{}, s.hangs.probeReads)
	add(&s.hangs.looking, plan{Every: hangTick}, s.hangs.look)
	add(&s.hangs.writing, plan{Every: probeEvery}, s.hangs.probeWrites)
	add(&s.speed.judging, plan{}, s.speed.judge)

	// These keep data safe from a later fault.
	for i := range s.receiptHolders.each {
		k := &s.receiptHolders.each[i]
		add(&k.storing, plan{Every: reviewHolders}, k.store)
	}
	add(&s.settlements.sending, plan{Gather: settleGather}, s.sendSettlements)
	add(&s.deputies.showing, plan{Gather: showGather}, s.showClosedLogs)
	add(&s.scrubber.repairing, plan{}, s.scrubber.repairSuspects)
	add(&s.scrubber.passing, plan{Every: scrubNap}, s.scrubber.pass)
	add(&s.scrubber.indexing, plan{Every: scrubNap}, s.scrubber.checkIndex)

	// These free memory and space.
	add(&s.tails.sweeping, plan{Gather: sweepEvery}, s.tails.sweep)
	add(&s.settling, plan{Rest: time.Second}, s.settleStrays)
	add(&s.vettings.vetting, plan{}, s.vettings.run)
	add(&s.keepers.forgetting, plan{}, s.keepers.forgetLapsed)
	add(&s.damaged.clearing, plan{}, s.damaged.clear)
	add(&s.kept.clearing, plan{}, s.kept.clear)

	s.speed.judging.Wake()
	s.damaged.clearSoon()
	s.kept.clearing.Wake()
}

// initChores makes the types that have a chore. They may be woken from then on.
func (s *Server) initChores(name string) {
	s.chores = chores.New(s.ctx)
	now := time.Now()
	s.watchdog.ownWaits.lasts, s.watchdog.tickedAt, s.watchdog.speed = 2*pausesLast, now, &s.speed
	s.hangs.s, s.speed.s, s.saver.s, s.saver.pause = s, s, s, catalogPause
	s.damaged.s, s.damaged.server = s, name
	s.scrubber.s, s.scrubber.indexCheckedAt, s.scrubber.suspects = s, now, make(chan suspect, maxSuspects)
	s.kept.init(s)
	s.receiptHolders.init(s)
	s.quorum.init()
	s.vettings.init(s)
	s.keepers.init()
}

// endChores follows the end of the server's context.
func (s *Server) endChores() {
	s.chores.Wait()
	s.saver.saveLast()
	s.hangs.closeProbe()
}
