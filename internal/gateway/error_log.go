package gateway

import (
	"log/slog"
	"time"

	"causeway/internal/cluster/wire"
	"causeway/internal/gateway/traffic"
)

// errorLogEvery is the least time between two lines of an errorLog.
const errorLogEvery = 10 * time.Second

// errorLog sums up the errors that clients got. If the gateway dies while it is cut off, its log is the cluster's only record of them.
type errorLog struct {
	log    *slog.Logger
	read   uint64 // the Seq of the last Harm
	logged time.Time
	// errors and worst are of the time since then.
	errors int64
	worst  wire.Hurt
}

func (l *errorLog) afterSample(now time.Time, table *traffic.Table) {
	for _, h := range table.Harms(now, l.read) {
		l.read, l.errors = h.Seq, l.errors+h.Errors
		if h.Hurt[0].Errors > l.worst.Errors {
			l.worst = h.Hurt[0]
		}
	}
	if l.errors > 0 && now.Sub(l.logged) >= errorLogEvery {
		l.log.Info("clients got errors", "errors", l.errors, "worst_client", l.worst.Client, "volume", l.worst.Volume)
		l.logged, l.errors, l.worst = now, 0, wire.Hurt{}
	}
}
