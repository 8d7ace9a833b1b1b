package admin

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
)

var (
	opTop     = op[TopFilter, Top]{"top", question}
	opTraffic = op[TrafficFilter, []TrafficPoint]{"traffic", question}
)

// TopFilter chooses and orders the rows of a Top. Its zero value gives a row for each volume, client and gateway, busiest first.
type TopFilter struct {
	Volume string `json:"volume"`
	// Client is an identity, or a credential's name for all its tags.
	Client string `json:"client"`
	// By, if set, adds the rows up for each "volume", "client" or "gateway".
	By string `json:"by"`
	// Sort is "bandwidth", "iops", "p99", "wait" or "errors".
	Sort string `json:"sort"`
	// Limit, unless zero, keeps only so many of the first rows.
	Limit int `json:"limit"`
}

// Top is what clients have got in the last three seconds.
type Top struct {
	Rows []Activity `json:"rows"`
	// Total adds up the RowCount rows that there were before the limit.
	Total    Activity `json:"total"`
	RowCount int      `json:"row_count"`
	// SilentGateways did not answer, so their clients are missing.
	SilentGateways []string `json:"silent_gateways"`
}

// Connected returns each client that has a connection, once, in the order of the rows.
func (t Top) Connected() []string {
	clients, seen := []string{}, map[string]bool{}
	for _, a := range t.Rows {
		if a.Connections > 0 && !seen[a.Client] {
			clients, seen[a.Client] = append(clients, a.Client), true
		}
	}
	return clients
}

// Activity is what one client gets of one volume through one gateway. A sum of them has the worst of each wait.
type Activity struct {
	Volume  string `json:"volume"`
	Client  string `json:"client"`
	Gateway string `json:"gateway"`
	// State is "failing" or "slowed", as in ClientTraffic, or else "backlogged" (it waits behind its own requests) or "served".
	State string `json:"state"`
	Rates
	// P99 may be up to 28% too high.
	P99 float64 `json:"p99_ms"`
	// LongestWait includes a request that is still waiting.
	LongestWait float64 `json:"longest_wait_ms"`
	// ConnectionWait is how long the client's own connection to the gateway has now held a request up. The other waits leave that out.
	ConnectionWait float64 `json:"connection_wait_ms"`
	// Errors counts from when the client came to the gateway.
	Errors int64 `json:"errors"`
	// Connections counts each attach as one. It is zero for a client that has just left.
	Connections int `json:"connections"`
}

// Rates are what clients read and write.
type Rates struct {
	Read    int64 `json:"read_bytes_per_second"`
	Written int64 `json:"write_bytes_per_second"`
	IOPS    int64 `json:"iops"`
}

// TrafficFilter chooses points.
type TrafficFilter struct {
	// Seconds, unless zero, leaves out the points that are older.
	Seconds int `json:"seconds"`
}

// TrafficPoint is the whole cluster's traffic in the three seconds before a time.
type TrafficPoint struct {
	Time time.Time `json:"time"`
	ClientTraffic
	// Copying is what moves and resyncs send.
	Copying int64 `json:"copy_bytes_per_second"`
}

// ClientTraffic is what all clients get, by the gateways that report.
type ClientTraffic struct {
	Rates
	// LongestWait leaves out the clients that wait behind their own requests.
	LongestWait float64 `json:"longest_wait_ms"`
	// Clients counts those that are connected, once for each volume and gateway.
	Clients int `json:"clients"`
	// Failing clients have had an error that is the cluster's fault.
	Failing int `json:"failing_clients"`
	// Slowed clients have not, but have waited for a second, or in each second for 100 ms once or 42 ms on average.
	Slowed int `json:"slowed_clients"`
}

// Top asks the gateways what each client gets.
func (c *Client) Top(ctx context.Context, f TopFilter) (Top, error) { return do(ctx, c, opTop, f) }

// Traffic returns a point for each second of the last ten minutes, oldest first.
func (c *Client) Traffic(ctx context.Context, f TrafficFilter) ([]TrafficPoint, error) {
	return do(ctx, c, opTraffic, f)
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

func describeRates(r wire.Rates) Rates { return Rates{r.ReadBytes, r.WrittenBytes, r.Requests} }

func describeTraffic(t wire.Traffic) ClientTraffic {
	return ClientTraffic{describeRates(t.Rates), milliseconds(t.Longest), t.Clients, t.Failing, t.Slowed}
}

func (s *Service) traffic(_ context.Context, _ Call, f TrafficFilter) ([]TrafficPoint, error) {
	if f.Seconds < 0 {
		return nil, errorf(Invalid, "the seconds cannot be negative")
	}
	old := func(p manager.Point) bool { return f.Seconds > 0 && time.Since(p.Time).Seconds() >= float64(f.Seconds) }
	return each(slices.DeleteFunc(s.manager.Chart(), old), func(p manager.Point) TrafficPoint {
		return TrafficPoint{p.Time.UTC(), describeTraffic(p.Traffic), p.Copying}
	}), nil
}

// topGroups give the names that a row keeps.
var topGroups = map[string]func(Activity) Activity{
	"":        func(a Activity) Activity { return Activity{Volume: a.Volume, Client: a.Client, Gateway: a.Gateway} },
	"volume":  func(a Activity) Activity { return Activity{Volume: a.Volume} },
	"client":  func(a Activity) Activity { return Activity{Client: a.Client} },
	"gateway": func(a Activity) Activity { return Activity{Gateway: a.Gateway} },
}

var topOrders = map[string]func(*Activity) float64{
	"bandwidth": func(a *Activity) float64 { return float64(a.Read + a.Written) },
	"iops":      func(a *Activity) float64 { return float64(a.IOPS) },
	"p99":       func(a *Activity) float64 { return a.P99 },
	"wait":      func(a *Activity) float64 { return max(a.LongestWait, a.ConnectionWait) },
	"errors":    func(a *Activity) float64 { return float64(a.Errors) },
}

func (s *Service) top(ctx context.Context, _ Call, f TopFilter) (_ Top, err error) {
	f.Sort = cmp.Or(f.Sort, "bandwidth")
	switch {
	case topGroups[f.By] == nil:
		err = errorf(Invalid, "rows cannot be added up by %q: choose volume, client or gateway", f.By)
	case topOrders[f.Sort] == nil:
		err = errorf(Invalid, "rows cannot be sorted by %q: choose from %s", f.Sort, strings.Join(slices.Sorted(maps.Keys(topOrders)), ", "))
	case f.Limit < 0:
		err = errorf(Invalid, "the limit cannot be negative")
	case f.Volume != "":
		s.manager.View(func(state *placement.State) { _, err = findVolume(state, f.Volume) })
	}
	if err != nil {
		return Top{}, err
	}
	byGateway, silent := s.manager.Activities(ctx)
	top := f.arrange(byGateway)
	top.SilentGateways = list(slices.SortedFunc(slices.Values(silent), compareNames))
	return top, nil
}

func (f TopFilter) matches(u wire.Use) bool {
	ofClient := f.Client == "" || f.Client == u.Client || f.Client == cluster.Principal(u.Client)
	return ofClient && (f.Volume == "" || f.Volume == u.Volume)
}

func (f TopFilter) arrange(byGateway map[string][]wire.Activity) (top Top) {
	groups, value := map[Activity]*Activity{}, topOrders[f.Sort]
	for gateway, activities := range byGateway {
		for _, a := range activities {
			if !f.matches(a.Use) {
				continue
			}
			row := Activity{a.Volume, a.Client, gateway, describeState(a.State), describeRates(a.Rates),
				milliseconds(a.P99), milliseconds(a.Longest), milliseconds(a.HeldUp), a.Errors, a.Connections}
			names := topGroups[f.By](row)
			if groups[names] == nil {
				groups[names] = new(names)
			}
			groups[names].add(row)
			top.Total.add(row)
		}
	}
	rows := slices.SortedFunc(maps.Values(groups), func(a, b *Activity) int {
		order := cmp.Or(cmp.Compare(value(b), value(a)), cmp.Compare(b.IOPS, a.IOPS),
			cmp.Compare(b.LongestWait, a.LongestWait), cmp.Compare(b.Errors, a.Errors))
		if order != 0 {
			return order
		}
		return cmp.Or(compareNames(a.Volume, b.Volume), compareNames(a.Client, b.Client), compareNames(a.Gateway, b.Gateway))
	})
	top.RowCount = len(rows)
	if f.Limit > 0 {
		rows = rows[:min(len(rows), f.Limit)]
	}
	top.Rows = each(rows, func(a *Activity) Activity { return *a })
	return top
}

// clientStates has the worst last.
var clientStates = []string{wire.ClientServed: "served", wire.ClientBacklogged: "backlogged", wire.ClientSlowed: "slowed", wire.ClientFailing: "failing"}

func describeState(s wire.ClientState) string { return clientStates[min(s, wire.ClientFailing)] }

// Hurt reports whether the client is failing or slowed.
func (a Activity) Hurt() bool { return a.Severity() >= int(wire.ClientSlowed) }

// Severity is higher for a worse State.
func (a Activity) Severity() int { return slices.Index(clientStates, a.State) }

func (a *Activity) add(o Activity) {
	a.State = clientStates[max(a.Severity(), o.Severity())]
	a.Rates = Rates{a.Read + o.Read, a.Written + o.Written, a.IOPS + o.IOPS}
	a.P99, a.LongestWait, a.ConnectionWait = max(a.P99, o.P99), max(a.LongestWait, o.LongestWait), max(a.ConnectionWait, o.ConnectionWait)
	a.Errors, a.Connections = a.Errors+o.Errors, a.Connections+o.Connections
}
