package cluster

import (
	"cmp"
	"slices"
)

// Choice dates what an operator last said of one setting, or of one node's drain.
type Choice struct {
	Setting  string `cbor:",omitempty"`
	Value    string `cbor:",omitempty"`
	Node     string `cbor:",omitempty"`
	Draining bool   `cbor:",omitempty"`
	At       Epoch
	// Wall is the leader's time, but never before that of the choice that this one replaced. So it orders the
	// choices of two histories, whose epochs do not compare, and no clock can reorder those of one.
	Wall int64 `cbor:",omitempty"`
}

// LatestChoices returns the latest choice for each setting and node. It changes neither list.
func LatestChoices(some, more []Choice) []Choice {
	subject := func(a, b Choice) int { return cmp.Or(cmp.Compare(a.Setting, b.Setting), cmp.Compare(a.Node, b.Node)) }
	all := slices.Concat(some, more)
	slices.SortStableFunc(all, func(a, b Choice) int {
		return cmp.Or(subject(a, b), cmp.Compare(b.Wall, a.Wall), cmp.Compare(b.At, a.At))
	})
	return slices.CompactFunc(all, func(a, b Choice) bool { return subject(a, b) == 0 })
}
