package placement

import (
	"slices"
	"strings"

	"causeway/internal/cluster"
)

// CheckLists refuses access lists with an entry that is malformed, or that names a group other than those given.
func CheckLists(groups []string, lists ...[]string) error {
	for _, entry := range slices.Concat(lists...) {
		name, named := strings.CutPrefix(entry, cluster.GroupPrefix)
		if named && !slices.Contains(groups, name) {
			return noGroup(name)
		}
	}
	return checkEntries(lists...)
}
