package replica

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

// A head is only a count. Copies that are all reverted with their memory give a forgotten write's head to the next one, and that
// may have asked the managers before the first was told. So a receipt also has a salt, which is part of the change's random version.
// A copy that has another salt at that place in its order is of another history. The store has the last few, so that outlasts a crash.

// keptSalts is how far behind its head a copy can still tell, at least, in one process. Only changes that race carry it on so far.
const keptSalts = 256

// salts has those of the last changes, oldest first. Zero stands for a change with no version.
type salts struct {
	list []uint32
	// last is the Seq of the newest.
	last uint64
}

func saltsOf(head cluster.Head, versions []store.Version) salts {
	s := salts{last: head.Seq}
	for _, v := range versions {
		s.list = append(s.list, uint32(v))
	}
	return s
}

// add takes the change that has moved the head on.
func (s *salts) add(op *store.Op) {
	if op.Head.Seq != s.last+1 {
		s.list = nil
	}
	if len(s.list) >= 2*keptSalts {
		s.list = slices.Delete(s.list, 0, len(s.list)-keptSalts)
	}
	s.list, s.last = append(s.list, uint32(op.Version)), op.Head.Seq
}

// backTo forgets those after a head.
func (s *salts) backTo(head cluster.Head) {
	if s.last > head.Seq {
		s.list, s.last = s.list[:len(s.list)-min(int(s.last-head.Seq), len(s.list))], head.Seq
	}
}

// at returns zero if the salt is not known.
func (s *salts) at(head cluster.Head) uint64 {
	if head.Seq > s.last || s.last-head.Seq >= uint64(len(s.list)) {
		return 0
	}
	return uint64(s.list[len(s.list)-1-int(s.last-head.Seq)])
}

// newest returns the salt of the last change that has one, or zero if that is not known.
func (s *salts) newest() uint64 {
	for _, salt := range slices.Backward(s.list) {
		if salt != 0 {
			return uint64(salt)
		}
	}
	return 0
}

// contradict reports whether a receipt is for another change than the copy has in that place.
func (s *salts) contradict(r wire.Receipt) bool {
	own := s.at(r.Head)
	return own != 0 && r.Tag != 0 && own != r.Tag
}

// receiptFor returns the receipt for one of the copy's heads.
func (l *local) receiptFor(head cluster.Head, since cluster.Epoch) wire.Receipt {
	return wire.Receipt{Head: head, Since: since, Tag: l.salts.at(head)}
}
