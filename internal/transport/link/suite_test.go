package link_test

import (
	"fmt"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
	"causeway/internal/transport/seal"
)

// A reply that is passed on must suit the workstation, which the server never meets.
func TestABodyHasTheBestSuiteOfAllOnItsWay(t *testing.T) {
	const oldServer, oldGateway, oldWorkstation = 1, 2, 4
	for old := range 8 {
		t.Run(fmt.Sprintf("%03b", old), func(t *testing.T) {
			ca := must(pki.NewCA())
			start := func(name string, role cluster.Role, isOld bool) (*link.Node, cluster.Address) {
				config := link.Config{Self: cluster.Identity{Name: name, Role: role}, Network: link.TCP{}}
				if isOld {
					config.Release = cluster.Release{Oldest: cluster.OldestLevel - 1, Newest: cluster.OldestLevel}
				}
				return configuredOnLoopback(t, ca, config)
			}
			expect := func(r *link.Request, onItsWay int) {
				want := seal.BestSuite()
				if old&onItsWay != 0 {
					want = seal.GCM
				}
				if r.Suite() != want {
					t.Errorf("a call of %s has suite %d, want %d", r.From.Name, r.Suite(), want)
				}
			}
			server, s := start("s1", cluster.Server, old&oldServer != 0)
			gateway, g := start("g1", cluster.Gateway, old&oldGateway != 0)
			workstation, _ := start("w1", cluster.Client, old&oldWorkstation != 0)
			gateway.Learn(s)
			workstation.Learn(g)
			server.Handle(wire.KindIO, func(r *link.Request) {
				expect(r, oldServer|oldGateway)
				echo(r)
			})
			server.Handle(wire.KindHedge, func(r *link.Request) {
				expect(r, oldServer|oldGateway|oldWorkstation)
				echo(r)
			})
			gateway.Handle(wire.KindForward, func(r *link.Request) {
				expect(r, oldGateway|oldWorkstation)
				gateway.Peer("s1", link.Main).Pass(r.Onward(), wire.KindHedge, r.Header, r.Body, r.Reply)
			})
			exchangeSecrets(t, gateway.Peer("s1", link.Main), wire.KindIO, 20)
			exchangeSecrets(t, workstation.Peer("g1", link.Main), wire.KindForward, 20)
		})
	}
}
