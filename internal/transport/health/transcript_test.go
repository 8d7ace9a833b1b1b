package health

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"causeway/internal/cluster"
	"causeway/internal/transport/timing"
)

// TestTranscripts plays the files in testdata; -rewrite regenerates their output, which is each change
// in what the Link says. A `play` block starts with a link that is up and idle, and has one step a line:
//
//	busy, idle              calls wait for the peer, or do not
//	acks on|off             whether the peer's kernel acknowledges
//	tcp-trip DURATION       the round trip that TCP measures
//	lose COUNT              TCP has sent so many more segments again
//	ping, pong              sent, and received, on the direct link
//	wait DURATION           the Link is looked at every tick
//	probes COUNT TRIP GAP   so many pings, each answered after TRIP and followed by GAP
//	pause DURATION          this process does not run
//	restart                 the peer turns out to be a new process
//	rate                    print how many packets were lost
//	ask                     print what others may ask about queues and loss
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			p := newPlayer(t)
			for line := range strings.Lines(d.Input) {
				words := strings.Fields(line)
				p.do(words[0], words[1:])
			}
			return p.out.String()
		})
	})
}

// kernel is a Socket whose counters a test sets.
type kernel struct {
	deaf bool
	sent uint32
	lost int32
	trip time.Duration
	// duplicates were sent again, and then reported to have arrived twice.
	duplicates uint32
	// outOfOrder have arrived behind a hole.
	outOfOrder uint32
}

func (k *kernel) Flushes() uint64                       { return 0 }
func (k *kernel) Arrivals() uint64                      { return 0 }
func (k *kernel) Irregular() uint32                     { return k.Counters().OutOfOrder }
func (k *kernel) Acknowledged() (uint64, bool)          { return 0, k.deaf }
func (k *kernel) Segments() (uint32, int32)             { return k.sent, k.lost }
func (k *kernel) Resent() (sent, again uint32)          { return k.sent, uint32(k.lost) + k.duplicates }
func (k *kernel) Counters() Counters                    { return Counters{k.sent, k.lost, k.outOfOrder} }
func (k *kernel) AcksOverdue(time.Duration) bool        { return k.deaf }
func (k *kernel) RoundTrip(time.Duration) time.Duration { return k.trip }

// player is the Host of a Link with one direct connection, and drives it as package link does.
type player struct {
	*testing.T
	link         Link
	direct       *Conn
	kernel       kernel
	pauses       Pauses
	queue        time.Duration // the longest since the last ask
	busy         bool
	now, nodeNow time.Duration

	said string
	out  strings.Builder
}

func newPlayer(t *testing.T) *player {
	p := &player{T: t, said: "well"}
	p.link, p.direct = New(p, new(PathQueue)), &Conn{Socket: &p.kernel}
	p.link.Opened(p.direct, time.Millisecond)
	p.link.Carries(p.direct)
	p.link.Heard()
	p.out.Reset()
	return p
}

func (p *player) Carrier() *Conn                  { return p.direct }
func (p *player) Observed() *Conn                 { return p.direct }
func (p *player) Wanted() bool                    { return p.busy }
func (p *player) Leeway() time.Duration           { return 0 }
func (p *player) Lateness() time.Duration         { return p.pauses.Lateness(p.nodeNow) }
func (p *player) RepeatedLateness() time.Duration { return p.pauses.RepeatedLateness(p.nodeNow) }
func (p *player) CrowdExcuse() time.Duration      { return 0 }
func (p *player) StarvedExcuse() time.Duration    { return 0 }
func (p *player) CellChanged(_, is cluster.Cell)  { p.say("the cell is %s", cellNames[is]) }
func (p *player) SawLoss()                        { p.say("packets are being lost") }
func (p *player) SawQueue(trip time.Duration)     { p.queue = max(p.queue, trip) }

var cellNames = map[cluster.Cell]string{
	cluster.Unknown: "unknown", cluster.Up: "up", cluster.Impaired: "impaired", cluster.Cut: "cut",
}

func (p *player) say(format string, args ...any) {
	fmt.Fprintf(&p.out, "%-8v %s\n", p.nodeNow, fmt.Sprintf(format, args...))
}

func (p *player) do(verb string, args []string) {
	l := &p.link
	switch verb {
	case "busy", "idle":
		p.busy = verb == "busy"
	case "acks":
		p.kernel.deaf = args[0] == "off"
	case "tcp-trip":
		p.kernel.trip = p.duration(args[0])
	case "lose":
		p.kernel.lost += int32(p.number(args[0]))
	case "ping":
		p.ping()
	case "pong":
		p.pong()
	case "wait":
		p.wait(p.duration(args[0]))
	case "probes":
		for range p.number(args[0]) {
			p.ping()
			p.wait(p.duration(args[1]))
			p.pong()
			p.wait(p.duration(args[2]))
		}
	case "pause":
		p.nodeNow += p.duration(args[0])
		p.pauses = p.pauses.With(p.nodeNow, p.duration(args[0]))
		l.SetTime(p.now, p.nodeNow)
	case "restart":
		l.Restarted()
	case "rate":
		p.say("lost %d of %d packets: %v", l.Loss().Lost, l.Loss().Sent, l.Loss())
	case "ask":
		p.say("slack %v, %d strikes; %s", l.Slack(p.direct), l.Strikes(), holding("nothing else", []fact{
			{"sound", l.Sound(p.nodeNow)}, {"behind a queue", l.BehindQueue()},
			{"congested", l.Congested()}, {fmt.Sprint("told of a queue of ", p.queue), p.queue > 0},
		}))
		p.queue = 0
	default:
		p.Fatalf("unknown step %q", verb)
	}
}

func (p *player) ping() {
	p.kernel.sent++
	if !p.busy {
		p.link.CountLosses(p.direct)
	}
	p.link.Ping(p.direct)
	p.look()
}

func (p *player) pong() {
	l := &p.link
	l.Received(p.direct)
	l.Heard()
	l.Pong(p.direct)
	l.Proven()
	p.look()
}

func (p *player) wait(d time.Duration) {
	for end := p.now + d; p.now < end; {
		step := min(timing.Tick, end-p.now)
		p.now, p.nodeNow = p.now+step, p.nodeNow+step
		p.link.SetTime(p.now, p.nodeNow)
		p.look()
	}
}

func (p *player) look() {
	l := &p.link
	l.Forgive()
	l.Look()
	if l.Quiet(p.direct) >= SuspectAfter+l.Slack(p.direct) && l.Cell() != cluster.Cut {
		if l.outage == nil {
			l.BeginOutage()
		}
		finding, doubt := l.Judge(Dials{})
		if doubt {
			p.say("the peer is told that its pong is overdue")
		}
		l.Show(finding)
	}
	e := l.Evidence()
	state := holding("well", []fact{
		{"overdue", e.Overdue()}, {"suspect", e.Suspect()}, {"stalled", l.Stalled()}, {"mute", e.Mute},
		{"queued", l.Queued()}, {"lossy", p.direct.Lossy()}, {"on probation", l.OnProbation(0)},
	})
	if state != p.said {
		p.said = state
		p.say("%s", state)
	}
}

type fact struct {
	name  string
	holds bool
}

func holding(none string, facts []fact) string {
	var names []string
	for _, f := range facts {
		if f.holds {
			names = append(names, f.name)
		}
	}
	if names == nil {
		return none
	}
	return strings.Join(names, ", ")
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
