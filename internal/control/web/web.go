// Package web is the live page: static files embedded in the binary, and a
// small API over the admin client that they poll.
package web

import (
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
)

//go:embed static
var static embed.FS

// Lab cuts and heals links. Servers and gateways are comma lists of names.
type Lab interface {
	Cut(servers, gateways string) error
	Heal(servers, gateways string) error
	HealAll() error
}

// Config describes a page.
type Config struct {
	Client *admin.Client
	// Lab, if set, lets the page cut and heal links. Without it the page changes nothing.
	Lab Lab
	// Password, if set, is asked of every visitor, and the page answers under
	// any host name. Without one it answers only under a loopback name.
	Password string
}

// timeline is how many of the newest decisions the page shows.
const timeline = 100

// view is the links and the decisions.
type view struct {
	Matrix    admin.Matrix     `json:"matrix"`
	Decisions []admin.Decision `json:"decisions"`
	Lab       bool             `json:"lab"`
}

// Handler serves the page.
func Handler(cfg Config) http.Handler {
	files, err := fs.Sub(static, "static")
	if err != nil {
		panic(err)
	}
	cfg.Client.AcceptStale = true // the page only shows things, and says when they are stale
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	serveLists(mux, cfg.Client)
	mux.HandleFunc("GET /api/view", cfg.view)
	mux.HandleFunc("GET /api/explain/{epoch}", cfg.explain)
	if lab := cfg.Lab; lab != nil {
		mux.HandleFunc("POST /api/cut", onSelection(lab.Cut))
		mux.HandleFunc("POST /api/heal", onSelection(lab.Heal))
		mux.HandleFunc("POST /api/heal-all", func(w http.ResponseWriter, _ *http.Request) {
			answer(w, struct{}{}, lab.HealAll())
		})
	}
	return guard(cfg.Password, mux)
}

func (cfg Config) view(w http.ResponseWriter, r *http.Request) {
	v := view{Lab: cfg.Lab != nil}
	group, ctx := errgroup.WithContext(r.Context())
	group.Go(func() (err error) {
		v.Matrix, err = cfg.Client.Matrix(ctx)
		return err
	})
	group.Go(func() (err error) {
		v.Decisions, err = cfg.Client.Decisions(ctx, admin.DecisionFilter{Last: timeline})
		return err
	})
	answer(w, &v, group.Wait())
}

func (cfg Config) explain(w http.ResponseWriter, r *http.Request) {
	epoch, err := strconv.ParseUint(r.PathValue("epoch"), 10, 64)
	if err != nil {
		http.Error(w, "an epoch is a whole number", http.StatusBadRequest)
		return
	}
	e, err := cfg.Client.Explain(r.Context(), cluster.Epoch(epoch))
	e.Changes = nil // the page shows only their number
	answer(w, e, err)
}

func onSelection(act func(servers, gateways string) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var s struct{ Servers, Gateways []string }
		err := json.NewDecoder(http.MaxBytesReader(w, r.Body, 1<<20)).Decode(&s)
		if err != nil || len(s.Servers) == 0 || len(s.Gateways) == 0 {
			http.Error(w, "select at least one server and one gateway", http.StatusBadRequest)
			return
		}
		answer(w, struct{}{}, act(strings.Join(s.Servers, ","), strings.Join(s.Gateways, ",")))
	}
}

func answer(w http.ResponseWriter, v any, err error) {
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(v) // it fails only if the browser has gone
}
