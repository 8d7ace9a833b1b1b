package iscsi

import (
	"causeway/internal/frontend/core"
	"causeway/internal/frontend/iscsi/pdu"
)

// libiscsi's pings take command numbers, so they wait behind any command that the window has no room for, and QEMU drops a session
// that leaves three unanswered. Commands may wait longer than that, for a limit or a route. So a window that closes is widened.
//
// Each further place has memory set aside, as the first ones have, and a quarter of that is left for logins.
const widestWindow = 32 * window

func (s *session) placeCost() int64 { return int64(s.allowance) + core.MinCost }

// keepWindowOpen widens a window that has closed, if it can. The caller holds s.mu.
func (s *session) keepWindowOpen() {
	if s.room() > 0 || window+s.further >= widestWindow || !s.budget.Stage(window*s.placeCost(), core.StagingBytes/4) {
		return
	}
	s.further += window
	news := pdu.New(pdu.NopIn, pdu.Final, pdu.NoTag) // which asks for no answer (RFC 7143, section 11.19)
	news.Set(pdu.TransferTag, pdu.NoTag)
	s.say(&news, nil)
}

// leaveWindow takes the end of a numbered task. Its place goes with it, if there is room enough. So MaxCmdSN never falls.
func (s *session) leaveWindow() {
	if s.further > 0 && s.room() >= window {
		s.further--
		s.budget.Unstage(s.placeCost())
	}
	s.open--
}

// closeWindow gives back the further places of a session that sends no more.
func (s *session) closeWindow() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.budget.Unstage(int64(s.further) * s.placeCost())
	s.further = 0
}
