package route_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"causeway/internal/transport/route"
)

// TestTranscripts plays the files in testdata; -rewrite regenerates their
// output. A `play` block has one step a line:
//
//	fleet SELF MANAGERS GATEWAYS SERVERS   start again, as node SELF
//	cut A B, mend A B                      A and B are like s1, g1-40 or *
//	notice                                 the nodes know which of their links are cut
//	trips COUNT DURATION                   pongs arrive
//	failed RELAY                           a detour through it has stalled
//	wait DURATION
//	search TARGET NEED LIMIT [quietly]     print each wave, unless quietly, and the outcome
//	buddies NAME, patience                 print
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		p := &player{T: t}
		datadriven.RunTest(t, path, func(_ *testing.T, d *datadriven.TestData) string {
			p.out.Reset()
			for line := range strings.Lines(d.Input) {
				words := strings.Fields(line)
				p.do(words[0], words[1:])
			}
			return p.out.String()
		})
	})
}

type player struct {
	*testing.T
	*network
	out strings.Builder
}

var needs = map[string]route.Need{
	"stalled": route.Stalled, "sought": route.Sought, "probing": route.Probing, "late": route.Late,
	"queued": route.Queued, "routine": route.Routine, "optional": route.Optional,
}

func (p *player) do(verb string, args []string) {
	switch verb {
	case "fleet":
		p.network = newNetwork(args[0], p.number(args[1]), p.number(args[2]), p.number(args[3]), 1)
	case "cut", "mend":
		before, one, other := p.isCut, p.group(args[0]), p.group(args[1])
		p.isCut = func(a, b string) bool {
			if one[a] && other[b] || one[b] && other[a] {
				return verb == "cut"
			}
			return before(a, b)
		}
	case "notice":
		p.noticed = true
	case "trips":
		for range p.number(args[0]) {
			p.router.NoteTrip(p.now, p.duration(args[1]))
		}
	case "failed":
		p.router.Failed(p.now, route.Path{args[0]})
	case "wait":
		p.now += p.duration(args[0])
	case "search":
		p.printSearch(args[0], needs[args[1]], p.duration(args[2]), slices.Contains(args, "quietly"))
	case "buddies":
		fmt.Fprintln(&p.out, strings.Join(p.fleet.Buddies(args[0]), " "))
	case "patience":
		trips := p.router.Trips(p.now)
		fmt.Fprintf(&p.out, "one hop %v, two %v, crowding %.1f\n", trips.Patience(1).Round(hopTrip), trips.Patience(2).Round(hopTrip), trips.Crowding())
	default:
		p.Fatalf("unknown step %q", verb)
	}
}

func (p *player) printSearch(target string, need route.Need, limit time.Duration, quietly bool) {
	began := p.now
	say := func(format string, args ...any) {
		fmt.Fprintf(&p.out, "%-7v %s\n", (p.now - began).Round(time.Millisecond), fmt.Sprintf(format, args...))
	}
	p.probes, p.queries, p.dials, p.log = 0, 0, 0, say
	if quietly {
		p.log = func(string, ...any) {}
	}
	outcome := "no path to " + target
	if path, found := p.search(target, need, limit); found {
		outcome = target + " by " + strings.Join(path, "-")
	}
	say("%s, after %d probes, %d queries and %d new links", outcome, p.probes, p.queries, p.dials)
}

func (p *player) group(word string) map[string]bool {
	group := map[string]bool{}
	first, last, isRange := strings.Cut(word[1:], "-")
	for _, name := range p.names {
		inRange := isRange && name[0] == word[0] && p.number(name[1:]) >= p.number(first) && p.number(name[1:]) <= p.number(last)
		group[name] = word == "*" || word == name || inRange
	}
	return group
}

func (p *player) number(word string) int {
	n, err := strconv.Atoi(word)
	if err != nil {
		p.Fatal(err)
	}
	return n
}

func (p *player) duration(word string) time.Duration {
	d, err := time.ParseDuration(word)
	if err != nil {
		p.Fatal(err)
	}
	return d
}
