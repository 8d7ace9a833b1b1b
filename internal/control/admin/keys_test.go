package admin

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
)

func TestAKeyThatIsUsedAgainWithOtherArgumentsIsRefused(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		ca := must(pki.NewCA())(t)
		_, follower := f.roles()
		for _, c := range []struct {
			operator, key, op, args string
			want                    int
		}{
			{"ann", "k", "create-volume", `{"name":"a","size":4096,"open":true}`, http.StatusOK},
			{"ann", "k", "create-volume", `{"name":"b","size":4096,"open":true}`, http.StatusConflict},
			{"ann", "k", "delete-volume", `{"name":"a","force":true}`, http.StatusConflict},
			{"ann", "k", "remove-manager", `{"name":"` + follower + `"}`, http.StatusConflict},
			{"ann", "k", "create-volume", `{"open":true, "size":4096, "name":"a"}`, http.StatusOK},
			{"ann", "k", "volumes", ``, http.StatusOK},
			{"bob", "k", "create-volume", `{"name":"c","size":4096,"open":true}`, http.StatusOK},
			{"ann", "refused", "resize-volume", `{"name":"none","size":8192}`, http.StatusConflict},
			{"ann", "refused", "create-volume", `{"name":"d","size":4096,"open":true}`, http.StatusConflict},
		} {
			cert := must(ca.Issue(cluster.Identity{Name: c.operator, Role: cluster.Admin}))(t).Certificate()
			r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, pathPrefix+c.op, strings.NewReader(c.args))
			r.Header.Set("Content-Type", "application/json")
			r.Header.Set(idHeader, c.key)
			r.TLS = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{cert}}
			w := httptest.NewRecorder()
			f.services[follower].ServeHTTP(w, r)
			if w.Code != c.want {
				t.Errorf("%+v: got %d %s", c, w.Code, w.Body)
			}
		}
		volumes := each(must(f.Volumes(t.Context()))(t), func(v Volume) string { return v.Name })
		if strings.Join(volumes, " ") != "a c" || len(f.status().Managers) != 3 {
			t.Errorf("the volumes are %q, and the managers %+v", volumes, f.status().Managers)
		}
	})
}
