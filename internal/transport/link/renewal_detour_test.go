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

func TestAManagerLearnsOfARenewalThroughADetour(t *testing.T) {
	for caller, callee := range map[string]string{"s1": "m1", "m1": "s1"} {
		t.Run(caller+" calls", func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { renewBehindACut(t, caller, callee) })
		})
	}
}

func renewBehindACut(t *testing.T, caller, callee string) {
	kind := map[string]wire.Kind{"s1": wire.KindReport, "m1": wire.KindHolding}[caller]
	ca, network := must(pki.NewCA()), simnet.New(1)
	nodes, held := map[string]*link.Node{}, map[string]*pki.Credentials{}
	var addresses []cluster.Address
	for _, id := range []cluster.Identity{{Name: "m1", Role: cluster.Manager}, {Name: "g1", Role: cluster.Gateway}, {Name: "s1", Role: cluster.Server}} {
		held[id.Name] = must(ca.Issue(id))
		addresses = append(addresses, cluster.Address{Identity: id, Addr: id.Name + ":1"})
	}
	for _, a := range addresses {
		n := link.New(link.Config{Self: a.Identity, Network: network.Host(a.Name), Security: link.TLS(held[a.Name])})
		defer n.Close()
		n.Learn(addresses...)
		n.Handle(kind, echo)
		n.Serve(network.Host(a.Name).Listen(a.Addr))
		nodes[a.Name] = n
	}
	ask := func() {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		if _, err := link.Ask[int, int](ctx, nodes[caller].Peer(callee, link.Main), kind, 1); err != nil {
			t.Fatal(err)
		}
	}
	nodes["g1"].Monitor([]string{"s1", "m1"})
	ask()
	network.Cut("m1", "s1")
	network.Cut("s1", "m1")
	ask()

	renewed, file := must(ca.Issue(held["s1"].Identity())), filepath.Join(t.TempDir(), "s1.pem")
	if err := renewed.Save(file); err != nil {
		t.Fatal(err)
	}
	must(held["s1"].Reload(file))
	nodes["s1"].ReconnectToManagers()
	ask()
	if nodes["m1"].LastShown("s1").Serial != pki.Serial(renewed.Certificate()) {
		t.Error("m1 knows s1 by its old certificate")
	}
}
