package placement

import (
	"iter"

	"causeway/internal/cluster"
)

// EachVolume yields what Volumes returns, in no order and without a copy.
func (s *State) EachVolume() iter.Seq[*cluster.Volume] {
	return func(yield func(*cluster.Volume) bool) {
		for _, v := range s.volumeNames {
			if !yield(&v.Volume) {
				return
			}
		}
	}
}
