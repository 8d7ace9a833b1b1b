package aimed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// client is a new mount, on a workstation of its own.
type client struct {
	*nbdclient.Client
	host, route string
	detach      func()
}

// mount goes through an attach if it is given no gateway.
func (r *run) mount(export, gateway string) (*client, error) {
	attached, detach := context.WithCancel(r.Context())
	c := &client{host: r.newName("w"), route: gateway, detach: detach}
	var dial load.Dialer
	var err error
	if gateway == "" {
		c.route = "attach"
		dial, err = r.Attach(attached, c.host, export)
	} else {
		dial = r.Dial(c.host, gateway)
	}
	if err == nil {
		c.Client, err = r.handshake(dial, export+"/"+c.host)
	}
	if err != nil {
		detach()
		return nil, fmt.Errorf("open %s through %s: %w", export, c.route, err)
	}
	return c, nil
}

func (r *run) handshake(dial load.Dialer, export string) (*nbdclient.Client, error) {
	ctx, cancel := context.WithTimeout(r.Context(), sim.Deadline)
	defer cancel()
	conn, err := dial(ctx)
	if err != nil {
		return nil, err
	}
	return nbdclient.Connect(ctx, conn, export, nbdclient.Options{})
}

func (r *run) unmount(c *client) {
	ctx, cancel := context.WithTimeout(r.Context(), sim.Deadline)
	defer cancel()
	c.Disconnect(ctx)
	c.detach()
}

// use mounts an export. If a gateway is on an island, an attach opens the export elsewhere, and is then left only that gateway.
func (r *run) use(export string, do func(*client)) {
	gateway, marooned := pick(r.dice, append(r.Named("g"), "")), r.harm.maroonedGateway()
	if marooned != "" {
		gateway = ""
	}
	c, err := r.mount(export, gateway)
	if err != nil {
		r.excuse(err)
		return
	}
	defer r.unmount(c)
	defer time.AfterFunc(3*sim.Deadline, c.Close).Stop() // nothing tells a plain client that its gateway has lost power
	if marooned != "" {
		r.CutBetween(true, []string{c.host}, r.Besides("g", marooned))
		defer r.CutBetween(false, []string{c.host}, r.Besides("g", marooned))
	}
	do(c)
}

// free releases a volume whose last owner's clean disconnect was lost.
func (r *run) free(v *volume) {
	shown, err := r.admin().Volume(r.Context(), v.name)
	if err == nil && shown.Owner != nil {
		_, err = r.admin().ReleaseVolume(r.Context(), shown, admin.Releasing{})
		r.note("release %s: %v", v.name, err)
	}
}

// change is a write or a trim within one chunk.
type change struct {
	chunk, first, blocks int
	with                 stamp
}

func (c change) String() string {
	return fmt.Sprintf("%d:%d+%d=%d", c.chunk, c.first, c.blocks, c.with)
}

func (r *run) drawChange(chunk int) change {
	first := r.dice.IntN(watched)
	c := change{chunk, first, 1 + r.dice.IntN(watched-first), r.newStamp()}
	switch r.dice.IntN(12) {
	case 0:
		c.with = 0
	case 1:
		c = change{chunk, 0, cluster.ChunkSize / cluster.BlockSize, 0}
	case 2: // the store treats each of these sizes differently
		c.first, c.blocks = 0, pick(r.dice, []int{16, 16, 64, 256})
	}
	return c
}

// send makes a change, and tells the model. Changes to different chunks may be sent at once.
func (c change) send(to *client, v *volume) (err error) {
	offset, size := offsetOf(c.chunk*watched+c.first), int64(c.blocks)*cluster.BlockSize
	if c.with == 0 {
		err = to.Zero(offset, size)
	} else {
		data := make([]byte, 0, size)
		for at := offset; at < offset+size; at += cluster.BlockSize {
			data = append(data, c.with.at(at)...)
		}
		err = to.Write(data, offset)
	}
	for block := c.first; block < min(c.first+c.blocks, watched); block++ {
		v.wrote(c.chunk*watched+block, c.with, err == nil)
	}
	return err
}

// edit changes some of a volume's chunks, all at once.
func (r *run) edit(v *volume) {
	if r.undecided != nil {
		return
	}
	r.free(v)
	chunks := r.dice.Perm(len(v.cells) / watched)
	var changes []change
	for _, chunk := range chunks[r.dice.IntN(len(chunks)):] {
		changes = append(changes, r.drawChange(chunk))
	}
	r.use(v.name, func(c *client) {
		err := atOnce(len(changes), func(i int) error { return changes[i].send(c, v) })
		r.note("edit %s through %s: %.400s: %v", v.name, c.route, fmt.Sprint(changes), err)
		r.excuse(err)
	})
}

// check reads every place of an export.
func (r *run) check(e *export) {
	if r.undecided != nil {
		return
	}
	r.use(e.name, func(c *client) {
		r.excuse(atOnce(len(e.cells)/watched, func(chunk int) error {
			err := r.read(c, e, chunk*watched, watched)
			if err == nil || r.troubled {
				return err
			}
			return atOnce(watched, func(block int) error { return r.readUnlessLost(c, e, chunk*watched+block) })
		}))
	})
}

func (r *run) readUnlessLost(c *client, e *export, place int) error {
	err := r.read(c, e, place, 1)
	rotten := slices.ContainsFunc(e.cells[place].allowed(), func(s stamp) bool { return r.beyondRepair[version{place, s}] })
	if errors.Is(err, nbd.EIO) && (e.cells[place].lost || rotten) {
		r.tally.add("reads of lost blocks")
		return nil
	}
	return err
}

// read returns the request's error. A wrong answer fails the run, whatever the faults.
func (r *run) read(c *client, e *export, first, count int) error {
	data := make([]byte, count*cluster.BlockSize)
	if err := c.Read(data, offsetOf(first)); err != nil {
		return fmt.Errorf("read %s at %d:%d+%d through %s: %w", e.name, first/watched, first%watched, count, c.route, err)
	}
	for place := first; place < first+count; place++ {
		got, whole := stampIn(data[(place-first)*cluster.BlockSize:][:cluster.BlockSize], offsetOf(place))
		if want := e.cells[place].allowed(); !whole || !slices.Contains(want, got) {
			r.fail("wrong answer: %s at %d:%d through %s has write %d (whole: %t), want one of %v",
				e.name, place/watched, place%watched, c.route, got, whole, want)
		}
		e.cells[place].held = []stamp{got}
	}
	return nil
}

// atOnce returns the first error, once all the calls have ended.
func atOnce(n int, do func(i int) error) error {
	var group errgroup.Group
	for i := range n {
		group.Go(func() error { return do(i) })
	}
	return group.Wait()
}
