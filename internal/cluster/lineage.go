package cluster

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// Lineage says which revocations one comes after. It is text because certificates carry it.
//
// A log's history parts from another only at a gap or a restore, so the stretch from one of those to the next has
// one order. A Lineage has FIRST:LAST for each stretch with a revocation, with dots between them: the epoch
// that began the stretch, and that of its last revocation. Nothing is ever dropped, so no answer is a guess.
type Lineage string

// LineageOf returns that of a revocation in an epoch of the stretch that began with first, which takes the place of some others.
func LineageOf(first, epoch Epoch, replaced []RevokedName) Lineage {
	all := map[Epoch]Epoch{first: epoch}
	for _, n := range replaced {
		for began, last := range n.Earlier.stretches() {
			all[began] = max(all[began], last)
		}
	}
	var texts []string
	for _, began := range slices.Sorted(maps.Keys(all)) {
		texts = append(texts, fmt.Sprintf("%d:%d", began, all[began]))
	}
	return Lineage(strings.Join(texts, "."))
}

// stretches returns the last epoch of each by its first. Any other text shows no revocation.
func (l Lineage) stretches() map[Epoch]Epoch {
	all := map[Epoch]Epoch{}
	for text := range strings.SplitSeq(string(l), ".") {
		first, last, _ := strings.Cut(text, ":")
		began, _ := strconv.ParseUint(first, 10, 64)
		epoch, _ := strconv.ParseUint(last, 10, 64)
		all[Epoch(began)] = Epoch(epoch)
	}
	return all
}

// follows reports whether a lineage has got at least as far as another in each of that one's stretches.
func (l Lineage) follows(o Lineage) bool {
	own := l.stretches()
	for began, last := range o.stretches() {
		if own[began] < last {
			return false
		}
	}
	return true
}
