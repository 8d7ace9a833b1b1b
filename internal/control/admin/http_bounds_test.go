package admin

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net/http"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
)

func TestABodyIsAwaitedOnlyWithinItsCallersBounds(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		ca, m1 := must(pki.NewCA())(t), cluster.Identity{Name: "m1", Role: cluster.Manager}
		listener := tls.NewListener(f.net.Host("m1").Listen("m1:2"), must(ca.Issue(m1))(t).ServerTLS())
		server := &http.Server{Handler: f.services["m1"], ReadHeaderTimeout: time.Second}
		go func() { _ = server.Serve(listener) }()
		defer func() { _ = server.Close() }()
		for _, c := range []struct {
			role         cluster.Role
			size, status int
			within       time.Duration
		}{
			{cluster.Viewer, maxArgs, http.StatusForbidden, 0},
			{cluster.HelpDesk, maxSmallArgs + 1, http.StatusForbidden, 0},
			{cluster.Client, 100, http.StatusForbidden, smallArgsWait},
			{cluster.Admin, maxArgs + 1, http.StatusBadRequest, 0},
			{cluster.Admin, maxArgs, http.StatusBadRequest, argsWait},
		} {
			shown := must(ca.Issue(cluster.Identity{Name: "pat", Role: c.role}))(t)
			conn := tls.Client(must(f.net.Host("pat").Dial(t.Context(), "m1:2"))(t), shown.ClientTLS(m1))
			_ = conn.SetDeadline(time.Now().Add(c.within + time.Second))
			must(fmt.Fprintf(conn, "POST /v1/accept-loss HTTP/1.1\r\nHost: m1\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n{", c.size))(t)
			answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
			_ = conn.Close()
			if err != nil {
				t.Errorf("%+v: %v", c, err)
				continue
			}
			_ = answer.Body.Close()
			if answer.StatusCode != c.status {
				t.Errorf("%+v: got %s", c, answer.Status)
			}
		}
	})
}
