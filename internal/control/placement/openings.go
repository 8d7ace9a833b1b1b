package placement

import (
	"errors"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/owners"
)

// An attach that falls silent may only be asleep, and gateways forget its last word when they restart. So from level 7 they pass each
// change on to the log. That only keeps commands from a volume that is open, so it may go by the time of day.

// Openings brings some attaches' words, or drops some of a volume's.
type Openings struct {
	Words  []wire.LastWord `cbor:",omitempty"`
	Forget *wire.LastWords `cbor:",omitempty"`
}

// opening is the last word from one place. Heard is in Unix nanoseconds.
type opening struct {
	wire.LastWord
	Heard int64
}

// LastWords returns those that the log has for a volume.
func (s *State) LastWords(id cluster.VolumeID, now time.Time) (words []wire.LastWord) {
	v := s.volumes[id]
	if v == nil {
		return nil
	}
	for _, o := range v.Openings {
		o.Age = now.Sub(time.Unix(0, o.Heard))
		words = append(words, o.LastWord)
	}
	return words
}

// IsNews reports whether a word is worth an entry.
func (s *State) IsNews(w wire.LastWord) bool {
	v := s.volumes[w.Volume]
	known := func(o opening) bool { return w.Follows(o.LastWord) && o.Process == w.Process && o.Opening >= w.Opening }
	closes := func(o opening) bool { return w.Follows(o.LastWord) && o.Open() }
	return v != nil && !slices.ContainsFunc(v.Openings, known) && (w.Opening != 0 || slices.ContainsFunc(v.Openings, closes))
}

func (t *txn) noteOpenings(c *Openings) error {
	if t.before(7) {
		return errors.New("openings are not logged until the upgrade is finished")
	}
	for _, w := range c.Words {
		if t.IsNews(w) {
			t.volumes[w.Volume].noteOpening(opening{w, t.cmd.Stamp.Wall - int64(w.Age)})
		}
	}
	if c.Forget != nil && t.volumes[c.Forget.Volume] != nil {
		v := t.volumes[c.Forget.Volume]
		v.Openings = slices.DeleteFunc(v.Openings, func(o opening) bool { return c.Forget.Forgets(o.LastWord) })
	}
	return nil
}

// noteOpening keeps a closing for as long as a gateway that is cut off could still bring the opening before it.
func (v *volume) noteOpening(next opening) {
	succeeded := func(o opening) bool {
		return o.Follows(next.LastWord) && o.Process != next.Process && o.Heard > next.Heard
	}
	if slices.ContainsFunc(v.Openings, succeeded) {
		return
	}
	full := len(v.Openings) >= owners.MaxClientRecords
	v.Openings = slices.DeleteFunc(v.Openings, func(o opening) bool {
		spent := !o.Open() && (full || next.Heard-o.Heard > int64(wire.LastWordKept))
		return spent || next.Follows(o.LastWord)
	})
	if len(v.Openings) < owners.MaxClientRecords {
		v.Openings = append(v.Openings, next)
	}
}

// forgetOpenings is for a restore, since no attach says again that it has closed.
func (s *State) forgetOpenings() {
	for _, v := range s.p.Volumes {
		v.Openings = nil
	}
}
