package e2e

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"causeway/internal/control/admin"
)

func TestAViewersPageWithTLSAndAPassword(t *testing.T) {
	const password = "a long password"
	r := newRig(t)
	r.create(admin.NewVolume{Name: "masters", Size: 1 << 20})
	r.do("credential issue gateway page --host 127.0.0.1")
	certificate, file := filepath.Join(r.Lab.Dir(), "credentials", "page.pem"), filepath.Join(t.TempDir(), "password")
	r.must(os.WriteFile(file, []byte(password+"\n"), 0o600))
	page := r.serveWeb("--dir", r.viewersDirectory(), "--tls-cert", certificate, "--password-file", file)

	authority, err := os.ReadFile(filepath.Join(r.Lab.Dir(), "ca.pem"))
	r.must(err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	client := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}}
	expect := func(want int, method, url, given string) string {
		t.Helper()
		request, err := http.NewRequestWithContext(t.Context(), method, url, nil)
		r.must(err)
		request.SetBasicAuth("anybody", given)
		response, err := client.Do(request)
		r.must(err)
		body, err := io.ReadAll(response.Body)
		r.must(err)
		if r.must(response.Body.Close()); response.StatusCode != want {
			t.Errorf("%s %s with the password %q: %s: %s", method, url, given, response.Status, body)
		}
		return string(body)
	}

	for path := range strings.SplitSeq(" app.js api/status api/view api/who api/clients api/volumes api/incidents api/capacity api/nodes api/traffic api/explain/1", " ") {
		expect(http.StatusOK, "GET", page+path, password)
		expect(http.StatusUnauthorized, "GET", page+path, "")
		expect(http.StatusUnauthorized, "GET", page+path, password+"!")
	}
	if volumes := expect(http.StatusOK, "GET", page+"api/volumes", password); !strings.HasPrefix(page, "https:") || !strings.Contains(volumes, "masters") {
		t.Errorf("%s lists %s", page, volumes)
	}
	expect(http.StatusMethodNotAllowed, "POST", page+"api/heal-all", password)
	r.do("credential revoke eye --yes")
	expect(http.StatusBadGateway, "GET", page+"api/nodes", password)
}
