package server

import (
	"cmp"
	"context"
	"sync"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/quota"
)

// ledger is the server's part in package quota. Gateways report to the primary of a volume's first unit.
type ledger struct {
	mu    sync.Mutex
	debts quota.Ledger
}

func (l *ledger) answerSpent(_ context.Context, from cluster.Identity, r quota.Report) (time.Duration, wire.Code) {
	r.Client = cmp.Or(r.Client, from.Name)
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.debts.Add(time.Now(), r), wire.OK
}
