package admin

import (
	"context"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/incident"
	"causeway/internal/control/placement"
)

var opIncidents = op[IncidentFilter, []Incident]{"incidents", question}

// IncidentFilter chooses incidents. Its zero value chooses all that the managers keep.
type IncidentFilter struct {
	// ID, unless zero, chooses that one.
	ID uint64 `json:"id"`
	// SinceSeconds, unless zero, leaves out those that ended longer ago.
	SinceSeconds float64 `json:"since_seconds"`
	// Search has words. Each must be a node, rack, volume, client or kind of cause of the incident, or be in its summary.
	// Or it is "volume=NAME" or "client=NAME", for that one alone. Any volume finds the incidents that have MoreVolumes.
	Search string `json:"search"`
	// Open keeps only those that have not ended, and Harmful only the harmful ones.
	Open    bool `json:"open"`
	Harmful bool `json:"harmful"`
	// Last, unless zero, keeps only so many of the newest. For the page before, give the first one's ID as Before.
	Last   int    `json:"last"`
	Before uint64 `json:"before"`
}

// Incident is a fault, or several that came together, with all that came of it. Its times are good to a few seconds.
type Incident struct {
	ID    uint64    `json:"id"`
	Start time.Time `json:"start"`
	// End is left out until it has ended. An incident whose fault is back within a minute goes on.
	End     time.Time `json:"end,omitzero"`
	Summary string    `json:"summary"`
	// Harmful means that a unit went unserved, or that a client was failed, was slowed or lost its gateway.
	Harmful bool `json:"harmful"`
	// Incomplete means that it may lack faults or errors, so that its counts are lower bounds. The end of Summary says why.
	Incomplete bool `json:"incomplete,omitempty"`
	// Causes has the one that explains most first.
	Causes    []Cause    `json:"causes"`
	Reactions []Reaction `json:"reactions"`
	// Volumes has those whose clients were hurt, then those that were not served, then those that had one copy, and then any others
	// that the managers' reactions changed, or whose clients lost a gateway. MoreVolumes means that there were too many to keep.
	Volumes     []string `json:"volumes"`
	MoreVolumes bool     `json:"more_volumes,omitempty"`
	// Stranded counts the clients that needed another gateway.
	Stranded int `json:"stranded_clients,omitempty"`
	// Clients has up to 50 that got errors or waited for 100 ms, worst first, but with a flood last, unless a fault other than a slow node explains its waits.
	// ClientCount is a lower bound once there are many.
	Clients     []HurtClient `json:"clients"`
	ClientCount int          `json:"client_count"`
	// Busiest has the clients that moved most meanwhile, one at most from each gateway at a time.
	Busiest []BusyClient `json:"busiest"`
	// LongestStall is the longest that any request waited while the cluster reacted, or failed to serve.
	LongestStall float64 `json:"longest_stall_ms"`
	Errors       int64   `json:"errors"`
	// OneCopySeconds is for how long any unit had one current copy.
	OneCopySeconds float64 `json:"one_copy_seconds"`
}

// Cause is one kind of thing that was wrong in an incident.
type Cause struct {
	// Kind is a verdict's, or "disk", "full", "no-leader", "outage", "behind" (stale copies) or "clients" (hurt, with no new fault).
	Kind     string    `json:"kind"`
	Sentence string    `json:"sentence"`
	Nodes    []string  `json:"nodes"`
	Racks    []string  `json:"racks"`
	Start    time.Time `json:"start"`
	Seconds  float64   `json:"seconds"`
	// Units is the most that were unserved at one time, or for "behind", on one copy.
	Units int `json:"units"`
	// FoundLate means that Start is only when it was first seen, just after the managers had been out.
	FoundLate bool `json:"found_late,omitempty"`
}

// Reaction sums up an incident's decisions with one action.
type Reaction struct {
	Action     string        `json:"action"`
	Sentence   string        `json:"sentence"`
	Decisions  int           `json:"decisions"`
	FirstEpoch cluster.Epoch `json:"first_epoch"`
}

// HurtClient is what one client suffered on one volume.
type HurtClient struct {
	Volume       string  `json:"volume"`
	Client       string  `json:"client"`
	Errors       int64   `json:"errors"`
	LongestStall float64 `json:"longest_stall_ms"`
}

// BusyClient is the most that one client read and wrote on one volume.
type BusyClient struct {
	Volume string `json:"volume"`
	Client string `json:"client"`
	Bytes  int64  `json:"bytes_per_second"`
}

// IncidentCounts sums up the recent incidents.
type IncidentCounts struct {
	Open int `json:"open"`
	// HarmfulLastHour includes those that are open. LastHarmful is the ID of the newest of them, or zero, and LastSummary its summary.
	HarmfulLastHour int    `json:"harmful_last_hour"`
	LastHarmful     uint64 `json:"last_harmful"`
	LastSummary     string `json:"last_summary"`
}

// Incidents returns incidents, oldest first.
func (c *Client) Incidents(ctx context.Context, f IncidentFilter) ([]Incident, error) {
	return do(ctx, c, opIncidents, f)
}

// admits goes by all but Search and Last.
func (f IncidentFilter) admits(in *incident.Incident) bool {
	inPage := (f.ID == 0 || in.ID == f.ID) && (f.Before == 0 || in.ID < f.Before)
	recent := in.Open || f.SinceSeconds == 0 || time.Since(in.Last.UTC()).Seconds() <= f.SinceSeconds
	return inPage && recent && (in.Open || !f.Open) && (in.Harmful() || !f.Harmful)
}

func (s *Service) incidents(_ context.Context, _ Call, f IncidentFilter) ([]Incident, error) {
	if f.Last < 0 || f.SinceSeconds < 0 {
		return nil, errorf(Invalid, "neither the number of incidents nor their age can be negative")
	}
	rackOf := map[string]string{}
	s.manager.View(func(state *placement.State) {
		for _, n := range state.Nodes() {
			rackOf[n.Name] = n.Rack
		}
	})
	found := slices.DeleteFunc(s.manager.Incidents(f.admits), func(in *incident.Incident) bool { return !in.Matches(f.Search, rackOf) })
	if f.ID != 0 && len(found) == 0 {
		return nil, errorf(NotFound, "there is no such incident as %d: see `causeway incidents`", f.ID)
	}
	if f.Last > 0 {
		found = found[max(0, len(found)-f.Last):]
	}
	return each(found, describeIncident), nil
}

func (s *Service) countIncidents() (counts IncidentCounts) {
	var last *incident.Incident
	for _, in := range s.manager.Incidents(IncidentFilter{SinceSeconds: time.Hour.Seconds()}.admits) {
		counts.Open += one(in.Open)
		if in.Harmful() {
			counts.HarmfulLastHour, last = counts.HarmfulLastHour+1, in
		}
	}
	if last != nil {
		counts.LastHarmful, counts.LastSummary = last.ID, last.Summary()
	}
	return counts
}

func describeIncident(in *incident.Incident) Incident {
	described := Incident{ID: in.ID, Start: in.Start.UTC(), Summary: in.Summary(), Harmful: in.Harmful(), Incomplete: len(in.Gaps()) > 0,
		Volumes: list(in.Volumes()), MoreVolumes: in.MoreVolumes, Stranded: in.Stranded(), ClientCount: in.Clients,
		LongestStall: milliseconds(in.Longest), Errors: in.Errors, OneCopySeconds: in.OneCopy.Seconds(),
		Causes: each(in.Explained(), func(c incident.Cause) Cause {
			nodes := slices.SortedFunc(slices.Values(c.Nodes), compareNames)
			return Cause{string(c.Kind), in.Clause(&c) + ".", list(nodes), list(c.Racks), c.Since.UTC(), c.Lasted.Seconds(), c.Units, in.FoundLate(&c)}
		}),
		Reactions: each(in.Reactions, func(r incident.Reaction) Reaction { return Reaction{r.Action, r.Sentence(), r.Decisions, r.First} }),
		Clients:   each(in.Victims(), func(h wire.Hurt) HurtClient { return HurtClient{h.Volume, h.Client, h.Errors, milliseconds(h.Longest)} }),
		Busiest:   each(in.Busiest, func(b incident.Busy) BusyClient { return BusyClient{b.Volume, b.Client, b.Bytes} }),
	}
	if !in.Open {
		described.End = in.Last.UTC()
	}
	return described
}
