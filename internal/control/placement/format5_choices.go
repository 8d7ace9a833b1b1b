package placement

import (
	"cmp"
	"slices"

	"causeway/internal/cluster"
)

// Format 5 dated each setting and drain, so that its restores could merge those of two histories.

// choice5 dates what an operator last said of one setting, or of one node's drain.
type choice5 struct {
	Setting  string `cbor:",omitempty"`
	Value    string `cbor:",omitempty"`
	Node     string `cbor:",omitempty"`
	Draining bool   `cbor:",omitempty"`
	At       cluster.Epoch
	// Wall is the leader's time, but never before that of the choice that this one replaced. So it orders the
	// choices of two histories, whose epochs do not compare, and no clock can reorder those of one.
	Wall int64 `cbor:",omitempty"`
}

// latestChoices5 returns the latest choice for each setting and node. It changes neither list.
func latestChoices5(some, more []choice5) []choice5 {
	subject := func(a, b choice5) int { return cmp.Or(cmp.Compare(a.Setting, b.Setting), cmp.Compare(a.Node, b.Node)) }
	all := slices.Concat(some, more)
	slices.SortStableFunc(all, func(a, b choice5) int {
		return cmp.Or(subject(a, b), cmp.Compare(b.Wall, a.Wall), cmp.Compare(b.At, a.At))
	})
	return slices.CompactFunc(all, func(a, b choice5) bool { return subject(a, b) == 0 })
}

// choose5 records a choice of the open epoch.
func (t *txn) choose5(c choice5) {
	if !t.before(5) && t.before(6) {
		c.At, c.Wall = t.epoch().epoch, t.cmd.Stamp.Wall
		for _, last := range t.p.Choices {
			if last.Setting == c.Setting && last.Node == c.Node {
				c.Wall = max(c.Wall, last.Wall)
			}
		}
		t.p.Choices = latestChoices5(t.p.Choices, []choice5{c})
	}
}

// undrainName5 keeps a new node from inheriting the drain of a removed namesake.
func (t *txn) undrainName5(name string) {
	if slices.ContainsFunc(t.p.Choices, func(c choice5) bool { return c.Node == name && c.Draining }) {
		t.choose5(choice5{Node: name})
	}
}

func (s *State) choicesAfter5(e cluster.Epoch) []choice5 {
	return slices.DeleteFunc(slices.Clone(s.p.Choices), func(c choice5) bool { return c.At <= e })
}
