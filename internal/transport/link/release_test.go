package link_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/testbed/simnet"
	"causeway/internal/transport/link"
)

func TestReleasesLinkIfTheyHaveALevelInCommon(t *testing.T) {
	const first = cluster.FirstLevel
	gateway := cluster.Release{Version: "ours", Oldest: first + 2, Newest: first + 3}
	for _, c := range []struct {
		role   cluster.Role
		newest cluster.Level
		links  bool
	}{
		{cluster.Server, first + 1, false}, {cluster.Server, first + 2, true}, {cluster.Server, first + 4, true}, {cluster.Server, first + 5, false},
		{cluster.Client, cluster.OldestAttachLevel, true}, {cluster.Client, cluster.OldestAttachLevel - 1, false}, {cluster.Client, first + 5, false},
	} {
		t.Run(fmt.Sprint(c.role, c.newest), func(t *testing.T) {
			simulate(t, 0, 0, func(t *testing.T, f *fleet) {
				var logs [2]bytes.Buffer
				start := func(id cluster.Identity, r cluster.Release, log *bytes.Buffer) *link.Node {
					return link.New(link.Config{Self: id, Network: f.Host(id.Name), Security: simnet.Security{Identity: id},
						Release: r, Log: slog.New(slog.NewTextHandler(log, nil))})
				}
				address := cluster.Address{Identity: cluster.Identity{Name: "g1", Role: cluster.Gateway}, Addr: "g1:1"}
				theirs := cluster.Release{Version: "theirs", Oldest: c.newest - 1, Newest: c.newest}
				g, caller := start(address.Identity, gateway, &logs[0]), start(cluster.Identity{Name: "c1", Role: c.role}, theirs, &logs[1])
				g.Serve(f.Host("g1").Listen(address.Addr))
				caller.Learn(address)
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				if linked := caller.Peer("g1", link.Main).Reach(ctx); linked != c.links {
					t.Errorf("linked: %v", linked)
				}
				if listed := len(g.Workstations()[theirs]) == 1; listed != (c.links && c.role == cluster.Client) {
					t.Errorf("the workstations are %v", g.Workstations())
				}
				g.Close()
				caller.Close()
				for i := range logs {
					said := logs[i].String()
					if named := strings.Contains(said, "ours") && strings.Contains(said, "theirs"); named == c.links {
						t.Errorf("one end said: %s", said)
					}
				}
			})
		})
	}
}
