package replica

import (
	"maps"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// The leader gives up on a copy that has long had no less left than before. So a report must show progress when it
// happens, and only then. A chunk is left until it has landed. And what a failed learner had left stands until the next has
// compared itself, or the leader would hear of its last progress whenever it happened to read a report from inside a later attempt.

func (l *Learner) progress() wire.CopyProgress {
	rec := l.p.rec
	left := (int64(l.need.GetCardinality()) + int64(len(l.flying))) * cluster.ChunkSize
	return wire.CopyProgress{Unit: rec.ID, To: l.f.id, Joined: l.f.joined, Move: l.f.id == rec.Target, Sent: l.sent, Left: left, Compared: l.compared,
		PerChunk: l.chunkBytes / max(l.chunks, 1)}
}

// leaveWord keeps a failed learner's progress for the reports.
func (l *Learner) leaveWord() {
	if !l.compared || l.f.required {
		return
	}
	word := l.progress()
	word.Stopped = true
	l.p.leaveWord(word)
}

// leaveWord reports a copy's progress until a session has compared it.
func (p *primary) leaveWord(word wire.CopyProgress) {
	if p.lastWords == nil {
		p.lastWords = map[cluster.NodeID]wire.CopyProgress{}
	}
	p.lastWords[word.To] = word
}

// reportCopies lists each learner once, and says whether there was any.
func (p *primary) reportCopies(status *wire.Status) (listed bool) {
	maps.DeleteFunc(p.lastWords, func(id cluster.NodeID, word wire.CopyProgress) bool {
		return !p.leading || !p.wantsFilled(id) || p.Host.Node(id).Joined > word.Joined
	})
	before := len(status.Copies)
	for _, word := range p.lastWords {
		status.Copies = append(status.Copies, word)
	}
	for _, f := range p.followers {
		if _, told := p.lastWords[f.id]; !told && !f.required && f.state != opening { // most may be waiting their turn
			status.Copies = append(status.Copies, f.learner.progress())
		}
	}
	return len(status.Copies) > before
}

// reportBehind lists each copy that the primary should be filling, even if no attempt gets as far as a session. The server times them.
func (p *primary) reportBehind(status *wire.Status) (listed bool) {
	if !p.serving() || len(p.rec.Stale) == 0 && p.rec.Target == 0 {
		return false
	}
	for _, id := range append([]cluster.NodeID{p.rec.Target}, p.rec.Stale...) {
		if p.wantsFilled(id) {
			status.Stalls, listed = append(status.Stalls, wire.CopyStall{Unit: p.rec.ID, To: id}), true
		}
	}
	return listed
}
