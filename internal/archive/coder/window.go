package coder

import (
	"context"
	"sync"
	"time"

	"causeway/internal/base/fifo"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/timing"
)

// A row is 8 or 11 MiB at once, and all of it crosses the gateway's own port, ahead of its clients' answers.
// So steps share one window for each direction. It counts chunks, and holds as many as cross with no queue.

const (
	// upkeepQueue is the longest queue that steps may make.
	upkeepQueue = timing.Tick
	// widest is enough for all that two steps have under way.
	widest = 2 * rowsAtOnce * cluster.MaxShards
)

// window's zero value admits one chunk.
type window struct {
	mu sync.Mutex
	// more is how many it admits beyond one.
	more    float64
	used    int
	waiting fifo.Queue[chan struct{}]
	// least has a chunk's shortest time in the network, in this timing.Memory and in the last.
	least     [2]time.Duration
	renewedAt time.Time
	shrunkAt  time.Time
}

// crossing is one chunk's place in a window.
type crossing struct {
	w     *window
	began time.Time
	leave func()
	timer *time.Timer
}

// enter waits for a place, in order of arrival. A chunk that is kept for long is in no queue, but at a server
// that is slow, paced or gone. So it gives its place up. If ctx ends, the chunk goes without one, and its call fails.
func (w *window) enter(ctx context.Context) crossing {
	admitted := make(chan struct{})
	w.mu.Lock()
	w.waiting.Push(admitted)
	w.admit()
	longest := max(timing.Round, timing.LateTimes*w.base())
	w.mu.Unlock()
	c := crossing{w: w, leave: sync.OnceFunc(func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.used--
		w.admit()
	})}
	select {
	case <-admitted:
	case <-ctx.Done():
	}
	c.began, c.timer = time.Now(), time.AfterFunc(longest, c.leave)
	return c
}

func (w *window) admit() {
	for w.waiting.Len() > 0 && w.used <= int(w.more) {
		w.used++
		close(w.waiting.Pop())
	}
}

func (w *window) base() time.Duration {
	if w.least[1] == 0 {
		return w.least[0]
	}
	return min(w.least[0], w.least[1])
}

// end takes what the server said with its answer. That is zero unless a whole chunk has crossed.
func (c crossing) end(timed wire.Timed, p wire.Purpose) {
	defer c.leave()
	if c.timer.Stop(); timed == (wire.Timed{}) {
		return
	}
	w, now := c.w, time.Now()
	inNetwork := max(now.Sub(c.began)-(timed.Answered-timed.Arrived), 1)
	w.mu.Lock()
	defer w.mu.Unlock()
	if now.Sub(w.renewedAt) > timing.Memory {
		w.least, w.renewedAt = [2]time.Duration{inNetwork, w.least[0]}, now
	}
	w.least[0] = min(w.least[0], inNetwork)
	delaysClients := timed.Advice.Need != wire.Easy && p != wire.ForRescue
	switch crowded := inNetwork-w.base() > upkeepQueue || delaysClients; {
	case crowded && c.began.After(w.shrunkAt): // once for each window's worth
		w.more, w.shrunkAt = max((w.more+1)*2/3-1, 0), now
	case !crowded && w.waiting.Len() > 0:
		w.more = min(w.more+1/(w.more+1), widest)
	}
}
