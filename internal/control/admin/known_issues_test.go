package admin

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
	"causeway/internal/testbed/known"
)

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

const aNewVolume = `{"name":"a","size":4096,"open":true}`

func TestTheLogHasARevokedOperatorsCommands(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		operator := anOperator(t)
		must(f.Revoke(t.Context(), Revocation{Serials: []string{pki.Serial(operator)}}))(t)
		time.Sleep(time.Second)
		log := f.keepLog()
		if status := f.postAs(operator, "create-volume", aNewVolume); status != http.StatusForbidden {
			t.Fatalf("the command got %d", status)
		}
		known.Bug(t, known.Always, !strings.Contains(log.String(), "create-volume"), "no line has the command")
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
		known.Bug(t, known.Always, !strings.Contains(log.String(), "masters"), "its line lacks the volume")
	})
}

func TestAClusterWithServersAnswersNoCallForOtherManagers(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		status := f.postAs(anOperator(t), "create-volume", aNewVolume, "m1", "m7", "m8", "m9")
		known.Bug(t, known.Always, status == http.StatusOK, "it acted, though most of the caller's managers are another cluster's")
	})
}
