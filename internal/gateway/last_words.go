package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/timing"
)

// maxWords bounds the attaches that are remembered for one credential and volume, and wordsAtOnce those in one entry of the log.
const maxWords, wordsAtOnce = 1024, 256

// lastWords remembers whether each attach had its volume open. One that falls silent may only be asleep.
type lastWords struct {
	news wait.Broadcast

	mu    sync.Mutex
	words map[holder][]*lastWord
	swept time.Time
}

type lastWord struct {
	wire.LastWord
	heard time.Time
	// logged means that the leader has had its Opening.
	logged bool
}

func (w *lastWord) expired() bool { return time.Since(w.heard) > wire.LastWordKept }

func (w *lastWord) aged() wire.LastWord {
	word := w.LastWord
	word.Age = time.Since(w.heard)
	return word
}

func (l *lastWords) note(who holder, q *wire.Attach) {
	opening := q.Opening
	if q.Stopping {
		opening = wire.Stopped
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	w := l.find(who, q)
	if w.heard.IsZero() || opening > w.Opening { // calls may overtake each other
		w.Opening, w.logged = opening, false
		l.news.Fire()
	}
	w.Busy, w.heard = !q.Idle, time.Now()
	if time.Since(l.swept) > time.Hour {
		l.swept = w.heard
		l.forget((*lastWord).expired)
	}
}

// find returns a process's word. A new one takes the place of those that it follows, unless they still speak.
func (l *lastWords) find(who holder, q *wire.Attach) *lastWord {
	for _, w := range l.words[who] {
		if w.Process == q.Process {
			return w
		}
	}
	if l.words == nil {
		l.words = map[holder][]*lastWord{}
	}
	w := &lastWord{LastWord: wire.LastWord{Volume: who.volume, Identity: who.identity, Process: q.Process, Place: q.Place}}
	kept := slices.DeleteFunc(l.words[who], func(old *lastWord) bool { return w.Follows(old.LastWord) && time.Since(old.heard) > AttachedFor })
	l.words[who] = append(kept[max(len(kept)+1-maxWords, 0):], w)
	return w
}

func (l *lastWords) forget(which func(*lastWord) bool) {
	for who, words := range l.words {
		l.words[who] = slices.DeleteFunc(words, which)
		if len(l.words[who]) == 0 {
			delete(l.words, who)
		}
	}
}

func (l *lastWords) answer(_ context.Context, _ cluster.Identity, q wire.LastWords) (found []wire.LastWord, _ wire.Code) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.forget(func(w *lastWord) bool { return w.Volume == q.Volume && (w.expired() || q.Forgets(w.LastWord)) })
	return l.pick(func(w *lastWord) bool { return w.Volume == q.Volume }), wire.OK
}

func (l *lastWords) pick(which func(*lastWord) bool) (found []wire.LastWord) {
	for _, words := range l.words {
		for _, w := range words {
			if which(w) {
				found = append(found, w.aged())
			}
		}
	}
	return found
}

func (l *lastWords) unlogged() []wire.LastWord {
	l.mu.Lock()
	defer l.mu.Unlock()
	found := l.pick(func(w *lastWord) bool { return !w.logged })
	return found[:min(len(found), wordsAtOnce)]
}

func (l *lastWords) noteLogged(sent []wire.LastWord) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range sent {
		for _, w := range l.words[holder{s.Identity, s.Volume}] {
			w.logged = w.logged || w.Process == s.Process && w.Opening == s.Opening
		}
	}
}

// logLastWords tells the leader of each change until ctx ends, so that it outlasts this gateway. No client waits for that.
func (g *Gateway) logLastWords(ctx context.Context) {
	l := &g.attached.lastWords
	for ctx.Err() == nil {
		news := l.news.Next()
		switch words := l.unlogged(); {
		case len(words) == 0:
			wait.Happens(ctx, news)
		case g.member.LogOpenings(ctx, words) == nil:
			l.noteLogged(words)
		default:
			wait.Sleep(ctx, timing.Retry)
		}
	}
}
