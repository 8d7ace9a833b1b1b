package gateway

import (
	"log/slog"
	"sync"
	"time"

	"causeway/internal/cluster/wire"
)

// sameFailureFor is the longest gap between failures that are logged as one.
const sameFailureFor = time.Minute

// failureLog says why requests fail, once for each run of failures with one cause. NBD tells the client only EIO.
type failureLog struct {
	log  *slog.Logger
	mu   sync.Mutex
	last map[wire.Code]time.Time
}

func (f *failureLog) note(j *job, code wire.Code) {
	f.mu.Lock()
	known := time.Since(f.last[code]) < sameFailureFor
	f.last[code] = time.Now()
	f.mu.Unlock()
	if !known {
		f.log.Warn("a request failed, and more may for the same reason: check `causeway status`",
			"reason", code, "write", j.writes(), "offset", j.req.Offset, "waited", time.Since(j.began).Round(time.Millisecond))
	}
}
