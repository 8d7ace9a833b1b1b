package admin

import (
	"cmp"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/control/policy"
)

// describeCopies returns the first few copies, those under way first. Only one whose speed has been measured has a time left.
func describeCopies(e evidence, moves []policy.Move) []Copy {
	idle := func(m policy.Move) int { return one(m.Paused) + one(m.Left == 0) }
	moves = first(slices.SortedStableFunc(slices.Values(moves), func(a, b policy.Move) int { return idle(a) - idle(b) }))
	return each(moves, func(m policy.Move) Copy {
		c := Copy{Volume: volumeName(e.State, m.Unit), Index: m.Unit.Index(), Cause: cmp.Or(string(m.Cause), "resync"),
			From: e.State.Name(cmp.Or(m.Leaving, m.From)), To: e.State.Name(m.To), Paused: m.Paused, Sent: m.Sent, Left: m.Left}
		if m.PerChunk > 0 { // sparse data, or a few changed blocks
			c.Left = m.Left / cluster.ChunkSize * m.PerChunk
		}
		if idle(m) == 0 && m.Speed > 0 {
			c.SecondsLeft = float64(m.Left) / m.Speed
		}
		return c
	})
}
