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
