package placement

import (
	"sort"
	"time"

	"causeway/internal/cluster"
)

// clock runs cooldowns down. It never runs ahead of real time, so no cooldown ends early:
//
//   - Within a term it advances by what that leader's monotonic clock measured.
//   - A new term adds only the time since its leader was elected. Every earlier term's entry was stamped before
//     that, so nothing is counted twice, and the time between the last entry and the election is not counted at
//     all.
//   - An entry may commit long after it was stamped. So a move's cooldown
//     starts not at its own stamp, but at the first stamp taken after the move
//     was applied: its mark.
type clock struct {
	Now     time.Duration
	Term    uint64
	Elapsed time.Duration
	// LastMoved is the highest Moved of a unit, or of a set of shards.
	LastMoved cluster.Epoch
	// Marks rise in both fields.
	Marks []mark
	// Stalls is explained in absence.go.
	Stalls []Stall `cbor:",omitempty"`
}

// mark says that every epoch up to Epoch had been applied by the time At.
type mark struct {
	Epoch cluster.Epoch
	At    time.Duration
}

// at returns the clock's reading at a stamp, and false if the stamp is no later than the last.
func (c *clock) at(st Stamp) (time.Duration, bool) {
	switch {
	case st.Term > c.Term && st.Elapsed >= 0:
		return c.Now + st.Elapsed, true
	case st.Term == c.Term && st.Elapsed > c.Elapsed:
		return c.Now + st.Elapsed - c.Elapsed, true
	}
	return c.Now, false
}

func (c *clock) advance(st Stamp) {
	if now, later := c.at(st); later {
		c.Now, c.Term, c.Elapsed = now, st.Term, st.Elapsed
	}
	// A stamp of an older term may have been read after a newer leader was elected, at a time that Now does not cover.
	if st.Term == c.Term && c.unmarked() && st.Seen > c.marked() {
		c.Marks = append(c.Marks, mark{st.Seen, c.Now})
	}
	// The first mark stands for every epoch before it, so dropping marks can
	// only make a move look more recent, and these look old enough.
	for len(c.Marks) > 1 && c.Now-c.Marks[1].At >= cluster.MaxCooldown {
		c.Marks = c.Marks[1:]
	}
}

func (c *clock) marked() cluster.Epoch {
	if len(c.Marks) == 0 {
		return 0
	}
	return c.Marks[len(c.Marks)-1].Epoch
}

func (c *clock) unmarked() bool { return c.LastMoved > c.marked() }

// left returns what remains of the cooldown of a move of the given epoch.
func (c *clock) left(moved cluster.Epoch, st Stamp, cooldown time.Duration) time.Duration {
	if moved == 0 {
		return 0
	}
	i := sort.Search(len(c.Marks), func(i int) bool { return c.Marks[i].Epoch >= moved })
	if i == len(c.Marks) {
		return cooldown
	}
	now, _ := c.at(st)
	return max(0, cooldown-(now-c.Marks[i].At))
}

// WantsStamp reports whether an empty command would be worth its entry: to
// start a cooldown, or so that a change of leader does not lose much of one.
// The same goes for time in the trash, and a server's absence. While none runs, it is false.
func (s *State) WantsStamp(at Stamp) bool {
	c, cooldown := &s.p.Clock, s.p.Settings.Cooldown
	now, _ := c.at(at)
	if s.trashWantsStamp(now) || s.absenceWantsStamp(now, at.Elapsed) {
		return true
	}
	if c.unmarked() {
		return now-c.Now >= min(time.Second, cooldown/10)
	}
	return c.left(c.LastMoved, Stamp{}, cooldown) > 0 && now-c.Now >= cooldown/10
}
