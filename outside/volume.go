package main

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"causeway/outside/history"
	"causeway/outside/lab"
	"causeway/outside/nbd"
)

const mib = 1 << 20

// Workstations are told apart by their source addresses.
const (
	alice   = "127.0.0.11"
	bob     = "127.0.0.12"
	carol   = "127.0.0.13"
	auditor = "127.0.0.99" // never writes
)

// untagged follows the address of a workstation that gives no tag.
const untagged = "/"

// listed returns the identity that the cluster lists for one that dial takes. Any other is as it is.
func listed(identity string) string {
	source, tag, named := strings.Cut(identity, "/")
	switch {
	case net.ParseIP(source) == nil:
		return identity
	case !named:
		return "/" + source
	case tag == "":
		return source
	}
	return "/" + strings.TrimSuffix(tag, "/own/1")
}

// volume is a volume, and the record of all that its clients did.
type volume struct {
	t      *trial
	name   string
	blocks int64

	mu      sync.Mutex
	record  history.History
	writers int
}

func (t *trial) create(name string, units int, unitSize int64, flags ...string) *volume {
	size := int64(units) * unitSize
	if slices.Contains(t.withThree, name) {
		flags = append(flags, "--copies", "3")
	}
	t.do(append([]string{"volume", "create", name, "--size", strconv.FormatInt(size, 10), "--unit-size", strconv.FormatInt(unitSize, 10)}, flags...)...)
	v := &volume{t: t, name: name, blocks: size / blockSize}
	v.record = history.History{Shared: slices.Contains(flags, "--shared"), UnitBlocks: unitSize / blockSize}
	t.volumes = append(t.volumes, v)
	return v
}

// createStriped makes a volume of so many groups. In each, width units take two turns of a MiB.
func (t *trial) createStriped(name string, groups, width int, flags ...string) *volume {
	v := t.create(name, groups*width, 2*mib, append(flags, "--stripe", "1MiB", "--stripe-width", strconv.Itoa(width))...)
	v.record.UnitBlocks = mib / blockSize
	for group := range groups {
		for turn := range 2 * width {
			v.record.Runs = append(v.record.Runs, int64(group*width+turn%width))
		}
	}
	return v
}

func (v *volume) change(f func(*history.History)) {
	v.mu.Lock()
	defer v.mu.Unlock()
	f(&v.record)
}

// judge checks the record, and empties it.
func (v *volume) judge() {
	v.change(func(h *history.History) {
		for _, fault := range h.Check() {
			v.t.fault("volume %s: %s", v.name, fault)
		}
		h.Ops = nil
	})
}

func (v *volume) units() (units []lab.Unit) {
	v.t.must(v.t.lab.Ask(&units, "placement"))
	return slices.DeleteFunc(units, func(u lab.Unit) bool { return u.Volume != v.name })
}

// copies returns the servers of the first unit.
func (v *volume) copies() (primary, secondary string) {
	copies := v.units()[0].Copies
	return copies[0], copies[1]
}

// owner returns the identity that `volume show` names, if any.
func (v *volume) owner() string {
	var shown struct{ Owner struct{ Identity string } }
	v.t.must(v.t.lab.Ask(&shown, "volume", "show", v.name))
	return shown.Owner.Identity
}

// release runs `volume release`. It bars the owner if that is given.
func (v *volume) release(barred string) error {
	args, start := []string{"volume", "release", v.name, "--yes"}, v.t.now()
	if barred == "" {
		args = append(args, "--no-bar")
	}
	out, err := v.t.try(args...)
	if err != nil && strings.Contains(out, "nothing was done") {
		return err
	}
	v.change(func(h *history.History) {
		if err != nil { // it may yet take effect
			h.Releases = append(h.Releases, history.Span{Start: start, End: history.Never})
			return
		}
		h.Releases = append(h.Releases, history.Span{Start: start, End: v.t.now()})
		h.Bars = append(h.Bars, history.Bar{Identity: listed(barred), Span: history.Span{Start: v.t.now(), End: history.Never}})
	})
	return err
}

func (v *volume) readmit(identity string) {
	identity = listed(identity)
	v.change(func(h *history.History) {
		for i, b := range h.Bars {
			if b.Identity == identity {
				h.Bars[i].End = min(b.End, v.t.now())
			}
		}
	})
	v.t.do("volume", "readmit", v.name, identity, "--yes")
}

func (v *volume) newWriter(identity, route string) *history.Writer {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.writers++
	return &history.Writer{Name: fmt.Sprintf("%s/%d via %s", identity, v.writers, route), Identity: identity, Client: identity, Asked: v.t.now(), Opened: history.Never, Goodbye: history.Never}
}

func dialFrom(source, address string) (net.Conn, error) {
	return (&net.Dialer{Timeout: 5 * time.Second, LocalAddr: &net.TCPAddr{IP: net.ParseIP(source)}}).Dial("tcp", address)
}

// dial makes one attempt at a plain connection. The identity is ADDRESS/TAG, ADDRESS/TAG/own/1, an address
// that is its own tag, or an address followed by untagged.
func (v *volume) dial(identity, gateway string) (*client, error) {
	source, tag, named := strings.Cut(identity, "/")
	if !named {
		tag = source
	}
	socket, err := dialFrom(source, v.t.node(gateway).NBD)
	if err != nil {
		return nil, err
	}
	c, err := v.handshake(socket, strings.TrimSuffix(v.name+"/"+tag, untagged), v.newWriter(listed(identity), gateway))
	if err == nil && strings.HasSuffix(tag, "/own/1") && !c.ReadOnly {
		v.change(func(h *history.History) { h.Claimants = append(h.Claimants, c.writer) })
	}
	return c, err
}

// connect insists on a plain connection.
func (v *volume) connect(identity, gateway string) *client {
	return v.t.insist(func() (*client, error) { return v.dial(identity, gateway) })
}

func (t *trial) insist(dial func() (*client, error)) (c *client) {
	var err error
	t.within(recovery, func() bool { c, err = dial(); return err == nil })
	t.must(err)
	t.note("%s connected; read-only: %v", c.writer.Name, c.ReadOnly)
	return c
}

// takeOver makes the first write of a connection whose earlier one may have written since it opened. A shared volume
// must hang up on that, and take it on a new connection. It returns the one that wrote.
func (v *volume) takeOver(c *client, identity, gateway, when string) *client {
	if v.record.Shared {
		c.shutOut("at once, beside an earlier connection, " + when)
		c.Drop()
		c = v.connect(identity, gateway)
	}
	return v.resume(c, identity, gateway, when)
}

// doubtAfter is how long a shared volume waits to hear that a client's earlier connection is idle, or fenced.
const doubtAfter = 120 * time.Millisecond

// resume records a fault unless a new connection can write. If some node was that late, a shared volume may hang up on the write,
// and the client sends it again, as the manual asks. A scenario allows that once. It returns the connection that wrote.
func (v *volume) resume(c *client, identity, gateway, when string) *client {
	t, err := v.t, c.write(0, 1)
	mayDoubt := v.record.Shared && t.now()-c.writer.Asked >= doubtAfter
	if errors.Is(err, nbd.ErrEnded) && mayDoubt && !t.wasHungUpOn {
		t.wasHungUpOn = true
		t.note("%s was hung up on", c.writer.Name)
		c = v.connect(identity, gateway)
		err = c.write(0, 1)
	}
	t.expect(err == nil, "%s could not write %s: %v", c.writer.Name, when, err)
	return c
}

// own connects and writes block 0.
func (v *volume) own(identity, gateway string) *client {
	c := v.connect(identity, gateway)
	c.put(0)
	return c
}

// look reads block 0 if it can be read soon. An error breaks no promise; old data does.
func (v *volume) look(gateway string) (answered bool) {
	if c, err := v.dial(auditor, gateway); err == nil {
		answered = c.look()
		c.goodbye()
	}
	return answered
}

// audit reads the whole volume, which must be possible within the time for recovery.
func (v *volume) audit(gateway string) {
	var err error
	next := int64(0)
	v.t.within(recovery, func() bool {
		var c *client
		if c, err = v.dial(auditor, gateway); err != nil {
			return false
		}
		defer c.goodbye()
		v.t.expect(c.Size == v.blocks*blockSize, "volume %s has %d bytes, not %d", v.name, c.Size, v.blocks*blockSize)
		for err == nil && next < v.blocks {
			n := min(v.blocks-next, mib/blockSize)
			if _, err = c.read(next, n); err == nil {
				next += n
			}
		}
		return err == nil
	})
	v.t.note("audited %s through %s: %v", v.name, gateway, err)
	v.t.expect(err == nil, "volume %s could not be read through %s for %v, at block %d: %v", v.name, gateway, recovery, next, err)
}
