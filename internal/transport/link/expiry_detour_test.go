package link_test

import (
	"context"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
	"causeway/internal/cluster/wire"
	"causeway/internal/testbed/simnet"
	"causeway/internal/transport/link"
)

// g1 shows its renewed certificate only to the relay. So s1 knows it by the old one, unless they shake hands again.
func TestADetoursSecretEndsWithItsCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ca, network := must(pki.NewCA()), simnet.New(1)
		nodes, held := map[string]*link.Node{}, map[string]*pki.Credentials{}
		var addresses []cluster.Address
		for _, id := range []cluster.Identity{{Name: "g1", Role: cluster.Gateway}, {Name: "g2", Role: cluster.Gateway}, {Name: "s1", Role: cluster.Server}} {
			held[id.Name] = must(ca.Issue(id))
			addresses = append(addresses, cluster.Address{Identity: id, Addr: id.Name + ":1"})
		}
		renewed, file := held["g1"], filepath.Join(t.TempDir(), "g1.pem")
		if err := renewed.Save(file); err != nil {
			t.Fatal(err)
		}
		held["g1"] = must(ca.IssueFor(time.Minute, renewed.Identity()))
		for _, a := range addresses {
			n := link.New(link.Config{Self: a.Identity, Network: network.Host(a.Name), Security: link.TLS(held[a.Name])})
			defer n.Close()
			n.Learn(addresses...)
			n.Handle(wire.KindIO, echo)
			n.Serve(network.Host(a.Name).Listen(a.Addr))
			nodes[a.Name] = n
		}
		ask := func() {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			if _, err := link.Ask[int, int](ctx, nodes["g1"].Peer("s1", link.Main), wire.KindIO, 1); err != nil {
				t.Fatal(err)
			}
		}
		nodes["g2"].Monitor([]string{"s1"})
		ask()
		network.Cut("g1", "s1")
		network.Cut("s1", "g1")
		ask()
		must(held["g1"].Reload(file))
		nodes["g1"].Reconnect()
		for range 70 {
			ask()
			time.Sleep(time.Second)
		}
		if nodes["s1"].LastShown("g1").Serial != pki.Serial(renewed.Certificate()) {
			t.Error("s1 takes calls under a secret from a certificate that has expired")
		}
	})
}
