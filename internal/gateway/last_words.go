package gateway

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// lastWordKept is as long as a client may sleep.
const lastWordKept = 7 * 24 * time.Hour

// lastWords remembers whether each attach had its volume open. One that falls silent may only be asleep.
type lastWords struct {
	mu    sync.Mutex
	words map[holder]lastWord
	swept time.Time
}

type lastWord struct {
	process cluster.Nonce
	opening wire.Opening
	busy    bool
	heard   time.Time
}

func (w lastWord) expired() bool { return time.Since(w.heard) > lastWordKept }

func (l *lastWords) note(who holder, q *wire.Attach) {
	word := lastWord{q.Process, q.Opening, !q.Idle, time.Now()}
	if q.Stopping {
		word.opening = wire.Stopped
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.words == nil {
		l.words = map[holder]lastWord{}
	}
	if earlier := l.words[who]; earlier.process == word.process { // calls may overtake each other
		word.opening = max(word.opening, earlier.opening)
	}
	l.words[who] = word
	if time.Since(l.swept) > time.Hour {
		l.swept = word.heard
		maps.DeleteFunc(l.words, func(_ holder, w lastWord) bool { return w.expired() })
	}
}

func (l *lastWords) answer(_ context.Context, _ cluster.Identity, q wire.LastWords) (words []wire.LastWord, _ wire.Code) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for who, w := range l.words {
		meant := q.Forget && (len(q.Only) == 0 || slices.Contains(q.Only, who.identity))
		switch {
		case who.volume != q.Volume:
		case w.expired(), meant && (w.opening.Open() || w.opening == 0 && w.busy):
			delete(l.words, who)
		default:
			words = append(words, wire.LastWord{Identity: who.identity, Process: w.process, Opening: w.opening, Age: time.Since(w.heard), Busy: w.busy})
		}
	}
	return words, wire.OK
}
