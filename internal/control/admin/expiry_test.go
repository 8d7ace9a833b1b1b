package admin

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
)

func TestAnOperatorsConnectionEndsWithItsCertificate(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		held := must(must(pki.NewCA())(t).IssueFor(3*time.Second, cluster.Identity{Name: "ops", Role: cluster.Admin}))(t)
		for _, want := range []int{http.StatusOK, http.StatusForbidden} {
			r, w := httptest.NewRequestWithContext(t.Context(), http.MethodGet, pathPrefix+"status", nil), httptest.NewRecorder()
			r.TLS = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{held.Certificate()}}
			f.services["m1"].ServeHTTP(w, r)
			if w.Code != want {
				t.Errorf("got %d, want %d", w.Code, want)
			}
			time.Sleep(4 * time.Second)
		}
	})
}
