package attach

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// Cluster returns the one that it started in.
func (a *Attachment) Cluster() cluster.Nonce {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.cluster
}

// CheckSoleCluster is for an attachment that was not told its cluster, and so took that of the first gateway to answer.
// Clusters that share an authority can each have a volume of one name, so it fails if any gateway belongs to another.
// Those may be silent, so it also fails unless this cluster knows most of their names. No two clusters with other names can.
// It dials them all, through a node that the caller then closes.
func (a *Attachment) CheckSoleCluster(ctx context.Context, links *link.Node) error {
	ctx, cancel := context.WithTimeout(ctx, timing.Retry)
	defer cancel()
	links.Learn(a.cfg.Gateways...)
	clusters := make([]cluster.Nonce, len(a.cfg.Gateways))
	strangers := make([][]string, len(a.cfg.Gateways))
	q := wire.Attach{OnlyRevoked: true, Revoked: math.MaxUint64} // which asks for nothing
	for _, g := range a.cfg.Gateways {
		q.Listed = append(q.Listed, g.Name)
	}
	var asking sync.WaitGroup
	for i, g := range a.cfg.Gateways {
		asking.Go(func() {
			found, _ := link.Ask[wire.Attach, wire.Attached](ctx, links.Peer(g.Name, link.Main), wire.KindAttach, q)
			clusters[i], strangers[i] = found.Cluster, found.Strangers
		})
	}
	asking.Wait()
	own := a.Cluster()
	var silent []string
	for i, id := range clusters {
		if id == 0 {
			silent = append(silent, a.cfg.Gateways[i].Name)
		} else if id != own {
			return fmt.Errorf("cluster.toml lists gateways of two clusters, %s and %s, which has %s: set `cluster` there to the one that you mean, as `causeway status` shows it",
				cluster.FormatID(own), cluster.FormatID(id), a.cfg.Gateways[i].Name)
		}
	}
	unknown := slices.MaxFunc(strangers, func(a, b []string) int { return len(a) - len(b) })
	if len(silent) > 0 && 2*len(unknown) >= len(a.cfg.Gateways) {
		return fmt.Errorf("cluster %s has never had %s, so cluster.toml may list the gateways of two: "+
			"set `cluster` there to the one that you mean, as `causeway status` shows it", cluster.FormatID(own), strings.Join(unknown, ", "))
	}
	if len(silent) > 0 {
		a.cfg.Log.Warn("some gateways did not say which cluster they belong to: set `cluster` in cluster.toml, as `causeway status` shows it",
			"gateways", silent, "using", cluster.FormatID(own))
	}
	return nil
}
