package manager

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/member"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/simnet"
	"causeway/internal/transport/link"
)

func TestServersWithManagersNamesAreRefusedAndCostNoQuorum(t *testing.T) {
	simulate(t, func(f *fleet) {
		leader := f.leader()
		term := leader.Status().Term
		for _, a := range f.addresses {
			if a.Name == leader.cfg.Self.Name {
				continue
			}
			host, self := "beside-"+a.Name, cluster.Identity{Name: a.Name, Role: cluster.Server}
			l := link.New(link.Config{Self: self, Network: f.net.Host(host), Security: simnet.Security{Identity: self}, Log: slog.New(slog.DiscardHandler)})
			l.Serve(f.net.Host(host).Listen(host + ":1"))
			ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
			_, err := member.Join(ctx, member.Config{Link: l, Self: self, Managers: f.addresses, Log: slog.New(slog.DiscardHandler),
				Join:  wire.Join{Addr: host + ":1", Rack: "r1", Boot: 1},
				Apply: func(*member.Member, *cluster.Delta) {}, Status: func() wire.Status { return wire.Status{} }})
			if err == nil || !strings.Contains(err.Error(), "already the name of a manager") {
				t.Errorf("joining as %s gave %v", a.Name, err)
			}
			time.Sleep(2 * time.Second)
			cancel()
			l.Close()
		}
		time.Sleep(5 * time.Second)
		if _, err := leader.Propose(f.t.Context(), &placement.Command{}); err != nil || leader.Status().Term != term {
			t.Errorf("a command gave %v, in term %d after %d", err, leader.Status().Term, term)
		}
	})
}
