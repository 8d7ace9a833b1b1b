package cluster

import (
	"slices"
	"strconv"
	"strings"
)

// Lineage lists the epochs of revocations in rising order, with dots between them. It is text because certificates carry it.
type Lineage string

// lineageLength bounds a Lineage, which keeps the latest.
const lineageLength = 8

// LineageOf returns that of a revocation which takes the place of some others.
func LineageOf(replaced []RevokedName) Lineage {
	var epochs []Epoch
	for _, n := range replaced {
		epochs = append(append(epochs, n.Earlier.epochs()...), n.Epoch)
	}
	slices.Sort(epochs)
	epochs = slices.Compact(epochs)
	var texts []string
	for _, e := range epochs[max(0, len(epochs)-lineageLength):] {
		texts = append(texts, strconv.FormatUint(uint64(e), 10))
	}
	return Lineage(strings.Join(texts, "."))
}

func (l Lineage) epochs() (epochs []Epoch) {
	for text := range strings.SplitSeq(string(l), ".") {
		if e, err := strconv.ParseUint(text, 10, 64); err == nil {
			epochs = append(epochs, Epoch(e))
		}
	}
	return epochs
}

// mayHave reports whether an epoch is listed, or may have been dropped for later ones.
func (l Lineage) mayHave(e Epoch) bool {
	epochs := l.epochs()
	return slices.Contains(epochs, e) || len(epochs) == lineageLength && e < epochs[0]
}
