package nbd

import (
	"context"
	"errors"
	"fmt"
	"io"

	"causeway/internal/base/buf"
	"causeway/internal/base/procs"
	"causeway/internal/frontend"
	"causeway/internal/frontend/core"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/frontend/stream"
)

// maxStretches is the most of an export's stretches that one request zeroes. The rest of a longer zeroing waits its turn.
const maxStretches = core.ModestCost / core.MinCost

// receive returns nil when the client disconnects cleanly.
func (c *conn) receive(ctx context.Context) error {
	var raw [proto.HeaderSize]byte
	for {
		c.unspill()
		c.idle.Store(true)
		_, err := io.ReadFull(c.In, raw[:])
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
		c.present = h
		if err := c.start(ctx, h); err != nil {
			return err
		}
		c.noteStarted()
	}
}

func (c *conn) start(ctx context.Context, h proto.Header) error {
	length := int64(h.Length)
	if errno := c.check(h); errno != OK || length == 0 || h.Command == proto.CmdFlush {
		return c.answerAtOnce(ctx, h, errno)
	}
	if err := c.awaitClosed(ctx); err != nil {
		return err
	}
	if length <= procs.Small {
		c.Procs.NoteSmall()
	}
	if room := c.roomToJoin(h); room > 0 {
		taken, ok := c.Try(core.Need{Cost: core.BufferCost(room), Op: frontend.OpWrite, Length: length})
		if ok {
			return c.startJoined(c.newRequest(h, taken), room)
		}
	}
	op, cost := frontend.OpZero, int64(0)
	switch {
	case h.Command == proto.CmdRead:
		op, cost = frontend.OpRead, length
	case h.Command == proto.CmdWrite:
		op, cost = frontend.OpWrite, core.BufferCost(length)
	case h.Command == proto.CmdBlockStatus:
		op, cost = frontend.OpStatus, 8*maxExtents*c.contexts.count()
	case h.Flags&proto.FlagNoHole != 0:
		return c.inParts(ctx, h, frontend.OpWrite, stream.Step)
	case c.info.Stretch > 0 && length > maxStretches*c.info.Stretch:
		return c.inParts(ctx, h, frontend.OpZero, maxStretches*c.info.Stretch)
	default:
		cost = core.ZeroingCost(&c.info, int64(h.Offset), length)
	}
	r, err := c.admit(ctx, h, core.Need{Cost: cost, Op: op, Length: length}, payloadOf(h))
	if errors.Is(err, core.ErrNoRoute) {
		return c.answerAtOnce(ctx, h, EIO)
	} else if err != nil {
		return err
	}
	r.Op, r.Offset, r.Length, r.Since = op, int64(h.Offset), length, c.contexts.since
	if op == frontend.OpStatus && h.Flags&proto.FlagReqOne != 0 {
		r.Length = c.horizon.limit(length)
	}
	if op == frontend.OpWrite {
		r.Data = buf.Get(int(length))
		if err := c.ReadPayload(r.Data.B); err != nil {
			r.answer(EIO)
			return fmt.Errorf("a write was cut short: %v", err)
		}
	}
	return c.submit(r)
}

func (c *conn) submit(r *request) error {
	if r.Op.Writes() && c.openAt != c.In.Fills() { // one look serves all the writes that were read together
		c.openAt = c.In.Fills()
		if err := c.checkEnd(0); err != nil {
			r.answer(EIO)
			return err
		}
	}
	if r.Op == frontend.OpWrite {
		c.writtenTo = r.Offset + r.Length
	}
	r.grant.Spend()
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
		if c.contexts.count() == 0 || h.Length == 0 {
			return EINVAL
		}
		allowed |= proto.FlagReqOne
	default:
		return EINVAL
	}
	const slowButFast = proto.FlagNoHole | proto.FlagFastZero
	switch {
	case h.Flags&^allowed != 0:
		return EINVAL
	case writes && c.info.ReadOnly:
		return EPERM
	case h.Length > MaxPayload && (h.Command == proto.CmdRead || h.Command == proto.CmdWrite):
		return EINVAL
	case !c.info.Holds(h.Offset, uint64(h.Length)):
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
		if _, err := io.CopyN(io.Discard, c.In, int64(h.Length)); err != nil {
			return err
		}
	}
	r, err := c.admit(ctx, h, core.Need{}, 0)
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
			cost = core.ZeroingCost(&c.info, at, length)
		}
		r, err := c.admit(ctx, h, core.Need{Cost: cost, Op: op, Length: length}, 0)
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

// admit waits until the connection may hold another request.
// payload is how much of the request is unread.
func (c *conn) admit(ctx context.Context, h proto.Header, need core.Need, payload int64) (*request, error) {
	taken, ok := c.Try(need)
	if !ok {
		var reach func() <-chan bool
		if h.Command == proto.CmdRead || h.Command == proto.CmdWrite {
			reach = func() <-chan bool { return c.export.Reach(int64(h.Offset), int64(h.Length)) }
		}
		var err error
		taken, err = c.Await(ctx, need, c.lookAhead(payload), reach)
		if err != nil {
			return nil, err
		}
	}
	return c.newRequest(h, taken), nil
}

func (c *conn) newRequest(h proto.Header, taken core.Grant) *request {
	r := requests.Get().(*request)
	r.Reply, r.conn, r.header, r.grant, r.Allowed = r, c, h, taken, taken.Allowed
	return r
}
