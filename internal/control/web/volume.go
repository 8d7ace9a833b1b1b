package web

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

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
	// ParentNote says what is the matter with a parent that is an archive.
	ParentNote string `json:"parent_note"`
	// InheritedOnOneCopy counts the units that inherit from one with a single current copy.
	InheritedOnOneCopy int `json:"inherited_on_one_copy"`
}

// holder is a server with some copies of a volume, or logs of its writes.
type holder struct {
	Name  string `json:"name"`
	Rack  string `json:"rack"`
	State string `json:"state"`
	// Current and Stale count its copies, and Primaries the units that it leads.
	Current   int `json:"current"`
	Stale     int `json:"stale"`
	Primaries int `json:"primaries"`
	// Logs counts the units whose deputy it is.
	Logs int `json:"logs"`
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
	var v admin.Volume
	var units []admin.Unit
	var nodes []admin.Node
	var asking errgroup.Group // with no leader, each answer takes a second
	asking.Go(func() (err error) { v, err = l.client.Volume(ctx, name); return err })
	asking.Go(func() (err error) { units, err = l.client.Placement(ctx, name); return err })
	asking.Go(func() (err error) { nodes, err = l.client.Nodes(ctx); return err })
	if err := asking.Wait(); err != nil {
		return d, 0, err
	}
	d = volumeDetail{Name: name, Servers: holdersOf(units, nodes), Parent: v.Parent}
	d.InheritedOnOneCopy = len(filter(units, func(u admin.Unit) bool { return u.InheritedCurrent == 1 }))
	if v.ParentArchive != nil {
		d.ParentNote = v.ParentArchive.Note()
	} else if parent, _, _ := cluster.SplitExport(v.Parent); v.Parent != "" && v.Units.Unavailable > v.Units.Unknown {
		if p, err := l.client.Volume(ctx, parent); err == nil { // it may be in the trash
			d.ParentUnavailable = p.Units.Unavailable
		}
	}
	return d, keepFor(len(units), 4000), nil
}

func holdersOf(units []admin.Unit, nodes []admin.Node) []holder {
	counts := map[string]holder{}
	for _, u := range units {
		if u.Deputy != "" {
			h := counts[u.Deputy]
			h.Logs++
			counts[u.Deputy] = h
		}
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
		if holds && (n.State != "up" || h.Stale+h.Logs > 0) {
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
