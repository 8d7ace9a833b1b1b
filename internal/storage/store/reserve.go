package store

// Reservation is the store's word that it will take an op. The zero Reservation is none.
type Reservation struct {
	given bool
	bytes int64
}

// Reserve refuses an op as Submit would, or else sets its space aside. It is for an op that others will apply first.
// The caller then submits the op with the Reservation, or calls Release. Such an op is never refused for want of space.
func (s *Store) Reserve(op Op) (Reservation, error) {
	t := tasks.Get().(*task)
	defer t.recycle()
	t.Op = op
	if err := t.prepare(); err != nil {
		return Reservation{}, err
	}
	if err := s.failure(); err != nil {
		return Reservation{}, err
	}
	s.weigh(t)
	var c chunk
	if !t.Blocks.Empty() {
		c = s.index.lookup(t.Unit, t.chunk())
	}
	if !s.findSpace(t, c, 0) && !s.findSpace(t, c, s.queue.claimed(t.key(), c, t.Blocks)) {
		return Reservation{}, ErrNoSpace
	}
	s.space.promised.Add(t.promised)
	return Reservation{true, t.promised}, nil
}

// Release gives up a Reservation whose op will not be submitted.
func (s *Store) Release(r Reservation) { s.space.promised.Add(-r.bytes) }
