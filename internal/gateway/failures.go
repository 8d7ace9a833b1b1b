package gateway

import (
	"log/slog"
	"sync"
	"time"

	"causeway/internal/cluster/wire"
)

// failureLog tells a workstation's user what goes wrong, once for each run of failures with one cause. NBD tells the client only EIO.
type failureLog struct {
	log  *slog.Logger
	mu   sync.Mutex
	last map[any]time.Time // by a lost gateway's name, or by a request's wire.Code
}

// begins reports whether a failure is the first of a run.
func (f *failureLog) begins(cause any) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	last := f.last[cause]
	f.last[cause] = time.Now()
	return time.Since(last) >= forgetAfter
}

func (f *failureLog) failed(j *job, code wire.Code) {
	if f.begins(code) {
		f.log.Warn("a request failed, and more may for the same reason: check `causeway status`",
			"reason", code, "write", j.writes(), "offset", j.req.Offset, "waited", time.Since(j.began).Round(time.Millisecond))
	}
}

// left implements handover.left. A unit that no gateway can serve makes the attach leave each in turn, which is one run.
func (f *failureLog) left(gateway string, lost bool) {
	switch {
	case lost && f.begins(gateway):
		f.log.Warn("lost a gateway", "gateway", gateway)
	case !lost && f.begins(wire.NoRoute):
		f.log.Info("left a gateway that doubts its route to the volume", "gateway", gateway) // a late server is enough
	}
}

func (f *failureLog) leftSlow(gateway string) {
	type slow string
	if f.begins(slow(gateway)) {
		f.log.Warn("left a gateway that is slow", "gateway", gateway)
	}
}

// foreign is told of a gateway that has answered for another cluster.
func (f *failureLog) foreign(gateway string) {
	type foreigner string
	if f.begins(foreigner(gateway)) {
		f.log.Warn("a gateway belongs to another cluster, and is not used: if the cluster was made afresh, unmount the volume, correct any `cluster` in cluster.toml, and restart this attach", "gateway", gateway)
	}
}
