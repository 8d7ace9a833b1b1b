package lab

import (
	"net"
	"net/http"
	"time"

	"causeway/internal/base/connlimit"
	"causeway/internal/control/admin"
	"causeway/internal/control/web"
)

// serveWeb serves the live page on the host's loopback, for as long as the process lasts.
func (s *supervisor) serveWeb(p *port) error {
	l, err := net.FileListener(p.file)
	if err != nil {
		return err
	}
	server := &http.Server{ReadHeaderTimeout: 10 * time.Second, ConnState: connlimit.HTTP(web.MaxConns), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		(*s.page.Load()).ServeHTTP(w, r)
	})}
	go func() { s.log.Error("the web page has stopped", "error", server.Serve(l)) }()
	return p.file.Close()
}

// renewPage points the page at the managers that the cluster file now lists.
func (s *supervisor) renewPage() error {
	client, err := admin.Open(string(s.dir))
	if err != nil {
		return err
	}
	page := web.Handler(web.Config{Client: client, Lab: pageLab{&Lab{s.dir}}})
	s.page.Store(&page)
	return nil
}

// pageLab is what the page may do to the lab.
type pageLab struct{ *Lab }

func (l pageLab) Cut(servers, gateways string) error { return l.Lab.Cut(servers, gateways, Fault{}) }
