package link_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
	"causeway/internal/cluster/wire"
	"causeway/internal/testbed/simnet"
	"causeway/internal/transport/link"
)

func TestALinkEndsWithItsCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ca, network := must(pki.NewCA()), simnet.New(1)
		start := func(id cluster.Identity, lifetime time.Duration) *link.Node {
			return link.New(link.Config{Self: id, Network: network.Host(id.Name), Security: link.TLS(must(ca.IssueFor(lifetime, id)))})
		}
		g1 := cluster.Address{Identity: cluster.Identity{Name: "g1", Role: cluster.Gateway}, Addr: "g1:7000"}
		gateway, workstation := start(g1.Identity, time.Hour), start(cluster.Identity{Name: "w1", Role: cluster.Client}, time.Minute)
		defer gateway.Close()
		defer workstation.Close()
		gateway.Serve(network.Host("g1").Listen(g1.Addr))
		gateway.Handle(wire.KindAttach, echo)
		workstation.Learn(g1)
		for began := time.Now(); time.Since(began) < 70*time.Second; time.Sleep(700 * time.Millisecond) {
			age := time.Since(began)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, err := link.Ask[int, int](ctx, workstation.Peer("g1", link.Main), wire.KindAttach, 1)
			cancel()
			if err != nil && age < 59*time.Second || err == nil && age > time.Minute {
				t.Fatalf("after %v, a call with a certificate for one minute gave %v", age, err)
			}
		}
	})
}
