package e2e

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"causeway/internal/cluster"
)

func TestThePageCutsAndHealsALab(t *testing.T) {
	r := newRig(t)
	r.needCuts()
	info, err := r.Lab.Info()
	r.must(err)
	press := func(button string) {
		resp, err := http.Post(info.Web+"api/"+button, "application/json", strings.NewReader(`{"servers":["s2"],"gateways":["g1","g2"]}`))
		r.must(err)
		if r.must(resp.Body.Close()); resp.StatusCode != http.StatusOK {
			t.Fatalf("%s: %s", button, resp.Status)
		}
	}
	press("cut")
	if v := r.awaitVerdict(cluster.VerdictServer).Verdicts[0]; v.Servers[0] != "s2" {
		t.Errorf("verdict: %+v", v)
	}
	press("heal")
	r.calm()
	r.refused("web --listen 0.0.0.0:0", "--password-file")
}

// serveWeb runs `causeway web` until the test ends, and returns the page's address.
func (r *rig) serveWeb(flags ...string) string {
	web := exec.CommandContext(r.Context(), binary, append([]string{"web", "--listen", "127.0.0.1:0", "--json", "--dir", r.Lab.Dir()}, flags...)...)
	out, err := web.StdoutPipe()
	r.must(err)
	r.must(web.Start())
	r.Cleanup(func() { _ = web.Wait() })
	line, err := bufio.NewReader(out).ReadBytes('\n')
	r.must(err)
	var page struct{ URL string }
	r.decode(line, &page)
	return page.URL
}

// dialAs makes connections whose sockets belong to another user.
func dialAs(user int) func(context.Context, string, string) (net.Conn, error) {
	chown := func(_, _ string, socket syscall.RawConn) (err error) {
		_ = socket.Control(func(fd uintptr) { err = syscall.Fchown(int(fd), user, -1) })
		return err
	}
	return (&net.Dialer{Control: chown}).DialContext
}

func TestAPageWithNoPasswordServesOnlyItsUsers(t *testing.T) {
	const guest, stranger, password = 4001, 4002, "a long password"
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	r := newRig(t)
	shows := func(page string, user int) bool {
		client := http.Client{Transport: &http.Transport{DialContext: dialAs(user), DisableKeepAlives: true}}
		resp, err := client.Get(strings.Replace(page, "//", "//:"+url.PathEscape(password)+"@", 1) + "api/view")
		return err == nil && resp.Body.Close() == nil && resp.StatusCode == http.StatusOK
	}
	if page := r.serveWeb(); shows(page, stranger) || !shows(page, 0) {
		t.Error("by default, the page is not for its own user alone")
	}
	if page := r.serveWeb("--allow-user", "4001"); shows(page, stranger) || !shows(page, guest) {
		t.Error("--allow-user does not admit just that user")
	}
	file := filepath.Join(t.TempDir(), "password")
	r.must(os.WriteFile(file, []byte(password), 0o600))
	if !shows(r.serveWeb("--password-file", file), stranger) {
		t.Error("the password does not admit another user")
	}
}
