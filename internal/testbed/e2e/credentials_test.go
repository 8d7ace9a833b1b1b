package e2e

import (
	"bufio"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
	"causeway/internal/cluster/pki"
)

// demandTLS makes g1 ask its NBD clients for a credential.
func (r *rig) demandTLS() {
	r.Helper()
	r.editSettings("g1", "[nbd]", "[nbd]\ntls = true")
	r.restart("g1")
}

func TestRevokingAHexadecimalNameRevokesIt(t *testing.T) {
	const machineID = "5f1c0a9e77d24b6c8e03d1a2b4c6e8f0"
	r := newRig(t)
	r.demandTLS()
	r.do("volume create a --size 1MiB --shared")
	r.do("credential issue client " + machineID)
	held := r.credential(r.Lab.Dir(), machineID)
	r.must(os.Remove(config.CredentialPath(r.Lab.Dir(), machineID))) // it has gone to its workstation
	c, err := r.connectAs(held, "a")
	r.must(err)
	c.Close()
	r.do("credential revoke " + machineID)
	if _, err := r.connectAs(held, "a"); err == nil {
		t.Error("the revoked workstation connects")
	}
}

func TestAnEmptyAccessListOpensNoVolume(t *testing.T) {
	r := newRig(t)
	r.refused("volume create a --size 1MiB --writers=", "empty")
	r.refused("volume create a --size 1MiB --writers ::ffff:10.1.0.0/112", "10.1.0.0/16")
	r.do("volume create a --size 1MiB --writers edit1")
	r.refused("volume access a --writers=", "--open")
	r.expectSaid("volume access a --open", "any admitted client")
}

func TestAGatewayHangsUpWhenAClientsCredentialExpires(t *testing.T) {
	r := newRig(t)
	r.demandTLS()
	r.do("volume create a --size 1MiB")
	ca, err := pki.LoadCA(config.CAPath(r.Lab.Dir()))
	r.must(err)
	r.until("a connection within a credential's short life", func() bool {
		held, err := ca.IssueFor(3*time.Second, cluster.Identity{Name: "edit1", Role: cluster.Client})
		r.must(err)
		c, err := r.connectAs(held, "a")
		if err != nil {
			return false
		}
		select {
		case <-c.Closed():
		case <-time.After(patience):
			t.Fatal("the connection outlasts its credential")
		}
		if held.CheckDates() == nil {
			t.Error("the connection ended before its credential did")
		}
		return true
	})
}

func TestTheWebPageTakesUpARenewedCredential(t *testing.T) {
	r := newRig(t)
	page := r.serveWeb()
	shows := func() bool {
		resp, err := http.Get(page + "api/view")
		r.must(err)
		r.must(resp.Body.Close())
		return resp.StatusCode == http.StatusOK
	}
	r.until("the page", shows)
	var renewed []struct{ Replaces string }
	r.decode([]byte(r.do("credential renew admin --json")), &renewed)
	r.do("credential revoke " + renewed[0].Replaces)
	time.Sleep(2 * time.Second) // the page keeps a view for a moment
	r.until("the page, with the new credential", shows)
}

func TestRevokingARenewedAttachsOldCredentialFencesNothing(t *testing.T) {
	r := newRig(t)
	r.do("volume create v --size 1MiB --shared")
	file, err := config.LoadCluster(r.Lab.Dir())
	r.must(err)
	socket := filepath.Join(r.TempDir(), "s")
	attach := exec.CommandContext(r.Context(), binary, "attach", "v", "--listen", "unix:"+socket, "--dir", r.Lab.Dir())
	logs, err := attach.StderrPipe()
	r.must(err)
	r.must(attach.Start())
	defer func() { _, _ = attach.Process.Kill(), attach.Wait() }()
	r.until("attach to listen", func() bool {
		_, err := os.Stat(socket)
		return err == nil
	})
	c := r.connectTo(socket)
	r.must(c.Write(stamp("before", 0), 0))

	var renewed []struct{ Replaces string }
	r.decode([]byte(r.do("credential renew --valid-for 24h --json "+strings.TrimSuffix(filepath.Base(file.ClientCredential), ".pem"))), &renewed)
	for lines := bufio.NewScanner(logs); !strings.Contains(lines.Text(), "the credential expires soon"); { // it has the new one
		if !lines.Scan() {
			t.Fatal("attach has ended")
		}
	}
	r.do("credential revoke " + renewed[0].Replaces)
	r.must(c.Write(stamp("after", 0), 0))
}

// The authority has served an earlier cluster, which had got much further when it revoked the name.
func TestRevokingANameCoversACredentialFromAnEarlierCluster(t *testing.T) {
	r := newRig(t)
	r.demandTLS()
	r.do("volume create a --size 1MiB --shared")
	ca, err := pki.LoadCA(config.CAPath(r.Lab.Dir()))
	r.must(err)
	held, err := ca.IssueAfter(cluster.RevokedName{Epoch: 1 << 40, Cluster: 1}, time.Hour, cluster.Identity{Name: "edit1", Role: cluster.Client})
	r.must(err)
	r.do("credential revoke edit1 --yes")
	if _, err := r.connectAs(held, "a"); err == nil {
		t.Error("the revoked workstation connects")
	}
	r.must(held.Save(config.CredentialPath(r.Lab.Dir(), "edit1")))
	r.do("credential renew edit1")
	c, err := r.connectAs(r.credential(r.Lab.Dir(), "edit1"), "a")
	r.must(err)
	c.Close()
}
