package fair_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
)

// TestTranscripts plays the files in testdata on two servers, of which the first is every unit's primary.
// Each client has a gateway of its own. -rewrite regenerates the output.
//
//	ports MIB, disks MIB            their rate from now on
//	sync MS                         the longest that one takes
//	read|write NAME KIB DEPTH MIB   requests of that size at that rate, or with 0 as fast as the depth allows
//	stop NAME
//	run MS                          print what each client got
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			p := &player{world: newWorld(1, 2, 8), clients: map[string]*client{}}
			for line := range strings.Lines(d.Input) {
				if err := p.do(line); err != nil {
					t.Fatalf("%s: %v", line, err)
				}
			}
			return p.out.String()
		})
	})
}

type player struct {
	*world
	clients map[string]*client
	out     strings.Builder
}

func (p *player) do(line string) error {
	verb, rest, _ := strings.Cut(strings.TrimSpace(line), " ")
	var number float64
	_, err := fmt.Sscan(rest, &number)
	switch verb {
	case "read", "write":
		return p.add(verb == "write", rest)
	case "stop":
		p.clients[rest].stopped, err = true, nil
	case "ports":
		p.setPorts(number * mib)
	case "disks":
		for _, s := range p.servers {
			s.disk.rate = number * mib
		}
	case "sync":
		p.sync = time.Duration(number) * ms
	case "run":
		p.report(time.Duration(number) * ms)
	default:
		err = fmt.Errorf("there is no verb %q", verb)
	}
	return err
}

func (p *player) add(writes bool, words string) error {
	var name string
	c := &client{gateway: p.gateways[len(p.clients)], unit: 1024 * mib, copies: [][2]*server{[2]*server(p.servers)}}
	if _, err := fmt.Sscan(words, &name, &c.size, &c.depth, &c.rate); err != nil {
		return err
	}
	c.Writes, c.size, c.rate, p.clients[name] = writes, c.size*kib, c.rate*mib, c
	p.start(c)
	return nil
}

func (p *player) report(span time.Duration) {
	p.run(span)
	s := p.servers[0]
	queue := max(s.in.freeAt, s.out.freeAt, s.disk.freeAt, p.now) - p.now
	fmt.Fprintf(&p.out, "after %v the longest queue is %v\n", span, queue.Round(ms))
	for _, name := range slices.Sorted(maps.Keys(p.clients)) {
		c := p.clients[name]
		fmt.Fprintf(&p.out, "  %s: %.1f MiB/s in pieces of %d KiB, longest %v\n",
			name, float64(c.got)/mib/span.Seconds(), c.got/max(c.pieces, 1)/kib, p.late(c).Round(ms))
		c.got, c.pieces, c.longest = 0, 0, 0
	}
}
