package e2e

import (
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
	"causeway/internal/cluster/pki"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
)

// otherOperator returns a second directory for the cluster, with its authority and an operator of its own.
func (r *rig) otherOperator() string {
	r.Helper()
	r.do("credential issue admin other")
	dir := r.TempDir()
	for from, to := range map[string]string{
		config.CAPath(r.Lab.Dir()):                  config.CAPath(dir),
		config.ClusterPath(r.Lab.Dir()):             config.ClusterPath(dir),
		config.CredentialPath(r.Lab.Dir(), "other"): config.CredentialPath(dir, "admin"),
	} {
		data, err := os.ReadFile(from)
		r.must(err)
		r.must(pki.WritePrivate(to, data))
	}
	return dir
}

func (r *rig) credential(dir, name string) *pki.Credentials {
	r.Helper()
	c, err := pki.Load(config.CredentialPath(dir, name))
	r.must(err)
	return c
}

// connectAs opens a volume through g1, which must demand TLS.
func (r *rig) connectAs(c *pki.Credentials, volume string) (*nbdclient.Client, error) {
	conn, err := net.Dial("tcp", r.Gateway(0).NBD)
	r.must(err)
	return nbdclient.Connect(r.Context(), conn, volume, nbdclient.Options{TLS: c.ClientTLS(cluster.Identity{Role: cluster.Gateway})})
}

func TestRevokingANameRevokesAllThatItHeld(t *testing.T) {
	r := newRig(t)
	here, there := r.Lab.Dir(), r.otherOperator()
	r.editSettings("g1", "[nbd]", "[nbd]\ntls = true")
	r.restart("g1")
	r.do("volume create a --size 1MiB --shared")
	writes := func(c *pki.Credentials) *nbdclient.Client {
		t.Helper()
		conn, err := r.connectAs(c, "a")
		r.must(err)
		t.Cleanup(conn.Close)
		r.must(conn.Write(stamp(c.Identity().Name, 1), 0))
		return conn
	}
	revoke := func(line string, held ...*pki.Credentials) {
		t.Helper()
		var open []*nbdclient.Client
		for _, c := range held {
			open = append(open, writes(c))
		}
		r.do(line)
		for i, c := range held {
			select {
			case <-open[i].Closed():
			case <-time.After(patience):
				t.Fatalf("after %s, the connection of credential %d stays open", line, i)
			}
			if _, err := r.connectAs(c, "a"); err == nil {
				t.Fatalf("after %s, credential %d still connects", line, i)
			}
		}
	}

	r.do("credential issue client edit1 edit2")
	first := r.credential(here, "edit1")
	r.do("credential renew edit1")
	r.run(binary, "credential", "issue", "client", "edit1", "edit3", "--dir", there)
	bystander := writes(r.credential(here, "edit2"))
	revoke("credential revoke edit1", first, r.credential(here, "edit1"), r.credential(there, "edit1"))
	r.must(bystander.Write(stamp("edit2", 2), 0))

	// The name can be issued again from either directory, and revoked again.
	r.do("credential issue client edit1")
	r.refused("credential issue client edit1", "already has")
	r.run(binary, "credential", "renew", "edit1", "--dir", there)
	revoke("credential revoke edit1", r.credential(here, "edit1"), r.credential(there, "edit1"))

	// A name that this directory does not know may be misspelt.
	r.refused("credential revoke edit3", "check the spelling")
	revoke("credential revoke edit3 --yes", r.credential(there, "edit3"))

	// The directory that revoked a name needs no manager to issue it again.
	r.do("lab stop managers")
	r.do("credential renew edit1")
	r.do("lab start managers")
	r.calm()
	writes(r.credential(here, "edit1"))
	if _, err := r.connectAs(first, "a"); err == nil {
		t.Fatal("the first credential connects again")
	}
}

func TestRevokingTheNameOfAServerOrAnOperator(t *testing.T) {
	r := newRig(t)
	there := r.otherOperator()
	other, err := admin.Open(there)
	r.must(err)

	// That directory has never seen the credential that the server runs on.
	r.run(binary, "credential", "revoke", "s1", "--yes", "--dir", there)
	r.awaitVerdict(cluster.VerdictDown)
	r.do("credential renew s1")
	r.calm()

	r.do("credential renew other")
	r.do("credential revoke other")
	r.until("the old operator's refusal", func() bool {
		_, err := other.Status(r.Context())
		return err != nil && strings.Contains(err.Error(), "revoked")
	})
}
