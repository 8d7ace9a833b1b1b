package placement

import "slices"

// outdateOnUnwritten does that, at the upgrade to level 7, for the volumes that were made before. A first write has done it for the others.
func (t *txn) outdateOnUnwritten() {
	inTrash := map[string]bool{}
	for _, v := range t.trash {
		inTrash[v.Name] = true
	}
	for _, v := range t.p.Volumes {
		if v.Trash != nil || v.Shared || v.LastWriter != "" {
			continue
		}
		// A restore doubts the clients of every name. Those of an empty volume that it found have seen no other data, unless it has had a namesake.
		foundEmpty := v.Inherited == 0 && v.Records[0].Born <= t.p.Restored
		anyDestroyed := len(t.p.Destroyed) > 0 // nothing keeps their names
		if !foundEmpty || anyDestroyed || inTrash[v.Name] || slices.ContainsFunc(t.p.ClientTables[v.Name], v.owned().UnseenBy) {
			t.owners().OutdateOnNew(v.owned())
		}
	}
}
