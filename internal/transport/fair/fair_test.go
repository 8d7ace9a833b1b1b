package fair_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"causeway/internal/transport/fair"
)

// TestTranscripts plays the files in testdata against one port with one queue; -rewrite regenerates their output.
//
//	port MIB                     its rate from now on
//	client NAME KIB DEPTH MIB    requests of that size, at that rate, or with 0 as fast as the depth allows
//	run MS                       print what each client got, and its longest wait
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			p := &player{scheduler: fair.New[*client](0), clients: map[string]*client{}}
			for line := range strings.Lines(d.Input) {
				if err := p.do(line); err != nil {
					t.Fatalf("%s: %v", line, err)
				}
			}
			return p.out.String()
		})
	})
}

type client struct {
	id                fair.Client
	size, depth, rate int64
	usage             fair.Usage
	next              time.Duration   // when the next request is due
	due               []time.Duration // of those that are unfinished
	waiting, arrived  int64
	asks              int
	got               int64
	longest           time.Duration
}

func (c *client) use(now time.Duration) int64 {
	return c.usage.Use(now, int64(len(c.due))*c.size-c.arrived)
}

type piece struct {
	credit     fair.Credit[*client]
	bytes      int64
	sent, ends time.Duration
}

type player struct {
	scheduler   *fair.Scheduler[*client]
	clients     map[string]*client
	rate        int64
	queue       []piece
	now, freeAt time.Duration
	tickets     uint64
	out         strings.Builder
}

func (p *player) do(line string) (err error) {
	switch verb, args, _ := strings.Cut(line, " "); verb {
	case "port":
		_, err = fmt.Sscan(args, &p.rate)
	case "client":
		name, c := "", &client{id: fair.Client(len(p.clients)), next: p.now}
		_, err = fmt.Sscan(args, &name, &c.size, &c.depth, &c.rate)
		c.size, p.clients[name] = c.size<<10, c
	case "run":
		var ms time.Duration
		_, err = fmt.Sscan(args, &ms)
		p.run(ms * time.Millisecond)
	default:
		err = fmt.Errorf("unknown step %q", verb)
	}
	return err
}

func takes(bytes, mibPerSecond int64) time.Duration {
	return time.Duration(bytes * int64(time.Second) / (mibPerSecond << 20))
}

func (p *player) run(d time.Duration) {
	names := slices.Sorted(maps.Keys(p.clients))
	for end := p.now + d; p.now < end; p.now += 100 * time.Microsecond {
		p.deliver()
		for _, name := range names {
			p.ask(p.clients[name])
		}
		p.grant()
	}
	fmt.Fprintf(&p.out, "%v: window %d KiB", p.now, p.scheduler.Window()>>10)
	for _, name := range names {
		c := p.clients[name]
		fmt.Fprintf(&p.out, "; %s %.1f MiB/s, %d ms", name, float64(c.got)/(1<<20)/d.Seconds(), c.longest.Milliseconds())
		c.got, c.longest = 0, 0
	}
	p.out.WriteString("\n")
}

func (p *player) deliver() {
	for ; len(p.queue) > 0 && p.queue[0].ends <= p.now; p.queue = p.queue[1:] {
		piece := p.queue[0]
		c := piece.credit.Ask
		c.got, c.arrived = c.got+piece.bytes, c.arrived+piece.bytes
		for ; c.arrived >= c.size; c.arrived -= c.size {
			c.longest, c.due = max(c.longest, p.now-c.due[0]), c.due[1:]
		}
		p.scheduler.Done(p.now, piece.credit.Ticket, c.use(p.now), p.now-piece.sent)
	}
}

func (p *player) ask(c *client) {
	for int64(len(c.due)) < c.depth && c.next <= p.now {
		due := p.now
		if c.rate > 0 {
			due, c.next = c.next, c.next+takes(c.size, c.rate)
		}
		c.due, c.waiting = append(c.due, due), c.waiting+c.size
	}
	for ; c.asks < 8 && int64(c.asks)*fair.LeastPiece < c.waiting; c.asks++ {
		p.tickets++
		p.scheduler.Ask(p.now, c.id, p.tickets, c.use(p.now), c)
	}
}

func (p *player) grant() {
	for {
		credit, ok := p.scheduler.Next(p.now)
		if !ok {
			return
		}
		c := credit.Ask
		bytes := min(credit.Bytes, c.waiting)
		c.asks, c.waiting = c.asks-1, c.waiting-bytes
		c.usage.Add(p.now, bytes)
		p.freeAt = max(p.freeAt, p.now) + takes(bytes, p.rate)
		p.queue = append(p.queue, piece{credit, bytes, p.now, p.freeAt + 500*time.Microsecond})
	}
}
