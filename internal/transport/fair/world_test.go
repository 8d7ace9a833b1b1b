package fair_test

import (
	"container/heap"
	"math/rand/v2"
	"time"

	"causeway/internal/transport/fair"
)

const (
	kib, mib = 1 << 10, 1 << 20
	ms       = time.Millisecond
	// hop is the network's own delay, and frame what a call or a reply has beside its data.
	hop, frame = 150 * time.Microsecond, 200
)

// world is a cluster in outline: ports with one queue each way, disks, two copies of each unit, and a scheduler at each gateway.
type world struct {
	now      time.Duration
	events   events
	made     int
	rand     *rand.Rand
	servers  []*server
	gateways []*fair.Scheduler[*request]
	sync     time.Duration // the longest that one takes
	flush    time.Duration // what each takes instead, if a disk makes one at a time for all the writes that wait
	starved  time.Duration // the mean wait for a processor, of each message that arrives
	// passes, if set, is a gateway's processor that all the senders share. Each message costs it perMessage bytes more.
	passes     *queue
	perMessage int64
}

type event struct {
	at     time.Duration
	number int
	do     func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }

func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].number < e[j].number
}

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

// queue is a port in one direction, or a disk. With no rate it takes no time.
type queue struct {
	rate   float64
	freeAt time.Duration
}

type server struct {
	id            uint32
	in, out, disk queue
	clock         time.Duration // how far ahead of the gateways' it is
	flushedAt     time.Duration // when its last flush ends
	board         fair.Board
}

func newWorld(seed uint64, servers, gateways int) *world {
	w := &world{now: time.Second, rand: rand.New(rand.NewPCG(seed, 0)), sync: 2 * ms}
	for i := range servers {
		w.servers = append(w.servers, &server{id: uint32(i + 1), clock: time.Duration(i-2) * time.Hour})
	}
	for range gateways {
		w.gateways = append(w.gateways, fair.New[*request]())
	}
	w.tick()
	return w
}

func (w *world) tick() {
	for _, g := range w.gateways {
		g.Tick(w.now)
		w.pump(g)
	}
	w.after(5*ms, w.tick)
}

func (w *world) setPorts(rate float64) {
	for _, s := range w.servers {
		s.in.rate, s.out.rate = rate, rate
	}
}

func (w *world) after(wait time.Duration, do func()) {
	w.made++
	heap.Push(&w.events, event{w.now + wait, w.made, do})
}

func (w *world) run(span time.Duration) {
	end := w.now + span
	for len(w.events) > 0 && w.events[0].at <= end {
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		e.do()
	}
	w.now = end
}

// join returns how long some bytes wait in a queue, and how long they then take.
func (w *world) join(q *queue, bytes int64) (wait, takes time.Duration) {
	if q == nil || q.rate == 0 {
		return 0, 0
	}
	wait, takes = max(q.freeAt-w.now, 0), time.Duration(float64(bytes+frame)/q.rate*1e9)
	q.freeAt = w.now + wait + takes
	return wait, takes
}

// send has bytes leave one port and enter another. Their first packet goes on without waiting for their last.
func (w *world) send(from, to *queue, bytes int64, arrive func()) {
	wait, leaving := w.join(from, bytes)
	w.after(wait+hop, func() {
		wait, entering := w.join(to, bytes)
		takes := max(leaving, wait+entering)
		if w.starved > 0 {
			takes += time.Duration(w.rand.ExpFloat64() * float64(w.starved))
		}
		if w.passes == nil || from != nil && to != nil {
			w.after(takes, arrive)
			return
		}
		w.after(takes, func() {
			wait, takes := w.join(w.passes, bytes+w.perMessage)
			w.after(wait+takes, arrive)
		})
	})
}

// store returns how long a write takes at a server.
func (w *world) store(s *server, bytes int64) time.Duration {
	wait, takes := w.join(&s.disk, bytes)
	if w.flush > 0 {
		if written := w.now + wait + takes; written > s.flushedAt-w.flush {
			s.flushedAt = max(s.flushedAt, written) + w.flush
		}
		return s.flushedAt - w.now
	}
	return wait + takes + time.Duration(w.rand.Int64N(int64(w.sync)))
}

// client sends requests at a rate, or with none as fast as its depth allows.
type client struct {
	fair.Client[*request]
	gateway           *fair.Scheduler[*request]
	size, unit, depth int64
	rate              float64
	random, stopped   bool
	think             time.Duration // between an answer and the request that takes its place
	uneven            bool          // that, and the time between requests at a rate, are random
	stalledUntil      time.Duration // none of its pieces ends sooner

	firstUnit  uint64
	copies     [][2]*server // by unit
	next, open int64
	due        []time.Duration // of the requests that wait for the depth

	got, pieces int64
	longest     time.Duration
}

type request struct {
	client     *client
	due, began time.Duration
	left       int64
}

// place gives a client's volume its units, and the client a place to start.
func (w *world) place(c *client, units int) {
	c.firstUnit = w.rand.Uint64() >> 1
	n, first := len(w.servers), w.rand.IntN(len(w.servers))
	for i := range units {
		c.copies = append(c.copies, [2]*server{w.servers[(first+i)%n], w.servers[(first+i+1+w.rand.IntN(n-1))%n]})
	}
	c.next = w.rand.Int64N(c.places())
	for i := range int64(units) { // so that its gateway knows their routes
		c.open++
		c.Begin(w.now, c.size)
		r := &request{client: c, due: w.now, began: w.now, left: fair.Block}
		c.gateway.Add(&c.Client, c.firstUnit+uint64(i), fair.Work[*request]{Of: r, Offset: i * c.unit, Length: r.left, Since: w.now})
	}
	c.stopped = true
	w.run(20*ms + 20*c.think)
	c.stopped, c.longest, c.got = false, 0, 0
}

func (c *client) places() int64 { return int64(len(c.copies)) * c.unit / c.size }

func (w *world) vary(c *client, mean time.Duration) time.Duration {
	if !c.uneven {
		return mean
	}
	return time.Duration(w.rand.ExpFloat64() * float64(mean))
}

func (w *world) start(c *client) {
	if c.rate > 0 && !c.stopped {
		c.due = append(c.due, w.now)
		w.after(w.vary(c, time.Duration(float64(c.size)/c.rate*1e9)), func() { w.start(c) })
	}
	w.issue(c)
}

// owe has a client begin so far behind its rate.
func (w *world) owe(c *client, span time.Duration) {
	for range int64(c.rate*span.Seconds()) / c.size {
		c.due = append(c.due, w.now)
	}
}

func (w *world) issue(c *client) {
	for c.open < c.depth && (len(c.due) > 0 || c.rate == 0 && !c.stopped) {
		r := &request{client: c, due: w.now, began: w.now, left: c.size}
		if c.rate > 0 {
			r.due, c.due = c.due[0], c.due[1:]
		}
		c.open, c.next = c.open+1, (c.next+1)%c.places()
		if c.random {
			c.next = w.rand.Int64N(c.places())
		}
		c.Begin(w.now, c.size)
		c.Follow(c.next*c.size, c.size)
		for at, end := c.next*c.size, (c.next+1)*c.size; at < end; {
			length := min(end-at, mib-at%mib)
			c.gateway.Add(&c.Client, c.firstUnit+uint64(at/c.unit), fair.Work[*request]{Of: r, Offset: at, Length: length, Since: w.now})
			at += length
		}
		w.pump(c.gateway)
	}
}

func (w *world) pump(g *fair.Scheduler[*request]) {
	for {
		p, ok := g.Next(w.now)
		if !ok {
			return
		}
		w.call(&p)
	}
}

// call takes a piece to its primary.
func (w *world) call(p *fair.Piece[*request]) {
	c := p.Of.client
	primary, secondary := c.copies[p.Offset/c.unit][0], c.copies[p.Offset/c.unit][1]
	a := &fair.Answer{Route: fair.Route{Primary: primary.id}, Trip: fair.Trip{Sent: w.now}}
	arrive := func() {
		primary.board.Note(w.now, p.Demand)
		a.Trip.Arrived = w.now + primary.clock
	}
	answer := func(at time.Duration, bytes int64, then func()) {
		w.after(max(at-w.now, 0), func() {
			need := a.Advice.Need
			a.Trip.Answered, a.Advice = w.now+primary.clock, primary.board.Advice(w.now)
			a.Advice.Need = max(a.Advice.Need, need)
			w.send(&primary.out, nil, bytes, func() {
				a.Trip.Returned = w.now
				c.gateway.Learn(p, *a)
				c.gateway.Release(p)
				then()
				w.pump(c.gateway)
			})
		})
	}
	finish := func() { w.finish(p) }
	read := func() time.Duration {
		wait, takes := w.join(&primary.disk, p.Length)
		return w.now + wait + takes
	}
	switch {
	case c.Writes:
		a.Route.Followers = secondary.id
		w.send(nil, &primary.in, p.Length, func() {
			arrive()
			left, storedAt := w.now, w.now+w.store(primary, p.Length)
			w.send(&primary.out, &secondary.in, p.Length, func() {
				secondary.board.Note(w.now, fair.Demand{Need: p.Demand.Need})
				a.Onward, a.Advice.Need = w.now-left-hop, secondary.board.Advice(w.now).Need
				w.after(w.store(secondary, p.Length), func() {
					w.send(&secondary.out, &primary.in, 0, func() { answer(storedAt, 0, finish) })
				})
			})
		})
	case p.Length > 64*kib: // the primary has the secondary confirm it
		w.send(nil, &primary.in, 0, func() {
			arrive()
			readAt := read()
			w.send(&primary.out, &secondary.in, 0, func() {
				w.send(&secondary.out, &primary.in, 0, func() { answer(readAt, p.Length, finish) })
			})
		})
	default: // the gateway does
		awaited := 2
		half := func() {
			awaited--
			if awaited == 0 {
				finish()
			}
		}
		w.send(nil, &secondary.in, 0, func() { w.send(&secondary.out, nil, 0, half) })
		w.send(nil, &primary.in, 0, func() {
			arrive()
			answer(read(), p.Length, half)
		})
	}
}

func (w *world) finish(p *fair.Piece[*request]) {
	r, c := p.Of, p.Of.client
	if w.now < c.stalledUntil {
		w.after(c.stalledUntil-w.now, func() { w.finish(p) })
		return
	}
	c.gateway.Finish(w.now, p, true)
	r.left, c.got, c.pieces = r.left-p.Length, c.got+p.Length, c.pieces+1
	if r.left == 0 {
		c.End(w.now, c.size, w.now-r.began)
		c.longest = max(c.longest, w.now-r.due)
		w.after(2*hop+w.vary(c, c.think), func() {
			c.open--
			w.issue(c)
		})
	}
	w.pump(c.gateway)
}

// late is the longest that a request has been due, whether or not it has been sent.
func (w *world) late(c *client) time.Duration {
	if len(c.due) > 0 {
		return max(c.longest, w.now-c.due[0])
	}
	return c.longest
}
