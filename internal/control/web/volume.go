package web

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
)

// volumeDetail is what the page shows of one volume, besides its row.
type volumeDetail struct {
	Name string `json:"name"`
	// Servers has those in trouble first.
	Servers []holder `json:"servers"`
	// Parent is the VOLUME@SNAPSHOT of a clone, and ParentUnavailable counts that volume's units that are not served.
	Parent            string `json:"parent"`
	ParentUnavailable int    `json:"parent_unavailable"`
}

// holder is a server with some copies of a volume.
type holder struct {
	Name  string `json:"name"`
	Rack  string `json:"rack"`
	State string `json:"state"`
	// Current and Stale count its copies, and Primaries the units that it leads.
	Current   int `json:"current"`
	Stale     int `json:"stale"`
	Primaries int `json:"primaries"`
}

// details keeps the last volume that anybody has looked at. A large one has many units to fetch.
type details struct {
	mu   sync.Mutex
	name string
	last *shared[volumeDetail]
}

func (l *lists) volumeDetail(r *http.Request, name string) (volumeDetail, error) {
	l.details.mu.Lock()
	if l.details.last == nil || l.details.name != name {
		l.details.name = name
		l.details.last = &shared[volumeDetail]{ask: func(ctx context.Context) (volumeDetail, time.Duration, error) { return l.askDetail(ctx, name) }}
	}
	detail := l.details.last
	l.details.mu.Unlock()
	return detail.get(r.Context())
}

func (l *lists) askDetail(ctx context.Context, name string) (d volumeDetail, keep time.Duration, _ error) {
	v, err := l.client.Volume(ctx, name)
	if err != nil {
		return d, 0, err
	}
	units, err := l.client.Placement(ctx, name)
	if err != nil {
		return d, 0, err
	}
	nodes, err := l.client.Nodes(ctx)
	if err != nil {
		return d, 0, err
	}
	d = volumeDetail{Name: name, Servers: holdersOf(units, nodes), Parent: v.Parent}
	if parent, _, _ := cluster.SplitExport(v.Parent); v.Parent != "" && v.Units.Unavailable > 0 {
		if p, err := l.client.Volume(ctx, parent); err == nil { // it may be in the trash
			d.ParentUnavailable = p.Units.Unavailable
		}
	}
	return d, keepFor(len(units), 4000), nil
}

func holdersOf(units []admin.Unit, nodes []admin.Node) []holder {
	counts := map[string]holder{}
	for _, u := range units {
		for i, name := range u.Copies {
			h := counts[name]
			if i < u.Current {
				h.Current++
			} else {
				h.Stale++
			}
			if i == 0 {
				h.Primaries++
			}
			counts[name] = h
		}
	}
	var troubled, well []holder
	for _, n := range nodes {
		h, holds := counts[n.Name]
		h.Name, h.Rack, h.State = n.Name, n.Rack, n.State
		if holds && (n.State != "up" || h.Stale > 0) {
			troubled = append(troubled, h)
		} else if holds {
			well = append(well, h)
		}
	}
	return append([]holder{}, slices.Concat(troubled, well)...)
}

// volumesPage has the Detail if the search is for one volume that exists.
type volumesPage struct {
	page[volume]
	Detail *volumeDetail `json:"detail"`
}

func (l *lists) withDetail(r *http.Request, p page[volume]) (volumesPage, error) {
	if !strings.HasPrefix(searchText(r), "volume=") || len(p.Rows) != 1 {
		return volumesPage{page: p}, nil
	}
	detail, err := l.volumeDetail(r, p.Rows[0].Name)
	return volumesPage{p, &detail}, err
}
