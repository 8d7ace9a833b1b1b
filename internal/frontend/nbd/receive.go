package nbd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/procs"
	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd/proto"
)

// receive returns nil when the client says goodbye.
func (c *conn) receive(ctx context.Context) error {
	var raw [proto.HeaderSize]byte
	for {
		c.idle.Store(true)
		_, err := io.ReadFull(c.in, raw[:])
		if c.idle.Store(false); err != nil {
			return err
		}
		h, ok := proto.ParseHeader(&raw)
		switch {
		case !ok:
			return errors.New("a request has the wrong magic number")
		case h.Command == proto.CmdDisconnect:
			c.endEarlyReply(ctx, h)
			return nil
		}
		if err := c.start(ctx, h); err != nil {
			return err
		}
	}
}

func (c *conn) start(ctx context.Context, h proto.Header) error {
	length := int64(h.Length)
	if errno := c.check(h); errno != OK || length == 0 || h.Command == proto.CmdFlush {
		return c.answerAtOnce(ctx, h, errno)
	}
	if length <= procs.Small {
		c.procs.NoteSmall()
	}
	op, cost := frontend.OpZero, int64(0)
	switch {
	case h.Command == proto.CmdRead:
		op, cost = frontend.OpRead, length
	case h.Command == proto.CmdWrite:
		op, cost = frontend.OpWrite, max(int64(1)<<bits.Len64(uint64(length-1)), preferredBlock) // as buf.Get rounds it
	case h.Command == proto.CmdBlockStatus:
		op, cost = frontend.OpStatus, 8*maxExtents
	case h.Flags&proto.FlagNoHole != 0:
		return c.inParts(ctx, h, frontend.OpWrite, proto.Step)
	case c.info.Stretch > 0 && length > maxStretches*c.info.Stretch:
		return c.inParts(ctx, h, frontend.OpZero, maxStretches*c.info.Stretch)
	default:
		cost = c.zeroingCost(int64(h.Offset), length)
	}
	r, err := c.admit(ctx, h, cost, payloadOf(h))
	if errors.Is(err, errNoRoute) {
		return c.answerAtOnce(ctx, h, EIO)
	} else if err != nil {
		return err
	}
	r.Op, r.Offset, r.Length = op, int64(h.Offset), length
	if op == frontend.OpWrite {
		r.Data = buf.Get(int(length))
		if err := c.readPayload(r.Data.B); err != nil {
			r.answer(EIO)
			return fmt.Errorf("a write was cut short: %v", err)
		}
	}
	return c.submit(r)
}

// zeroingCost stands for a request in each stretch, and for a block of zeros at each end that lies within a block.
func (c *conn) zeroingCost(offset, length int64) (cost int64) {
	if stretch := c.info.Stretch; stretch > 0 {
		cost = ((offset+length-1)/stretch - offset/stretch + 1) * minCost
	}
	if (offset|length)%preferredBlock != 0 {
		cost += min(length, 2*preferredBlock)
	}
	return cost
}

func (c *conn) submit(r *request) error {
	if r.Op.Writes() && c.in.Refilled() { // one look serves all the writes that were read together
		if err := c.checkEnd(0); err != nil {
			r.answer(EIO)
			return err
		}
	}
	c.export.Submit(&r.Request)
	return nil
}

// check gives the errors of the specification's section "Error values".
func (c *conn) check(h proto.Header) Errno {
	allowed, writes, pastEnd := proto.FlagFUA, false, EINVAL
	switch h.Command {
	case proto.CmdRead:
		if c.structured {
			allowed |= proto.FlagDF // a read is always one chunk
		}
	case proto.CmdWrite:
		writes, pastEnd = true, ENOSPC
	case proto.CmdFlush:
	case proto.CmdTrim:
		writes = true
	case proto.CmdWriteZeroes:
		allowed |= proto.FlagNoHole | proto.FlagFastZero
		writes, pastEnd = true, ENOSPC
	case proto.CmdBlockStatus:
		if !c.status || h.Length == 0 {
			return EINVAL
		}
		allowed |= proto.FlagReqOne
	default:
		return EINVAL
	}
	const slowButFast = proto.FlagNoHole | proto.FlagFastZero
	size := uint64(c.info.Size)
	switch {
	case h.Flags&^allowed != 0:
		return EINVAL
	case writes && c.info.ReadOnly:
		return EPERM
	case h.Length > MaxPayload && (h.Command == proto.CmdRead || h.Command == proto.CmdWrite):
		return EINVAL
	case h.Offset > size || uint64(h.Length) > size-h.Offset:
		return pastEnd
	case h.Flags&slowButFast == slowButFast:
		return ENOTSUP
	}
	return OK
}

// answerAtOnce answers a request that the export need not see. That includes
// a flush, since every write that has been answered is already durable.
func (c *conn) answerAtOnce(ctx context.Context, h proto.Header, errno Errno) error {
	if h.Command == proto.CmdWrite {
		if _, err := io.CopyN(io.Discard, c.in, int64(h.Length)); err != nil {
			return err
		}
	}
	r, err := c.admit(ctx, h, 0, 0)
	if err != nil {
		return err
	}
	r.answer(errno)
	return nil
}

// inParts serves a zeroing as a run of requests of at most this size. They are writes if it forbids holes.
func (c *conn) inParts(ctx context.Context, h proto.Header, op frontend.Op, size int64) error {
	at, end := int64(h.Offset), int64(h.Offset)+int64(h.Length)
	whole := &series{unfinished: end - at}
	for at < end {
		// Parts end on round offsets, so that no block is split between two.
		length, cost := min(end-at, size-at%size), size
		if op == frontend.OpZero {
			cost = c.zeroingCost(at, length)
		}
		r, err := c.admit(ctx, h, cost, 0)
		if err != nil {
			return err
		}
		r.Op, r.Offset, r.Length, r.series = op, at, length, whole
		if op == frontend.OpWrite {
			r.Data = buf.Get(int(length))
			clear(r.Data.B)
		}
		if err := c.submit(r); err != nil {
			return err
		}
		at += length
	}
	return nil
}

// admit waits until the connection may hold another request of this cost.
// payload is how much of the request is unread.
func (c *conn) admit(ctx context.Context, h proto.Header, cost, payload int64) (*request, error) {
	cost = max(cost, minCost)
	// Only this goroutine adds to held, so what it sees errs on the safe side.
	taken := c.memory.try(c.holding(), cost)
	if taken.requests == 0 {
		var err error
		if taken, err = c.await(ctx, h, cost, payload); err != nil {
			return nil, err
		}
		if err := cmp.Or(ctx.Err(), c.checkEnd(payload)); err != nil {
			c.memory.served(taken)
			c.memory.give(taken)
			return nil, err
		}
	}
	c.mu.Lock()
	c.held = c.held.plus(taken)
	c.mu.Unlock()
	r := requests.Get().(*request)
	r.Reply, r.conn, r.header, r.charge = r, c, h, taken
	return r, nil
}

// await waits for the connection's own requests to make room, and queues behind
// other connections only when it has none.
func (c *conn) await(ctx context.Context, h proto.Header, cost, payload int64) (charge, error) {
	look, lookAhead := time.NewTicker(lookForEndEvery), time.NewTicker(lookForGoodbyeEvery)
	defer look.Stop()
	defer lookAhead.Stop()
	for held := c.holding(); held.requests > 0; held = c.holding() {
		if taken := c.memory.try(held, cost); taken.requests > 0 {
			return taken, nil
		}
		select {
		case <-c.freed:
		case <-look.C:
			if err := c.checkEnd(payload); err != nil {
				return charge{}, err
			}
		case <-lookAhead.C:
			c.lookForGoodbye(payload)
		case <-ctx.Done():
			return charge{}, ctx.Err()
		}
	}
	if taken := c.memory.try(charge{}, cost); taken.requests > 0 {
		return taken, nil
	}
	if cost > reserveShare && (h.Command == proto.CmdRead || h.Command == proto.CmdWrite) {
		if err := c.reach(ctx, h, look.C, lookAhead.C); err != nil {
			return charge{}, err
		}
	}
	return c.memory.queue(ctx, cost)
}

var errNoRoute = errors.New("the request has no route")

// reach waits until a request's range has answered.
func (c *conn) reach(ctx context.Context, h proto.Header, look, lookAhead <-chan time.Time) error {
	answer := c.export.Reach(int64(h.Offset), int64(h.Length))
	for {
		select {
		case reached := <-answer:
			if !reached {
				return errNoRoute
			}
			return nil
		case <-look:
			if err := c.checkEnd(payloadOf(h)); err != nil {
				return err
			}
		case <-lookAhead:
			c.lookForGoodbye(payloadOf(h))
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (c *conn) readPayload(p []byte) error {
	defer c.receiving.since.Store(0)
	for at := 0; at < len(p); at += procs.Slice {
		slice := p[at:min(at+procs.Slice, len(p))]
		if len(p) > procs.Small {
			c.procs.GiveWay(len(slice))
		}
		if at%proto.Step == 0 {
			c.receiving.since.Store(c.memory.now())
		}
		if _, err := io.ReadFull(c.in, slice); err != nil {
			return err
		}
	}
	return nil
}
