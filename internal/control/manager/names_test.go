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

func TestAReplacedGatewaysWritersAreNotTakenForItsSuccessors(t *testing.T) {
	simulate(t, func(f *fleet) {
		v, old := f.create("v", 1).Volume, f.nodes["g1"]
		successor := &placement.Join{From: addressOf("g1", cluster.Gateway).Identity, Join: wire.Join{Addr: "g1:1", Boot: 1}}
		if _, err := f.leader().Propose(f.t.Context(), &placement.Command{Join: successor}); err != nil {
			t.Fatal(err)
		}
		w := cluster.Writer{Identity: "edit1", Token: 1}
		registered, err := old.Register(f.t.Context(), wire.Register{Volume: v.ID, Writer: w, Plain: true})
		if err == nil {
			w.Generation = registered.Generation
			_, err = old.Own(f.t.Context(), wire.Own{Volume: v.ID, Writer: w})
		}
		f.leader().View(func(s *placement.State) {
			if owner := s.Ownership(v.ID).Owner; err != nil || owner == nil || owner.Joined != old.Joined().Epoch {
				t.Errorf("the owner is %+v, and its gateway joined in epoch %d (%v)", owner, old.Joined().Epoch, err)
			}
		})
	})
}

func TestAReplacedProcessDoesNotAcknowledgeForItsSuccessor(t *testing.T) {
	simulate(t, func(f *fleet) {
		m, g1 := f.leader(), cluster.Credential{Identity: addressOf("g1", cluster.Gateway).Identity}
		const far = 1 << 20
		_, code := m.takeReport(m.now(), g1.Identity, g1, wire.Marshal(wire.Report{Joined: f.nodes["g1"].Joined().Epoch - 1, Applied: far}))
		if code != wire.OK || m.applied.lacks(f.id("g1"), far) == nil {
			t.Error("the running process is taken to have applied what an earlier one reported")
		}
	})
}
