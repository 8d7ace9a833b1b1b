package workstation

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
	"causeway/internal/cluster/pki"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

func TestAttachNeverPicksOneOfTwoClusters(t *testing.T) {
	const ours, theirs, silent, stranger = 0xa1, 0xb1, 0, 1 // a stranger is silent too, and no cluster that answers has had it
	for name, c := range map[string]struct {
		setting  string
		gateways []cluster.Nonce
		refusal  string
	}{
		"unnamed, one cluster":      {"", []cluster.Nonce{ours, ours}, ""},
		"unnamed, a silent gateway": {"", []cluster.Nonce{ours, silent}, ""},
		"unnamed, two clusters":     {"", []cluster.Nonce{theirs, ours}, "two clusters"},
		"unnamed, ours is silent":   {"", []cluster.Nonce{theirs, stranger}, "has never had g1"},
		"unnamed, a mistyped name":  {"", []cluster.Nonce{ours, ours, stranger}, ""},
		"named, two clusters":       {`cluster = "00000000000000a1"`, []cluster.Nonce{theirs, ours}, ""},
		"mistyped":                  {`cluster = "a1"`, []cluster.Nonce{ours}, "16 digits"},
		"empty":                     {`cluster = ""`, []cluster.Nonce{ours}, "16 digits"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			must := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			dir, log := t.TempDir(), slog.New(slog.DiscardHandler)
			ca, err := pki.NewCA()
			must(err)
			client, err := ca.Issue(cluster.Identity{Name: "client", Role: cluster.Client})
			must(err)
			must(client.Save(config.CredentialPath(dir, "client")))
			text := c.setting + "\n"
			for i, id := range c.gateways {
				self := cluster.Identity{Name: fmt.Sprint("g", i), Role: cluster.Gateway}
				credential, err := ca.Issue(self)
				must(err)
				port, err := net.Listen("tcp", "127.0.0.1:0")
				must(err)
				g := link.New(link.Config{Self: self, Network: link.TCP{}, Security: link.TLS(credential), Log: log})
				defer g.Close()
				link.Answer(g, wire.KindAttach, func(_ context.Context, _ cluster.Identity, q wire.Attach) (wire.Attached, wire.Code) {
					if q.Cluster != 0 && q.Cluster != id {
						return wire.Attached{Cluster: id}, wire.Busy
					}
					if q.LookUp && id != ours && c.refusal == "" {
						t.Error("the volume was looked up in the other cluster")
					}
					found := wire.Attached{Cluster: id, Epoch: 1, HearsLeader: true, Volume: cluster.Volume{ID: 1, Size: 4096}}
					if at := slices.Index(c.gateways, stranger); slices.Contains(q.Listed, fmt.Sprint("g", at)) {
						found.Strangers = []string{fmt.Sprint("g", at)}
					}
					return found, wire.OK
				})
				if id != silent && id != stranger {
					g.Serve(port)
				}
				defer func() { _ = port.Close() }()
				text += fmt.Sprintf("[[gateways]]\nname = %q\naddress = %q\n", self.Name, port.Addr())
			}
			must(os.WriteFile(config.ClusterPath(dir), []byte(text), 0o600))

			ctx, stop := context.WithTimeout(t.Context(), time.Minute)
			defer stop()
			served := false
			file, err := config.LoadCluster(dir)
			if err == nil {
				err = Attach(ctx, Options{Cluster: file, Volume: "v", Listen: "unix:" + filepath.Join(dir, "socket"),
					Gateway: "g0", Wait: true, Log: log, Ready: func() { served = true; stop() }})
			}
			if served != (c.refusal == "") || !strings.Contains(fmt.Sprint(err), c.refusal) {
				t.Errorf("served: %v, error: %v", served, err)
			}
		})
	}
}
