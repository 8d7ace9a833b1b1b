package web

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"causeway/internal/control/admin"
)

func TestOnlyThePageItselfCanCut(t *testing.T) {
	const password = "correct horse battery"
	for name, test := range map[string]struct {
		host            string
		headers         map[string]string
		password, given string
		noLab           bool
		want            int
	}{
		"the page":           {host: "127.0.0.1:80", headers: map[string]string{"Sec-Fetch-Site": "same-origin"}, want: http.StatusOK},
		"a script":           {host: "[::1]:80", want: http.StatusOK},
		"another site":       {host: "localhost", headers: map[string]string{"Sec-Fetch-Site": "cross-site"}, want: http.StatusForbidden},
		"another port":       {host: "localhost:1", headers: map[string]string{"Origin": "http://localhost:2"}, want: http.StatusForbidden},
		"a rebound name":     {host: "localhost.example", headers: map[string]string{"Sec-Fetch-Site": "same-origin"}, want: http.StatusForbidden},
		"no password":        {host: "localhost", password: password, want: http.StatusUnauthorized},
		"the wrong password": {host: "ops.example", password: password, given: "guess", want: http.StatusUnauthorized},
		"the password":       {host: "ops.example", password: password, given: password, want: http.StatusOK},
		"outside a lab":      {host: "localhost", noLab: true, want: http.StatusMethodNotAllowed},
	} {
		f := newFake(1, 1, 1)
		cfg := Config{Client: admin.NewClient(f), Lab: f, Password: test.password}
		if test.noLab {
			cfg.Lab = nil
		}
		r := httptest.NewRequest(http.MethodPost, "/api/cut", strings.NewReader(`{"servers":["s1"],"gateways":["g1"]}`))
		r.Host = test.host
		for name, value := range test.headers {
			r.Header.Set(name, value)
		}
		if test.given != "" {
			r.SetBasicAuth("anyone", test.given)
		}
		w := httptest.NewRecorder()
		Handler(cfg).ServeHTTP(w, r)
		if w.Code != test.want || (f.done() != "") != (test.want == http.StatusOK) {
			t.Errorf("%s: got %d and %q, want %d", name, w.Code, f.done(), test.want)
		}
		if !strings.Contains(w.Header().Get("Content-Security-Policy"), "frame-ancestors 'none'") {
			t.Errorf("%s: the answer may be framed", name)
		}
	}
}
