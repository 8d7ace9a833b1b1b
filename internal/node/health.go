package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/pprof"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"causeway/internal/base/connlimit"
	"causeway/internal/cluster/config"
	"causeway/internal/cluster/pki"
	"causeway/internal/gateway"
	"causeway/internal/storage/server"
	"causeway/internal/transport/link"
)

// service is a manager, server or gateway.
type service interface {
	Healthy() error
	Collector() prometheus.Collector
}

// health answers load balancers and Prometheus, from before the node has joined.
type health struct {
	registry    *prometheus.Registry
	credentials *pki.Credentials
	service     atomic.Pointer[service] // nil until the node has joined
	bays        *bays                   // takes the place of service, if set
}

var errJoining = errors.New("not joined yet: waiting for a quorum of managers")

func newHealth(settings *config.Node, l *link.Node, version string) *health {
	h := &health{registry: prometheus.NewRegistry(), credentials: settings.Credentials}
	gauge := func(name, help string, labels prometheus.Labels, value func() float64) {
		h.registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "causeway_" + name, Help: help, ConstLabels: labels}, value))
	}
	gauge("node_info", "Which node this is.",
		prometheus.Labels{"node": settings.Self.Name, "role": string(settings.Self.Role), "rack": settings.Rack, "version": version},
		func() float64 { return 1 })
	gauge("node_healthy", "1 if the node passes its health check.", nil, func() float64 {
		if h.healthy("") != nil {
			return 0
		}
		return 1
	})
	gauge("credential_expiry_timestamp_seconds", "When the node's credential expires.", nil,
		func() float64 { return float64(settings.Credentials.Certificate().NotAfter.Unix()) })
	h.registry.MustRegister(linkCollector{l}, runtimeCollector(), processorWaitCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return h
}

func (h *health) watch(s service) {
	h.registry.MustRegister(s.Collector())
	h.service.Store(&s)
}

func (h *health) watchBays(b *bays) {
	h.registry.MustRegister(prometheus.CollectorFunc(b.collect)) // while no disk is listed, so that it describes nothing and may export anything
	h.bays = b
}

// joined, like healthy, may be given the name of one bay's server.
func (h *health) joined(only string) error {
	switch {
	case h.bays != nil:
		return h.bays.check(only, func(*server.Server) error { return nil })
	case h.service.Load() == nil:
		return errJoining
	}
	return nil
}

func (h *health) healthy(only string) error {
	if err := h.credentials.CheckDates(); err != nil {
		return err
	}
	if h.bays != nil {
		return h.bays.check(only, (*server.Server).Healthy)
	}
	if err := h.joined(only); err != nil {
		return err
	}
	return (*h.service.Load()).Healthy()
}

// serves is the check for a floating address, which only a gateway has.
func (h *health) serves(string) error {
	if err := h.joined(""); err != nil {
		return err
	}
	if s := h.service.Load(); s != nil {
		if g, isGateway := (*s).(*gateway.Gateway); isGateway {
			return g.Serves()
		}
	}
	return errors.New("only a gateway serves clients")
}

func (p *process) serveHealth(ctx context.Context) error {
	if p.settings.Health.Listen == "" {
		return nil
	}
	l, err := p.listen("health.listen", p.settings.Health.Listen)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.Handle("/livez", check(func(string) error { return nil }))
	mux.Handle("/joined", check(p.health.joined))
	mux.Handle("/healthz", check(p.health.healthy))
	mux.Handle("/serves", check(p.health.serves))
	mux.Handle("GET /metrics", promhttp.HandlerFor(p.health.registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4}))
	if p.settings.Health.Pprof {
		mux.Handle("/debug/pprof/", localOnly(pprof.Index))
		mux.Handle("/debug/pprof/profile", localOnly(pprof.Profile))
		mux.Handle("/debug/pprof/trace", localOnly(pprof.Trace))
	}
	p.serveHTTP(ctx, l, connlimit.HTTP(maxHealthConns), mux)
	return nil
}

// check answers any method, since HAProxy's default is OPTIONS.
func check(f func(server string) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if err := f(r.URL.Query().Get("server")); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = fmt.Fprintln(w, "ok")
	}
}

// localOnly also checks the host that was asked for, which keeps out a web page that rebinds its own name.
func localOnly(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !config.IsLoopback(r.RemoteAddr) || !config.IsLoopback(r.Host) {
			http.Error(w, "profiles are served only on this machine's loopback", http.StatusForbidden)
			return
		}
		next(w, r)
	}
}
