package incident

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"causeway/internal/base/words"
	"causeway/internal/cluster/wire"
)

// In these clauses NODES, UNITS and TIME stand for a cause's.
var causeClauses = map[Kind]string{
	Down:      "NODES could not be reached",
	Ambiguous: "Many links were cut around NODES",
	Server:    "NODES lost many links to gateways",
	Gateway:   "NODES lost many links to servers",
	Slow:      "NODES became slow",
	Link:      "Links failed among NODES",
	Disk:      "The disk failed or hung on NODES",
	Full:      "NODES ran out of space",
	NoLeader:  "The managers had no leader for up to TIME",
	Outage:    "UNITS could not be served for TIME",
	Behind:    "Copies on NODES fell behind",
	Clients:   "Requests were slow, with no new fault",
}

var reactionSentences = map[string]string{
	"detour":      "Sent requests round the bad links.",
	"demote":      "Made the other copy lead, for UNITS.",
	"sideline":    "Took work off the slow node.",
	"fence":       "Fenced the gateway, so that others serve its clients.",
	"hold":        "Held back moves, since no one part explains the fault.",
	"mark-down":   "Marked what nobody reaches as down.",
	"degrade":     "Went on with one copy of UNITS.",
	"drop-copy":   "Went on without a copy of UNITS, with new writes still on two disks.",
	"swap":        "Changed which copy leads, for UNITS.",
	"start-move":  "Began to copy UNITS to other servers.",
	"pause-move":  "Paused the moves of UNITS.",
	"cancel-move": "Gave up the moves of UNITS.",
	"finish-move": "Finished moving UNITS.",
	"join":        "Took a node back after its restart.",
	"old-disk":    "Found that a server had come back with an old or empty disk.",
	"disk-lost":   "Gave up a disk as lost.",
	"rejoin":      "Brought the stale copies of UNITS up to date.",
	"readmit":     "Let the gateway serve again.",
	"lift":        "Lifted the verdict.",
}

// IsReaction reports whether an incident tells of the decisions with an action.
func IsReaction(action string) bool { return reactionSentences[action] != "" }

// Sentence says what the managers did.
func (r Reaction) Sentence() string {
	if r.Action == "demote" && r.Units == 0 {
		return "Blamed the server, which led no unit."
	}
	return strings.ReplaceAll(reactionSentences[r.Action], "UNITS", words.Count(r.Units, "unit"))
}

func listNodes(names []string) string {
	if len(names) > 3 {
		return words.Ranges(names)
	}
	return words.And(slices.Sorted(slices.Values(names)))
}

// where names a cause's racks, with their servers, and then its other nodes.
func (c *Cause) where() string {
	switch {
	case len(c.Racks) == 0:
		return listNodes(c.Nodes)
	case len(c.InRacks) == 0:
		return fmt.Sprintf("rack %s and any others of %s", words.And(c.Racks), listNodes(c.Nodes))
	}
	racks := fmt.Sprintf("rack %s (%s)", words.And(c.Racks), listNodes(c.InRacks))
	others := slices.DeleteFunc(slices.Clone(c.Nodes), func(name string) bool { return slices.Contains(c.InRacks, name) })
	if len(others) == 0 {
		return racks
	}
	return racks + " as well as " + listNodes(others)
}

// Clause says what was wrong, without a full stop.
func (in *Incident) Clause(c *Cause) string {
	clause := causeClauses[c.Kind]
	switch {
	case c.Kind == Link && len(c.Nodes) == 2:
		clause = "The link failed between NODES"
	case c.Kind == Outage && in.FoundLate(c):
		clause = "UNITS or more could not be served, for an unknown time"
	case c.Kind == Outage && c.Lasted == 0: // it was seen once, which gives no length
		clause = "UNITS could not be served"
	case c.Restarted:
		clause = "The managers were stopped for an unknown time, and then had no leader for TIME"
	case c.Stalled:
		clause = "The managers could decide nothing for TIME, since most did not store the log"
	case c.Kind == NoLeader && len(c.Nodes) > 0:
		clause += ", after NODES ceased to lead"
	case c.Planned:
		clause = "During maintenance, NODES went out of reach"
	case c.Kind == Clients && in.Errors > 0:
		clause = "Requests failed, with no new fault"
	case c.Kind == Down && len(c.Racks) > 0:
		clause = "All of " + clause
	}
	ofEachNode := slices.Contains([]Kind{Down, Server, Gateway, Slow, Disk, Full}, c.Kind)
	if ofEachNode && 0 < c.AtOnce && c.AtOnce < len(c.Nodes) {
		clause += fmt.Sprintf(" (at most %s at a time)", words.Count(c.AtOnce, "node"))
	}
	if earlier := in.downEarlier(c); len(earlier) > 0 {
		clause += " while " + listNodes(earlier) + " could not be reached either"
	}
	return strings.NewReplacer("NODES", c.where(), "UNITS", c.what(), "TIME", words.Span(c.Lasted)).Replace(clause)
}

// what names a cause's units and archives.
func (c *Cause) what() string {
	units := words.Count(c.Units, "unit")
	archives := "the archive " + words.And(c.Archives)
	if len(c.Archives) > 1 {
		archives = words.Count(len(c.Archives), "archive")
	}
	switch {
	case len(c.Archives) == 0:
		return units
	case c.Units == 0:
		return archives
	}
	return units + " and " + archives
}

// downEarlier returns the servers that an outage lacked, and that belong to other incidents.
func (in *Incident) downEarlier(c *Cause) []string {
	down := in.Cause(Down)
	return slices.DeleteFunc(slices.Clone(c.Without), func(name string) bool { return down != nil && slices.Contains(down.Nodes, name) })
}

// Explained returns the causes, but leaves Clients out if there is any other.
func (in *Incident) Explained() []Cause {
	if len(in.Causes) > 1 && in.Cause(Clients) != nil {
		return in.Causes[:len(in.Causes)-1]
	}
	return in.Causes
}

// Summary is one sentence, with the main cause and what came of it, and then the Gaps.
func (in *Incident) Summary() string {
	main := &in.Causes[0]
	var effects []string
	if outage := in.Cause(Outage); outage != nil && outage != main {
		effects = append(effects, in.Clause(outage))
	}
	stranded := in.Stranded() > 0
	if stranded {
		effects = append(effects, words.Count(in.Stranded(), "client")+" needed another gateway")
	}
	switch {
	case in.Errors > 0 && in.Unnamed:
		effects = append(effects, fmt.Sprintf("%s were hurt, with %s", in.victims(false), words.Count(int(in.Errors), "error")))
	case in.Errors > 0:
		effects = append(effects, fmt.Sprintf("%s got %s", in.victims(true), words.Count(int(in.Errors), "error")))
	case len(in.Hurt) > 0:
		effects = append(effects, fmt.Sprintf("%s waited for up to %s", in.victims(false), words.Span(in.longestOfVictims())))
	case !stranded:
		effects = append(effects, "no client was seen to be hurt")
	}
	if main.Kind == Clients && len(in.Busiest) > 0 {
		b := in.Busiest[0]
		effects = append(effects, fmt.Sprintf("the busiest client was %s, at %s/s on %s", b.Client, humanize.IBytes(uint64(b.Bytes)), b.Volume))
	}
	if at := in.flood(); at >= 0 && main.Kind != Clients {
		h := in.Hurt[at]
		effects = append(effects, fmt.Sprintf("%s on %s, one of the busiest, waited for up to %s", h.Client, h.Volume, words.Span(h.Longest)))
	}
	sentence := in.Clause(main) + ": " + strings.Join(effects, ", and ") + "."
	return strings.Join(append([]string{sentence}, in.Gaps()...), " ")
}

// bystanders is Hurt without a flood, which the summary names apart.
func (in *Incident) bystanders() []wire.Hurt {
	if in.flood() >= 0 {
		return in.Victims()[:len(in.Hurt)-1]
	}
	return in.Hurt
}

func (in *Incident) longestOfVictims() time.Duration {
	if in.flood() < 0 {
		return in.Longest
	}
	return slices.MaxFunc(in.bystanders(), func(a, b wire.Hurt) int { return cmp.Compare(a.Longest, b.Longest) }).Longest
}

func (in *Incident) victims(onlyFailed bool) string {
	var names []string
	for _, h := range in.bystanders() {
		if h.Errors > 0 || !onlyFailed {
			names = append(names, h.Client+" on "+h.Volume)
		}
	}
	switch {
	case in.Unnamed:
		return "at least " + words.Count(in.Clients, "client")
	case len(names) > 3:
		return words.Count(len(names), "client")
	}
	return words.And(names)
}

// Matches reports whether each word is one of the incident's nodes, racks, volumes, clients or kinds, or is in its summary. Case does not matter.
// A search for "volume=NAME" or "client=NAME" finds only that one. rackOf is by node.
func (in *Incident) Matches(search string, rackOf map[string]string) bool {
	switch field, name, _ := strings.Cut(strings.TrimSpace(search), "="); {
	case field == "volume" && name != "":
		return in.mayConcern(name)
	case field == "client" && name != "":
		return in.hasClient(name)
	}
	wanted := strings.Fields(search)
	if len(wanted) == 0 {
		return true
	}
	known := slices.Concat(in.Unserved, in.Exposed, in.Touched)
	for word := range strings.FieldsSeq(in.Summary()) {
		known = append(known, strings.Trim(word, ".,:()"))
	}
	for _, c := range in.Explained() {
		known = append(slices.Concat(known, c.Nodes, c.Racks, c.Archives), string(c.Kind))
		for _, node := range c.Nodes {
			known = append(known, rackOf[node])
		}
	}
	note := func(volume, client string) {
		known = append(append(known, volume, client), strings.Split(client, "/")...)
	}
	for _, h := range in.Hurt {
		note(h.Volume, h.Client)
	}
	for _, b := range in.Busiest {
		note(b.Volume, b.Client)
	}
	missing := func(word string) bool {
		return !slices.ContainsFunc(known, func(k string) bool { return strings.EqualFold(k, word) })
	}
	return !slices.ContainsFunc(wanted, missing)
}
