package iscsi

import (
	"causeway/internal/frontend/core"
	"causeway/internal/frontend/iscsi/pdu"
)

// libiscsi's pings take command numbers, so they wait behind any command that the window has no room for, and QEMU drops a session
// that leaves three unanswered. Commands may wait longer than that, for a limit or a route. So a window that closes is widened.
//
// Each further place has memory reserved, as the first ones have. What a command does not need for its immediate data goes towards
// more places. A session widens only if that leaves a quarter of the memory for logins, and half as much as it holds for other sessions.
const widestWindow = 32 * window

// widening is the memory of a session's further places. The session's mu guards it.
type widening struct {
	// staged is set aside. With unused, which is what the open commands have left of their allowances, it covers those places.
	staged, unused int64
}

// lacking returns how much more must be set aside for so many further places.
func (s *session) lacking(further uint32) int64 {
	return max(int64(further)*(int64(s.allowance)+core.MinCost)-s.widening.unused, 0) - s.widening.staged
}

// setFurther changes the number of further places, and reports whether there is memory for them.
func (s *session) setFurther(further uint32) bool {
	more := s.lacking(further)
	if more < 0 {
		s.budget.Unstage(-more)
	} else if more > 0 && !s.budget.Stage(more, core.StagingBytes/4+(s.widening.staged+more)/2) {
		return false
	}
	s.further = further
	s.widening.staged += more
	return true
}

// enterWindow takes a numbered task, which came with so much data. It widens a window that has closed, if it can. The caller holds s.mu.
func (s *session) enterWindow(t *task, immediate int64) {
	t.unused = int64(s.allowance)
	if immediate > 0 {
		t.unused = max(t.unused-core.BufferCost(immediate), 0)
	}
	s.widening.unused += t.unused
	if s.room() > 0 || window+s.further >= widestWindow || !s.setFurther(s.further+window) {
		return
	}
	news := pdu.New(pdu.NopIn, pdu.Final, pdu.NoTag) // which asks for no answer (RFC 7143, section 11.19)
	news.Set(pdu.TransferTag, pdu.NoTag)
	s.say(&news, nil)
}

// leaveWindow takes the end of a numbered task. Its place goes with it, if there is room enough, or no memory to keep it. So MaxCmdSN never falls.
func (s *session) leaveWindow(t *task) {
	s.widening.unused -= t.unused
	if s.further > 0 && (s.room() >= window || !s.setFurther(s.further)) {
		s.setFurther(s.further - 1) // which needs no more than there is
	}
	s.open--
}

// closeWindow gives back the further places of a session that sends no more.
func (s *session) closeWindow() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.setFurther(0)
}
