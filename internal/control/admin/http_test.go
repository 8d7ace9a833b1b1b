package admin

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
)

func TestOnlyOperatorsInGoodStandingAreServed(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		ca := must(pki.NewCA())(t)
		issue := func(role cluster.Role) *x509.Certificate {
			return must(ca.Issue(cluster.Identity{Name: "ops", Role: role}))(t).Certificate()
		}
		expect := func(want int, cert *x509.Certificate, method, op, contentType, key string) {
			t.Helper()
			r := httptest.NewRequestWithContext(t.Context(), method, pathPrefix+op, nil)
			if method == http.MethodPost {
				r = httptest.NewRequestWithContext(t.Context(), method, pathPrefix+op, strings.NewReader(`{"name":"a","size":4096,"open":true}`))
			}
			r.Header.Set("Content-Type", contentType)
			r.Header.Set(idHeader, key)
			if cert != nil {
				r.TLS = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{cert}}
			}
			w := httptest.NewRecorder()
			if f.services["m1"].ServeHTTP(w, r); w.Code != want {
				t.Errorf("%s %s: got %d %s, want %d", method, op, w.Code, w.Body, want)
			}
		}
		const get, post, json = http.MethodGet, http.MethodPost, "application/json"
		operator := issue(cluster.Admin)

		expect(http.StatusForbidden, nil, get, "status", "", "")
		for _, role := range []cluster.Role{cluster.Manager, cluster.Server, cluster.Gateway, cluster.Client} {
			expect(http.StatusForbidden, issue(role), get, "status", "", "")
		}
		expect(http.StatusOK, operator, get, "status", "", "")
		expect(http.StatusBadRequest, operator, get, "pause-moves", "", "")
		expect(http.StatusBadRequest, operator, post, "create-volume", "text/plain", "")

		expect(http.StatusOK, operator, post, "create-volume", json, "first")
		expect(http.StatusOK, operator, post, "create-volume", json, "first")
		expect(http.StatusConflict, operator, post, "create-volume", json, "second")
		if d := must(f.Decisions(t.Context(), DecisionFilter{Last: 1}))(t); d[0].Operator != "ops" {
			t.Errorf("the decision does not name its operator: %+v", d)
		}

		must(f.Revoke(t.Context(), Revocation{Serials: []string{pki.Serial(operator)}}))(t)
		time.Sleep(time.Second)
		expect(http.StatusForbidden, operator, get, "status", "", "")
		expect(http.StatusOK, issue(cluster.Admin), get, "status", "", "")
	})
}
