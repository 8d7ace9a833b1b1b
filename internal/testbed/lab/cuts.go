package lab

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/google/nftables"
)

const (
	// maxFaults stays under the kernel's limit of 1,024 chains on one hook.
	maxFaults = 900
	minFlap   = 10 * time.Millisecond
)

// cuts is the faults in force. It is safe for concurrent use.
type cuts struct {
	ns  *namespace
	log *slog.Logger

	mu     sync.Mutex
	conn   *nftables.Conn // opened at the first cut, so that a kernel without nftables still serves
	all    []*cut
	serial int
}

// cut is one fault. Steady cuts with the same fault are merged, so that a
// packet meets one look-up however many commands it took to cut its link.
type cut struct {
	fault  Fault
	flows  map[flow]bool
	filter *filter     // nil once healed
	on     bool        // false while a flapping cut is up
	flap   *time.Timer // nil for a steady cut
}

func (f Fault) check() error {
	switch {
	case !(f.Loss >= 0 && f.Loss <= 100):
		return fmt.Errorf("a loss of %v%% is impossible: give a percentage up to 100", f.Loss)
	case f.MinBytes < 0 || f.MinBytes >= loopbackMTU-1:
		return fmt.Errorf("no packet is larger than %d bytes: give a size under that, such as 1400", loopbackMTU-1)
	case (f.Down != 0 || f.Up != 0) && min(f.Down, f.Up) < minFlap:
		return fmt.Errorf("a flap must stay down and up for at least %v each: give longer times, such as 200ms/1s", minFlap)
	}
	return nil
}

// flowsOf returns the flows between the sides of each pair. A node is never cut from itself.
func flowsOf(nodes []Node, pairs []Pair, oneWay bool) (map[flow]bool, error) {
	known := map[string][][4]byte{}
	flows := map[flow]bool{}
	for _, pair := range pairs {
		for _, side := range pair {
			if known[side] != nil {
				continue
			}
			chosen, err := Select(nodes, side)
			if err != nil {
				return nil, err
			}
			for _, n := range chosen {
				known[side] = append(known[side], netip.MustParseAddr(n.IP).As4())
			}
		}
		for _, a := range known[pair[0]] {
			for _, b := range known[pair[1]] {
				if a == b {
					continue
				}
				flows[flow(slices.Concat(a[:], b[:]))] = true
				if !oneWay {
					flows[flow(slices.Concat(b[:], a[:]))] = true
				}
			}
		}
	}
	if len(flows) == 0 {
		return nil, errors.New("no link joins a node to itself: name two different nodes")
	}
	return flows, nil
}

func (c *cuts) add(flows map[flow]bool, fault Fault) error {
	if err := fault.check(); err != nil {
		return err
	}
	fault.OneWay = false // the flows say it
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.IndexFunc(c.all, func(k *cut) bool { return k.fault == fault }); i >= 0 && fault.Down == 0 {
		maps.Copy(flows, c.all[i].flows)
		return c.change(map[*cut]map[flow]bool{c.all[i]: flows})
	}
	if len(c.all) >= maxFaults {
		return fmt.Errorf("the lab holds at most %d different or flapping faults: heal some, or name more links in one cut", maxFaults)
	}
	k := &cut{fault: fault, on: true}
	if err := c.change(map[*cut]map[flow]bool{k: flows}); err != nil {
		return err
	}
	c.all = append(c.all, k)
	if fault.Down > 0 {
		c.flapAt(k, time.Now().Add(fault.Down))
	}
	return nil
}

// heal takes the flows that healed accepts out of every cut.
func (c *cuts) heal(healed func(flow) bool) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	changes := map[*cut]map[flow]bool{}
	for _, k := range c.all {
		left := maps.Clone(k.flows)
		maps.DeleteFunc(left, func(f flow, _ bool) bool { return healed(f) })
		if len(left) < len(k.flows) {
			changes[k] = left
		}
	}
	err := c.change(changes)
	c.all = slices.DeleteFunc(c.all, func(k *cut) bool { return k.filter == nil })
	return err
}

// change gives cuts new flows. Each gets a new table, which replaces its old
// one in a single transaction, so all of a cut's links change at one instant.
func (c *cuts) change(changes map[*cut]map[flow]bool) error {
	for k, flows := range changes {
		if c.conn == nil {
			if err := c.ns.configure(func() (err error) { c.conn, err = nftables.New(nftables.AsLasting()); return err }); err != nil {
				return err
			}
		}
		if err := c.replace(k, flows); err != nil {
			_ = c.conn.CloseLasting() // it may hold unread answers
			c.conn = nil
			return fmt.Errorf("the kernel refused the lab's packet filter (%w): it needs the nf_tables, nft_numgen and nft_reject_ipv4 modules", err)
		}
	}
	return nil
}

func (c *cuts) replace(k *cut, flows map[flow]bool) (err error) {
	var next *filter
	if len(flows) > 0 {
		c.serial++
		if next, err = loadFilter(c.conn, c.serial, flows); err != nil {
			return err
		}
		next.switchTo(c.conn, k.fault, k.on)
	}
	if k.filter != nil {
		k.filter.remove(c.conn)
	}
	if err := c.conn.Flush(); err != nil {
		return err
	}
	k.filter, k.flows = next, flows
	if next == nil && k.flap != nil {
		k.flap.Stop()
	}
	return nil
}

// flapAt turns a cut over at a time. Only its one rule changes, however many links it has.
func (c *cuts) flapAt(k *cut, at time.Time) {
	k.flap = time.AfterFunc(time.Until(at), func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if k.filter == nil {
			return
		}
		k.on = !k.on
		if c.conn != nil {
			k.filter.switchTo(c.conn, k.fault, k.on)
		}
		if c.conn == nil || c.conn.Flush() != nil { // someone removed the table
			if err := c.change(map[*cut]map[flow]bool{k: k.flows}); err != nil {
				c.log.Error("cannot flap", "error", err)
			}
		}
		if k.on {
			c.flapAt(k, at.Add(k.fault.Down))
		} else {
			c.flapAt(k, at.Add(k.fault.Up))
		}
	})
}

// describe lists the cuts, with senders that lost the same receivers on one line.
func (c *cuts) describe(nodes []*planned) []Cut {
	c.mu.Lock()
	defer c.mu.Unlock()
	index := map[[4]byte]int{}
	for i, n := range nodes {
		index[n.ip().As4()] = i
	}
	out := []Cut{}
	for _, k := range c.all {
		receivers := make([][]int, len(nodes))
		for f := range k.flows {
			from, ok := index[[4]byte(f[:4])]
			if to, also := index[[4]byte(f[4:])]; ok && also {
				receivers[from] = append(receivers[from], to)
			}
		}
		var order []string
		senders := map[string][]int{}
		for from, to := range receivers {
			slices.Sort(to)
			if text := nameRanges(nodes, to); text != "" {
				if senders[text] == nil {
					order = append(order, text)
				}
				senders[text] = append(senders[text], from)
			}
		}
		described := Cut{Fault: k.fault}
		for _, to := range order {
			described.Links = append(described.Links, Pair{nameRanges(nodes, senders[to]), to})
		}
		out = append(out, described)
	}
	return out
}

// nameRanges writes the nodes at sorted indexes as Select reads them: "s1-3,g2".
func nameRanges(nodes []*planned, indexes []int) string {
	var terms []string
	for i := 0; i < len(indexes); {
		first, length := nodes[indexes[i]], 1
		for ; i+length < len(indexes); length++ {
			if n := nodes[indexes[i+length]]; n.Role != first.Role || n.Number != first.Number+length {
				break
			}
		}
		if length == 1 {
			terms = append(terms, first.name())
		} else {
			terms = append(terms, fmt.Sprint(first.name(), "-", first.Number+length-1))
		}
		i += length
	}
	return strings.Join(terms, ",")
}
