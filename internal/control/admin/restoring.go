package admin

import (
	"slices"

	"causeway/internal/control/placement"
)

// errRestoring answers a command until a restore has finished. It is no refusal, and the log keeps no note of it.
var errRestoring = Error{Code: Unavailable, Message: placement.ErrRestoring.Error()}

// awaitsRestore reports whether a command cannot be answered yet. A restored log lacks the latest calls until it has read the
// servers' catalogs. So it cannot tell a new call from the repeat of one that has acted, and must not say that nothing changed.
func (s *Service) awaitsRestore(c Call) (awaits bool) {
	switch c.Op {
	case opFinishRestore.name, opAddManager.name, opRemoveManager.name:
		return false
	}
	s.manager.View(func(state *placement.State) { awaits = state.Restoring() })
	return awaits && !s.repeated(c)
}

// awaitsRevocations holds a call back until a restored log has learned from every server who was revoked since its backup.
// It passes only what leads there: a bare status, a release of the managers, and the end of a restore that gives servers up, which consent.go guards.
func awaitsRevocations(c Call) *Error {
	leadsOn := guidesRestore(c) || c.Op == opReleaseManagers.name || c.Op == opFinishRestore.name
	refusesItself := c.Op == opBackup.name
	if !c.unchecked || leadsOn || refusesItself {
		return nil
	}
	return &errRestoring
}

// guidesRestore reports whether a call is a question that an operator needs to end a restore.
func guidesRestore(c Call) bool { return c.Op == opStatus.name || c.Op == opRestoreChallenge.name }

// bare returns only what a status says of the managers, and how to go on with the restore. That names no volume or client.
func (s *Status) bare() Status {
	ofOthers := func(w Wait) bool {
		return !slices.ContainsFunc(s.Managers, func(m Manager) bool { return m.Name == w.Node })
	}
	return Status{
		Cluster: s.Cluster, Leader: s.Leader, Epoch: s.Epoch, AnsweredBy: s.AnsweredBy, Stale: s.Stale, Managers: s.Managers,
		Servers: s.Servers, Gateways: s.Gateways, Machines: s.Machines, Volumes: s.Volumes, Units: s.Units,
		Serving: Serving{State: "failing", Headline: "No client is served until the restore has finished."},
		Waits:   slices.DeleteFunc(s.Waits, ofOthers),
		Notes:   []string{"No more is shown until every server has told the leader which credentials are revoked."},

		Verdicts: []Verdict{}, FencedGateways: []string{}, SilentMachines: []string{}, Attention: []Node{}, Settling: []Settling{},
		PendingFences: []PendingFence{}, Outages: []Outage{}, Copies: []Copy{}, OneCopy: []OneCopy{}, Missing: []Missing{}, ApprovedRacks: []string{},
	}
}
