package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"time"

	"causeway/outside/history"
	"causeway/outside/nbd"
)

const (
	blockSize = 4096
	// patience is longer than the default deadline, after which an error is due.
	patience = 25 * time.Second
	// glance is how long a scenario waits for an answer that ought not to come.
	glance = 7 * time.Second
)

var errUnanswered = errors.New("no answer")

// content depends on the block and the value in every word, so a torn or misplaced block is no block's.
func content(block int64, v history.Value) []byte {
	b := make([]byte, 0, blockSize)
	for word := uint64(v); len(b) < blockSize; word += (uint64(block)<<32 + uint64(v)) * 0x9e3779b97f4a7c15 {
		b = binary.LittleEndian.AppendUint64(b, word)
	}
	return b
}

func valueOf(block int64, b []byte) history.Value {
	v := history.Value(binary.LittleEndian.Uint64(b))
	if v == history.Zeros && bytes.Count(b, []byte{0}) == blockSize || v != history.Zeros && bytes.Equal(b, content(block, v)) {
		return v
	}
	return history.Garbage
}

// client is a connection whose requests enter its volume's record.
type client struct {
	*nbd.Conn
	v        *volume
	writer   *history.Writer
	patience time.Duration
}

// handshake opens the volume for a writer, which may have had connections before.
func (v *volume) handshake(socket net.Conn, export string, w *history.Writer) (*client, error) {
	conn, err := nbd.Open(socket, export)
	if err != nil {
		return nil, err
	}
	v.t.atEnd(conn.Drop)
	if conn.ReadOnly {
		w = &history.Writer{Name: w.Name, Identity: w.Identity, Opened: v.t.now(), ReadOnly: true, Goodbye: history.Never}
	}
	v.change(func(*history.History) { w.Opened = min(w.Opened, v.t.now()) })
	return &client{conn, v, w, patience}, nil
}

// await gives a request up as NBD allows: by closing the connection.
func (c *client) await(reply <-chan nbd.Reply) nbd.Reply {
	c.v.t.requests.Add(1)
	select {
	case r := <-reply:
		return r
	case <-time.After(c.patience):
		c.Drop()
		return nbd.Reply{Err: errUnanswered}
	}
}

// unrecorded sends a request that the history cannot judge.
func (c *client) unrecorded(cmd nbd.Command, offset int64, length int, data []byte) nbd.Reply {
	send, reply := c.Prepare(cmd, offset, length, data)
	go send()
	return c.await(reply)
}

func (c *client) read(block, n int64) (values []history.Value, _ error) {
	start := c.v.t.now()
	r := c.unrecorded(nbd.Read, block*blockSize, int(n*blockSize), nil)
	end := c.v.t.now()
	if r.Err != nil {
		return nil, r.Err
	}
	for i := range n {
		values = append(values, valueOf(block+i, r.Data[i*blockSize:][:blockSize]))
	}
	c.v.change(func(h *history.History) {
		for i, v := range values {
			h.Ops = append(h.Ops, &history.Op{By: c.writer, Block: block + int64(i), Value: v, Start: start, End: end, OK: true})
		}
	})
	return values, nil
}

// posted is a write that the client has made, and that may not have left yet.
type posted struct {
	c     *client
	ops   []*history.Op
	send  func()
	reply <-chan nbd.Reply
}

func (c *client) post(block, n int64) *posted {
	p, value := &posted{c: c}, history.Value(c.v.t.values.Add(1))
	var data []byte
	for i := range n {
		data = append(data, content(block+i, value)...)
		p.ops = append(p.ops, &history.Op{By: c.writer, Block: block + i, Write: true, Value: value, Start: c.v.t.now(), End: history.Never})
	}
	c.v.change(func(h *history.History) { h.Ops = append(h.Ops, p.ops...) })
	p.send, p.reply = c.Prepare(nbd.Write, block*blockSize, len(data), data)
	return p
}

// end records that the client waits no longer.
func (p *posted) end(acknowledged bool) {
	p.c.v.change(func(*history.History) {
		for _, o := range p.ops {
			o.End, o.OK = p.c.v.t.now(), acknowledged
		}
	})
}

func (c *client) write(block, n int64) error {
	p := c.post(block, n)
	go p.send()
	err := c.await(p.reply).Err
	p.end(err == nil)
	return err
}

// put is a write that the set-up needs.
func (c *client) put(block int64) {
	if err := c.write(block, 1); err != nil {
		c.v.t.must(fmt.Errorf("%s could not write block %d: %w", c.writer.Name, block, err))
	}
}

// fill writes the whole volume.
func (c *client) fill() {
	const step = mib / blockSize
	for block := int64(0); block < c.v.blocks; block += step {
		c.v.t.must(c.write(block, min(step, c.v.blocks-block)))
	}
}

// works records a fault unless the client can write.
func (c *client) works(when string) {
	err := c.write(0, 1)
	c.v.t.expect(err == nil, "%s could not write %s: %v", c.writer.Name, when, err)
}

// shutOut records a fault if the client can write.
func (c *client) shutOut(when string) {
	c.v.t.expect(c.briefly().write(0, 1) != nil, "%s wrote %s", c.writer.Name, when)
}

// look reads block 0 if it can be read soon.
func (c *client) look() (answered bool) {
	values, err := c.briefly().read(0, 1)
	c.v.t.note("%s read %v: %v", c.writer.Name, values, err)
	return err == nil
}

func (c *client) briefly() *client { return &client{c.Conn, c.v, c.writer, glance} }

func (c *client) goodbye() {
	c.v.change(func(*history.History) { c.writer.Goodbye = min(c.writer.Goodbye, c.v.t.now()) })
	c.Disconnect()
}
