package server

// A primary's question lets its disk sync a change together with its heir's (replica/given.go). It saves the write one sync, and costs the
// two servers about a tenth more CPU time for that write. journal/design/both-disks-sync-at-once.md has the figures.
const (
	// With under fewChanges others in flight, a server has that time to spare.
	fewChanges = 4
	// A change that takes slowChangeTrips round trips mostly waits for the disk, and not for a processor.
	slowChangeTrips = 3
)

func (h host) QuestionsPay() bool {
	s := h.s
	return s.unansweredChanges.Load() < fewChanges || s.spares.usualChange.Value() >= slowChangeTrips*s.questions.usualConfirm()
}
