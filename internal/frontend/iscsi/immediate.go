package iscsi

import (
	"causeway/internal/frontend"
	"causeway/internal/frontend/core"
	"causeway/internal/frontend/iscsi/pdu"
)

// No command is refused for want of memory. Only immediate data comes unasked, and a login agrees to no more of it
// than it has set aside for a whole window. All the rest is asked for, once there is memory for it.
//
// The first 7 sessions get the ample allowance, and the next 128 the small one. Later ones send no immediate data.
// A write that is longer than its session's allowance takes one more round trip.
const ampleImmediate, smallImmediate = 64 << 10, frontend.BlockSize

// stageWindow gives the session its allowance, until unstage.
func (l *login) stageWindow() {
	switch budget := l.server.Budget; {
	case l.discovery, l.target.ReadOnly:
	case budget.Stage(maxTasks*ampleImmediate, core.StagingBytes/2):
		l.terms.allowance = ampleImmediate
	case budget.Stage(maxTasks*smallImmediate, 0):
		l.terms.allowance = smallImmediate
	}
}

func (l *login) unstage() { l.server.Budget.Unstage(int64(maxTasks * l.terms.allowance)) }

// exceedsAllowance reports whether the initiator has left a key at a default that is too generous.
func (l *login) exceedsAllowance() bool {
	return !l.discovery && l.terms.immediateData && l.terms.firstBurst > l.terms.allowance
}

// offerAllowance adds the target's own offer. By the keys' rules, no answer can raise it (RFC 7143, sections 13.11 and 13.14).
func (l *login) offerAllowance(text []byte) []byte {
	if l.terms.allowance == 0 {
		l.offered, l.terms.immediateData = "ImmediateData", false
		return pdu.AppendKey(text, l.offered, "No")
	}
	l.offered, l.terms.firstBurst = "FirstBurstLength", l.terms.allowance
	return pdu.AppendKey(text, l.offered, l.terms.allowance)
}
