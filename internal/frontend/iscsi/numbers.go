package iscsi

import (
	"errors"
	"slices"

	"causeway/internal/frontend/iscsi/pdu"
)

// numbers are a session's counts of commands and statuses (RFC 7143, section 4.2.2). They wrap around.
type numbers struct {
	statSN, expCmdSN uint32
	// open counts the tasks that have taken a number and not ended. Each keeps the window from moving on.
	open uint32
	// further counts the places by which the window has been widened. See window.go.
	further  uint32
	widening widening
	// cancelled has the numbers, after expCmdSN, of commands that were aborted before they came.
	cancelled []uint32
}

func (n *numbers) room() uint32 { return window + n.further - n.open }

// awaits reports whether a number is in the window.
func (n *numbers) awaits(cmdSN uint32) bool { return cmdSN-n.expCmdSN < n.room() }

// cancel counts a command that is awaited as received. It is ignored when it comes.
func (n *numbers) cancel(cmdSN uint32) {
	if n.awaits(cmdSN) && !slices.Contains(n.cancelled, cmdSN) {
		n.cancelled = append(n.cancelled, cmdSN)
	}
	n.passCancelled()
}

func (n *numbers) passCancelled() {
	for i := slices.Index(n.cancelled, n.expCmdSN); i >= 0; i = slices.Index(n.cancelled, n.expCmdSN) {
		n.cancelled = slices.Delete(n.cancelled, i, i+1)
		n.expCmdSN++
	}
}

// stamp fills in a PDU's numbers.
func (n *numbers) stamp(h *pdu.Header) {
	h.Set(pdu.ExpCmdSN, n.expCmdSN)
	h.Set(pdu.MaxCmdSN, n.expCmdSN+n.room()-1)
	op := h.Opcode()
	if op == pdu.DataIn && !h.Has(pdu.HasStatus) {
		return
	}
	h.Set(pdu.StatSN, n.statSN)
	isPing := op == pdu.NopIn && h.Get(pdu.TaskTag) == pdu.NoTag
	if op != pdu.ReadyToTransfer && !isPing {
		n.statSN++
	}
}

// number takes a request's command number, and reports whether to act on it. One outside the window is ignored.
// A SCSI command then counts as open, until its task ends.
func (s *session) number(q *pdu.Header) (due bool, _ error) {
	if q.IsImmediate() {
		return true, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	cmdSN := q.Get(pdu.CmdSN)
	switch {
	case !s.awaits(cmdSN), slices.Contains(s.cancelled, cmdSN):
		return false, nil
	case cmdSN != s.expCmdSN: // on one connection, nothing can fill the gap
		return false, errors.New("it skipped a command number")
	}
	s.expCmdSN++
	s.passCancelled()
	if q.Opcode() == pdu.Command {
		s.open++
	}
	return true, nil
}
