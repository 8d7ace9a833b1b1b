package web

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"causeway/internal/control/admin"
)

const (
	// pageRows is the length of a page of clients or volumes, and pageIncidents that of a page of incidents.
	pageRows, pageIncidents = 50, 20
	// named is how many clients the overview lists as hurt, and as busiest.
	named = 5
	// reclaimableLasts is how long the bytes in snapshots and the trash are kept.
	reclaimableLasts = 5 * time.Minute
)

// lists searches and pages the long lists, so that a browser never gets 9,000 rows.
type lists struct {
	client   *admin.Client
	top      shared[admin.Top]
	volumes  shared[[]admin.Volume]
	capacity shared[admin.Capacity]
	details  details
	// reclaimable has the servers search their indexes, so it is asked for seldom. No visitor waits for it.
	reclaimable shared[*admin.Reclaimable]
	// troubled is what the last status had of units in trouble.
	troubled atomic.Pointer[[4]int]
}

// keepFor makes the leader's work for each second about the same at any size: see journal/design/the-page.md.
func keepFor(rows, eachSecond int) time.Duration {
	return time.Second/2 + time.Duration(rows)*time.Second/time.Duration(eachSecond)
}

func serveLists(mux *http.ServeMux, c *admin.Client) {
	l := &lists{client: c}
	l.top.ask = func(ctx context.Context) (admin.Top, time.Duration, error) {
		top, err := c.Top(ctx, admin.TopFilter{})
		return top, keepFor(top.RowCount, 4000), err
	}
	l.volumes.ask = func(ctx context.Context) ([]admin.Volume, time.Duration, error) {
		volumes, err := c.Volumes(ctx)
		return volumes, keepFor(len(volumes), 500), err
	}
	l.capacity.ask = func(ctx context.Context) (admin.Capacity, time.Duration, error) {
		room, err := c.Capacity(ctx, admin.CapacityOptions{})
		return room, keepFor(room.Volumes, 1000), err
	}
	l.reclaimable.ask = func(ctx context.Context) (*admin.Reclaimable, time.Duration, error) {
		room, err := c.Capacity(ctx, admin.CapacityOptions{Reclaimable: true})
		if err != nil {
			return nil, reclaimableLasts / 10, err
		}
		return room.Reclaimable, reclaimableLasts, nil
	}
	for path, get := range map[string]func(*http.Request) (any, error){
		"who": l.who, "clients": l.clients, "volumes": l.searchVolumes, "incidents": l.incidents,
		"capacity": l.room, "status": l.status,
		"nodes":   func(r *http.Request) (any, error) { return c.Nodes(r.Context()) },
		"traffic": func(r *http.Request) (any, error) { return c.Traffic(r.Context(), admin.TrafficFilter{}) },
	} {
		mux.HandleFunc("GET /api/"+path, func(w http.ResponseWriter, r *http.Request) {
			v, err := get(r)
			answer(w, v, err)
		})
	}
}

func (l *lists) room(r *http.Request) (any, error) {
	room, err := l.capacity.get(r.Context())
	room.Reclaimable = l.reclaimable.latest(r.Context())
	return room, err
}

// status also has the volumes asked for again once their health has changed. Every view polls it.
func (l *lists) status(r *http.Request) (any, error) {
	s, err := l.client.Status(r.Context())
	now := [...]int{s.Units.Unavailable, s.Units.Unknown, min(s.Units.OnOneCopy(), 1), s.Archives.Unreadable}
	if err == nil {
		if before := l.troubled.Swap(&now); before != nil && *before != now {
			l.volumes.outdate()
		}
	}
	return s, err
}

// page is some of the Count rows that match, from the Offset on.
type page[T any] struct {
	Rows   []T `json:"rows"`
	Offset int `json:"offset"`
	Size   int `json:"size"`
	Count  int `json:"count"`
	// SilentGateways are those whose clients are missing.
	SilentGateways []string `json:"silent_gateways"`
	// Age is that of the rows. Long lists are fetched seldom.
	Age float64 `json:"age_seconds"`
}

func (p page[T]) aged(age time.Duration) page[T] {
	p.Age = age.Seconds()
	return p
}

// pageOf gives the last page for an offset past the end.
func pageOf[T any](rows []T, offset, size int, top admin.Top) page[T] {
	offset = min(offset, max(0, len(rows)-1)/size*size)
	return page[T]{append([]T{}, rows[offset:min(len(rows), offset+size)]...), offset, size, len(rows), top.SilentGateways, 0}
}

// number returns zero for a parameter that is not a positive number.
func number(r *http.Request, name string) int {
	n, _ := strconv.Atoi(r.FormValue(name))
	return max(n, 0)
}

func searchText(r *http.Request) string { return strings.TrimSpace(r.FormValue("search")) }

// searchOf returns a test of whether each of the request's words is in one of a row's texts. Case does not matter.
// The page's own links search for "volume=NAME" or "client=NAME", which only that very name meets.
func searchOf(r *http.Request) func(volume string, clients []string, others ...string) bool {
	search := searchText(r)
	words := strings.Fields(strings.ToLower(search))
	field, name, exact := strings.Cut(search, "=")
	return func(volume string, clients []string, others ...string) bool {
		switch {
		case exact && field == "volume":
			return volume == name
		case exact && field == "client":
			return slices.Contains(clients, name)
		}
		all := strings.ToLower(volume + " " + strings.Join(slices.Concat(clients, others), " "))
		return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(all, word) })
	}
}

func filter[T any](all []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(all), func(v T) bool { return !keep(v) })
}

func worstFirst(a, b admin.Activity) int {
	return cmp.Or(cmp.Compare(b.Severity(), a.Severity()), cmp.Compare(b.Errors, a.Errors), cmp.Compare(b.LongestWait, a.LongestWait))
}

func (l *lists) who(r *http.Request) (any, error) {
	top, err := l.top.get(r.Context())
	hurt, busy := filter(top.Rows, admin.Activity.Hurt), filter(top.Rows, func(a admin.Activity) bool { return a.Read+a.Written > 0 })
	slices.SortStableFunc(hurt, worstFirst)
	return map[string]any{"hurt": pageOf(hurt, 0, named, top), "busiest": pageOf(busy, 0, named, top), "total": top.Total}, err
}

func (l *lists) clients(r *http.Request) (any, error) {
	top, err := l.top.get(r.Context())
	matches := searchOf(r)
	rows := filter(top.Rows, func(a admin.Activity) bool { return matches(a.Volume, []string{a.Client}, a.Gateway, a.State) })
	if r.FormValue("worst") != "" {
		slices.SortStableFunc(rows, worstFirst)
	}
	return pageOf(rows, number(r, "offset"), pageRows, top).aged(l.top.age()), err
}

type volume struct {
	*admin.Volume
	Health string `json:"health"`
	// Affected counts the units that Health is about.
	Affected int `json:"affected"`
	// Clients has the first few of the ClientCount that are connected, busiest first.
	Clients     []string `json:"clients"`
	ClientCount int      `json:"client_count"`
	Bytes       int64    `json:"bytes_per_second"`
	rank        int
}

// health also says how many units it is about, and ranks it, with the worst lowest.
func health(u admin.UnitCounts, clientsHurt bool) (_ string, units, rank int) {
	switch {
	case u.Unavailable > u.Unknown:
		return "unavailable", u.Unavailable - u.Unknown, 0
	case u.Full > 0:
		return "out of room", u.Full, 1
	case clientsHurt:
		return "clients hurt", 0, 2
	case u.Unknown > 0:
		return "unknown", u.Unknown, 3
	case u.OnOneCopy() > 0:
		return "on one copy", u.OnOneCopy(), 4
	case u.Incomplete > 0:
		return "incomplete", u.Incomplete, 5
	case u.TwoOfThree > 0:
		return "two of three", u.TwoOfThree, 6
	}
	return "healthy", 0, 7
}

// searchVolumes puts those in trouble first.
func (l *lists) searchVolumes(r *http.Request) (any, error) {
	all, err := l.volumes.get(r.Context())
	if err != nil {
		return nil, err
	}
	top, err := l.top.get(r.Context())
	uses := map[string][]admin.Activity{}
	for _, a := range top.Rows {
		uses[a.Volume] = append(uses[a.Volume], a)
	}
	var rows []volume
	matches := searchOf(r)
	for i := range all {
		v := describeVolume(&all[i], uses[all[i].Name])
		texts := []string{v.Health}
		if v.Owner != nil {
			texts = append(texts, v.Owner.Identity)
		}
		if matches(v.Name, v.Clients, texts...) {
			v.Clients = v.Clients[:min(len(v.Clients), named)]
			rows = append(rows, v)
		}
	}
	slices.SortStableFunc(rows, func(a, b volume) int { return a.rank - b.rank })
	if err != nil {
		return nil, err
	}
	return l.withDetail(r, pageOf(rows, number(r, "offset"), pageRows, top).aged(l.volumes.age()))
}

func describeVolume(of *admin.Volume, uses []admin.Activity) volume {
	v := volume{Volume: of, Clients: admin.Top{Rows: uses}.Connected()}
	v.ClientCount = len(v.Clients)
	v.Health, v.Affected, v.rank = health(of.Units, slices.ContainsFunc(uses, admin.Activity.Hurt))
	for _, a := range uses {
		v.Bytes += a.Read + a.Written
	}
	return v
}

// incidents returns the newest first.
func (l *lists) incidents(r *http.Request) (any, error) {
	found, err := l.client.Incidents(r.Context(), admin.IncidentFilter{Search: searchText(r),
		Harmful: r.FormValue("harmful") != "", Before: uint64(number(r, "before")), Last: pageIncidents + 1})
	slices.Reverse(found)
	return map[string]any{"rows": found[:min(len(found), pageIncidents)], "more": len(found) > pageIncidents}, err
}
