package store

import "slices"

// MaxProofs bounds a chunk's proofs. To have too few is safe.
const MaxProofs = 256

// Proof says that some blocks of a chunk have not been written since it was at Version. So any copy
// that has them as of that version has their content. It stays with the blocks until they are written or repaired.
type Proof struct {
	Version Version
	Blocks  Mask
}

// AppendProofs adds what some proofs say of some blocks, as far as there is space.
func AppendProofs(to, proofs []Proof, of Mask) []Proof {
	for _, p := range proofs {
		p.Blocks = p.Blocks.And(of)
		says := func(o Proof) bool { return o.Version == p.Version && p.Blocks.Without(o.Blocks).Empty() }
		if p.Version != 0 && !p.Blocks.Empty() && len(to) < MaxProofs && !slices.ContainsFunc(to, says) {
			to = append(to, p)
		}
	}
	return to
}

// stillBad returns the blocks that a record makes bad, and that its proofs show to be the same as before it. The chunk is at some version.
func (l recentWrites) stillBad(r *record, at Version) (same Mask) {
	for _, p := range r.Proofs {
		same = same.Or(l.unwritten(r.chunk(), at, p.Version).And(p.Blocks))
	}
	return same.And(r.Bad)
}

func encodeProofs(b []byte, proofs []Proof) []byte {
	b = appendNumbers(b, uint64(len(proofs)))
	for _, p := range proofs {
		b = appendMask(appendNumbers(b, uint64(p.Version)), p.Blocks)
	}
	return b
}

func (d *decoder) proofs() (proofs []Proof) {
	for range d.atMost(MaxProofs) {
		proofs = append(proofs, Proof{Version(d.number()), d.mask()})
	}
	return proofs
}
