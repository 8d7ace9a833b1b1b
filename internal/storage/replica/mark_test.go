package replica

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

func TestMarksTellHistoriesApart(t *testing.T) {
	// markAfter gives the mark of a copy that took changes with some versions. Zero is a fence.
	markAfter := func(term cluster.Epoch, versions ...store.Version) wire.Receipt {
		head := cluster.Head{Epoch: 2, Seq: 9}
		l := local{history: history{head: head, terms: cluster.Terms{{Since: term}}}, salts: saltsOf(head, versions)}
		return l.mark()
	}
	for name, c := range map[string]struct {
		a, b wire.Receipt
		same bool
	}{
		"one history":                        {markAfter(3, 7, 0), markAfter(3, 6, 7, 0), true},
		"a copy that has just been filled":   {markAfter(3), markAfter(3, 7), true},
		"such a copy, from an earlier term":  {markAfter(3), markAfter(4, 7), false},
		"a process that was reverted":        {markAfter(3, 7), markAfter(3, 8), false},
		"the same, and a fence that follows": {markAfter(3, 7, 0), markAfter(3, 8, 0), false},
	} {
		if got := sameMark(c.a, c.b); got != c.same {
			t.Errorf("%s: sameMark(%v, %v) is %t", name, c.a, c.b, got)
		}
	}
}
