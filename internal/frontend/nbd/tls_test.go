package nbd_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/nbdtest"
)

// onlyEditor opens exports for one certificate.
type onlyEditor struct{ nbdtest.Backend }

func (b onlyEditor) Open(ctx context.Context, name string, client frontend.ClientInfo) (frontend.Export, error) {
	if client.Certificate == nil || client.Certificate.Subject.CommonName != "editor" {
		return nil, frontend.ErrDenied
	}
	return b.Backend.Open(ctx, name, client)
}

func TestStartTLS(t *testing.T) {
	ca, err := pki.NewCA()
	must(t, err)
	issue := func(id cluster.Identity, hosts ...string) *pki.Credentials {
		creds, err := ca.Issue(id, hosts...)
		must(t, err)
		return creds
	}
	gateway := cluster.Identity{Name: "g1", Role: cluster.Gateway}
	editor := issue(cluster.Identity{Name: "editor", Role: cluster.Client})
	addr := serveTCP(t, &nbd.Server{Backend: onlyEditor{nbdtest.Backend{"a": {Size: 8 << 20}}}, TLS: issue(gateway, "127.0.0.1").ServerTLS()})
	dial := func() net.Conn {
		conn, err := net.Dial("tcp", addr)
		must(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
	connect := func(o nbdclient.Options) (*nbdclient.Client, error) {
		return nbdclient.Connect(t.Context(), dial(), "a", o)
	}

	t.Run("serves a known client", func(t *testing.T) {
		c, err := connect(nbdclient.Options{TLS: editor.ClientTLS(gateway)})
		must(t, err)
		defer c.Close()
		sent, got := randomBytes(1, 3<<20+5), make([]byte, 3<<20+5)
		must(t, errors.Join(c.Write(sent, 7), c.Read(got, 7)))
		if !bytes.Equal(sent, got) {
			t.Error("the data changed")
		}
	})
	t.Run("refuses others", func(t *testing.T) {
		stranger := issue(cluster.Identity{Name: "stranger", Role: cluster.Client})
		for want, o := range map[proto.Reply]nbdclient.Options{proto.RepErrTLSRequired: {}, proto.RepErrPolicy: {TLS: stranger.ClientTLS(gateway)}} {
			_, err := connect(o)
			if refused, ok := errors.AsType[*nbdclient.RefusedError](err); !ok || refused.Reply != want {
				t.Errorf("got %v, want reply %x", err, want)
			}
		}
		anonymous := editor.ClientTLS(gateway)
		anonymous.Certificates, anonymous.GetClientCertificate = nil, nil
		if _, err := connect(nbdclient.Options{TLS: anonymous}); err == nil {
			t.Error("a client without a certificate got in")
		}
	})
	t.Run("takes nothing in plain text", func(t *testing.T) {
		c := raw{dial(), t}
		c.read(18)
		c.write([]byte{0, 0, 0, proto.FixedNewstyle})
		if got := c.ask(proto.OptList, nil); got[0] != proto.RepErrTLSRequired {
			t.Errorf("a list got %x", got)
		}
		c.write(proto.AppendOption(nil, proto.OptExportName, []byte("a")))
		if _, err := c.Read(make([]byte, 1)); err == nil {
			t.Error("an export opened by name")
		}
	})

	certs := t.TempDir()
	must(t, editor.SaveForNBD(certs))
	t.Run("qemu", func(t *testing.T) {
		host, port, err := net.SplitHostPort(addr)
		must(t, err)
		contains(t, tool(t, "qemu-io", "--object", "tls-creds-x509,id=tls,endpoint=client,dir="+certs,
			"--image-opts", fmt.Sprintf("driver=nbd,host=%s,port=%s,export=a,tls-creds=tls", host, port),
			"-c", "write -P 7 0 1M", "-c", "read -P 7 0 1M"), "read 1048576/1048576")
	})
	t.Run("libnbd", func(t *testing.T) {
		contains(t, tool(t, "nbdinfo", "nbds://"+addr+"/a?tls-certificates="+certs), "with TLS", "export-size: 8388608")
	})
}
