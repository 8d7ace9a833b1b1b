package placement

// refuseGroups5 refuses a group in the words of an entry before format 6, which the state keeps.
func (t *txn) refuseGroups5(lists ...[]string) error {
	if t.before(6) {
		return checkAccess(lists...)
	}
	return nil
}
