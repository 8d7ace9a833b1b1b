package admin

import (
	"slices"

	"causeway/internal/cluster"
)

// helpDeskCommands destroy nothing, and keep nothing from being destroyed. Any other command, and so any new one, is an admin's.
var helpDeskCommands = []string{opReleaseVolume.name, opReadmit.name, opCreateSnapshot.name, opSetLimit.name}

// needs returns the least role that may make a call, and what to call that in a refusal.
func needs(c Call, kind opKind) (_ cluster.Role, what string) {
	switch {
	case c.Op == opBackup.name: // it has the cluster's keys
		return cluster.Admin, c.Op
	case kind == question:
		return cluster.Viewer, c.Op
	case c.Op == opCreateSnapshot.name && asksForLock(c):
		return cluster.Admin, "locking a snapshot"
	case slices.Contains(helpDeskCommands, c.Op):
		return cluster.HelpDesk, c.Op
	}
	return cluster.Admin, c.Op
}

func asksForLock(c Call) bool {
	snapshot, _ := decodeArgs[NewSnapshot](c.Op, c.Args) // the handler refuses what does not decode
	return snapshot.LockSeconds != 0
}

// checkRole refuses a call that is beyond its credential. One with no credential comes from within the process.
func checkRole(c Call, kind opKind) *Error {
	has := c.Credential.Role
	least, what := needs(c, kind)
	if has == "" || slices.Index(cluster.OperatorRoles, has) >= slices.Index(cluster.OperatorRoles, least) {
		return nil
	}
	return errorf(Denied, "%s needs the role %s, and %s has the role %s, so nothing was done", what, least, c.Credential.Name, has)
}

// loggedArgs bounds the characters of a command's arguments in the log.
const loggedArgs = 2048

// audit logs each call that needs more than a viewer, with its outcome.
func (s *Service) audit(c Call, kind opKind, reply Reply) {
	if least, _ := needs(c, kind); least == cluster.Viewer {
		return
	}
	outcome := "done"
	if reply.Error != nil {
		outcome = string(reply.Error.Code) + ": " + reply.Error.Message
	}
	s.options.Log.Info("an operator's command", "operator", c.Operator, "role", c.Credential.Role, "serial", c.Credential.Serial,
		"command", c.Op, "arguments", string(c.Args[:min(len(c.Args), loggedArgs)]), "outcome", outcome)
}
