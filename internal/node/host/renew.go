package host

import (
	"context"
	"log/slog"
	"time"

	"causeway/internal/cluster/pki"
)

const (
	reloadEvery = 5 * time.Second
	// expiryNotice is how long before its credential expires a node starts to warn, once a day.
	expiryNotice = 30 * 24 * time.Hour
)

// FollowRenewals takes up a renewed credential file, and then calls taken, until ctx ends.
func FollowRenewals(ctx context.Context, c *pki.Credentials, path string, log *slog.Logger, taken func()) {
	var complaint string
	var warned time.Time
	tick := time.NewTicker(reloadEvery)
	defer tick.Stop()
	for {
		switch renewed, err := c.Reload(path); {
		case err == nil:
			complaint = ""
			if renewed {
				taken()
				log.Info("took up a renewed credential", "serial", pki.Serial(c.Certificate()), "expires", c.Certificate().NotAfter)
			}
		case err.Error() != complaint:
			complaint = err.Error()
			log.Warn("keeping the old credential", "error", err)
		}
		if expires := c.Certificate().NotAfter; time.Until(expires) < expiryNotice && time.Since(warned) > 24*time.Hour {
			warned = time.Now()
			log.Warn("the credential expires soon: run `causeway credential renew` and replace the file", "file", path, "expires", expires)
		}
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
	}
}
