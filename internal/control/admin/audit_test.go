package admin

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
)

const aNewVolume = `{"name":"a","size":4096,"open":true}`

func anOperator(t *testing.T) *x509.Certificate {
	return must(must(pki.NewCA())(t).Issue(cluster.Identity{Name: "ops", Role: cluster.Admin}))(t).Certificate()
}

// postAs sends m1 a command from an operator whose cluster file lists these managers, and returns the HTTP status.
func (f *fleet) postAs(operator *x509.Certificate, op, args string, managers ...string) int {
	r, w := httptest.NewRequestWithContext(f.t.Context(), http.MethodPost, pathPrefix+op, strings.NewReader(args)), httptest.NewRecorder()
	r.Header = http.Header{"Content-Type": {"application/json"}, managerHeader: managers}
	r.TLS = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{operator}}
	f.services["m1"].ServeHTTP(w, r)
	return w.Code
}

func (f *fleet) keepLog() *bytes.Buffer {
	var log bytes.Buffer
	logger := slog.New(slog.NewTextHandler(&log, nil))
	for _, service := range f.services {
		service.options.Log = logger
	}
	return &log
}

func TestTheLogHasARevokedOperatorsCommands(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		operator := anOperator(t)
		must(f.Revoke(t.Context(), Revocation{Serials: []string{pki.Serial(operator)}}))(t)
		time.Sleep(time.Second)
		log := f.keepLog()
		if status := f.postAs(operator, "create-volume", aNewVolume); status != http.StatusForbidden {
			t.Fatalf("the command got %d", status)
		}
		if !strings.Contains(log.String(), "create-volume") {
			t.Error("no line has the command")
		}
	})
}

func TestTheLogHasALongCommandsVolume(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		var writers []string
		for i := range 150 {
			writers = append(writers, fmt.Sprintf(`"workstation-%d"`, i))
		}
		log, args := f.keepLog(), `{"writers":[`+strings.Join(writers, ",")+`],"name":"masters","size":4096}`
		status := f.postAs(anOperator(t), "create-volume", args)
		if status != http.StatusOK || !strings.Contains(log.String(), "create-volume") {
			t.Fatalf("the command got %d, and the log has:\n%s", status, log)
		}
		if !strings.Contains(log.String(), "masters") {
			t.Error("its line lacks the volume")
		}
	})
}

func TestAFloodOfDeniedCallsHidesNoOther(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		flooder, other := anOperator(t), anOperator(t)
		must(f.Revoke(t.Context(), Revocation{Names: []string{"ops"}}))(t)
		time.Sleep(time.Second)
		log := f.keepLog()
		for range 1000 {
			f.postAs(flooder, "create-volume", aNewVolume)
		}
		f.postAs(other, "delete-volume", strings.Repeat(" ", 20000)+`{"name":"masters"}`)
		time.Sleep(time.Second)
		f.postAs(flooder, "create-volume", aNewVolume)
		if n := strings.Count(log.String(), "create-volume"); n != turnedAwayBurst+1 {
			t.Errorf("the flood has %d lines", n)
		}
		for _, want := range []string{"masters", "unlogged=900"} {
			if !strings.Contains(log.String(), want) {
				t.Errorf("the log lacks %q", want)
			}
		}
	})
}

func TestTheLogCallsNoPendingCommandDone(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		for i := range 6 {
			for _, other := range f.names {
				f.net.Cut(fmt.Sprint("s", i+1), other)
			}
		}
		log := f.keepLog()
		status := f.postAs(anOperator(t), "set-group", `{"name":"g"}`)
		if status != http.StatusServiceUnavailable || !strings.Contains(log.String(), "no server could record it") {
			t.Errorf("the command got %d, and the log has:\n%s", status, log)
		}
	})
}

func TestTheLogHasAHandshakeWithAnExpiredCredential(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		ca, m1 := must(pki.NewCA())(t), cluster.Identity{Name: "m1", Role: cluster.Manager}
		own, log := must(ca.Issue(m1))(t), f.keepLog()
		listener := f.net.Host("m1").Listen("m1:2")
		defer func() { _ = listener.Close() }()
		for name, issuer := range map[string]*pki.CA{"lapsed": ca, "stranger": must(pki.NewCA())(t)} {
			shown := must(issuer.IssueFor(time.Second, cluster.Identity{Name: name, Role: cluster.Admin}))(t)
			time.Sleep(2 * time.Second)
			client := tls.Client(must(f.net.Host(name).Dial(t.Context(), "m1:2"))(t), shown.ClientTLS(m1))
			go func() { _, _ = io.Copy(io.Discard, client) }()
			server := tls.Server(must(listener.Accept())(t), own.ServerTLS())
			_, _, _ = server.Handshake(), server.Close(), client.Close()
			f.services["m1"].AuditHandshake(server, own.Authority())
			if got := strings.Contains(log.String(), name); got != (issuer == ca) {
				t.Errorf("after the handshake of %s, the log has:\n%s", name, log)
			}
		}
	})
}
