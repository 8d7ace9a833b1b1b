package iscsi

import (
	"fmt"
	"slices"

	"causeway/internal/cluster/iqn"
	"causeway/internal/frontend/iscsi/pdu"
)

// listing is the answer to a text request, which may take several responses.
type listing struct {
	portal  fmt.Stringer
	targets []iqn.Target // those that text does not have yet
	text    []byte
}

// listingTag is the transfer tag with which an initiator asks for more of a listing.
const listingTag = 1

// maxListing bounds one response. It is what libiscsi takes, which cannot ask for the rest.
const maxListing = 256 << 10

// answer returns the response to a text request. all returns the targets that the session may hear of.
func (l *listing) answer(q *pdu.Header, text []byte, segment int, all func() []iqn.Target) (pdu.Header, []byte, error) {
	if q.Get(pdu.TransferTag) == pdu.NoTag {
		keys, err := pdu.ParseKeys(text)
		if err != nil {
			return pdu.Header{}, nil, err
		}
		l.begin(keys, all)
	}
	segment = min(segment, maxListing)
	for ; len(l.text) <= segment && len(l.targets) > 0; l.targets = l.targets[1:] {
		l.text = pdu.AppendKey(l.text, "TargetName", l.targets[0])
		l.text = appendPortal(l.text, l.portal)
	}
	n := min(len(l.text), segment)
	text, l.text = l.text[:n], l.text[n:]
	h, tag := pdu.New(pdu.TextResponse, pdu.Final, q.Get(pdu.TaskTag)), uint32(pdu.NoTag)
	if len(l.text) > 0 {
		h[1], tag = pdu.Continue, listingTag
	}
	h.Set(pdu.TransferTag, tag)
	return h, text, nil
}

func (l *listing) begin(keys pdu.Keys, all func() []iqn.Target) {
	l.targets, l.text = nil, nil
	for key, wanted := range keys {
		if key != "SendTargets" {
			l.text = pdu.AppendKey(l.text, key, rejected) // the terms are the login's
			continue
		}
		l.targets = all()
		if wanted != "All" && wanted != "" {
			named, _ := iqn.Parse(wanted)
			l.targets = slices.DeleteFunc(l.targets, func(t iqn.Target) bool { return t != named })
		}
	}
}

// discover serves a discovery session, until its logout or its login's deadline.
func (l *login) discover() error {
	list := listing{portal: l.server.advertised(l.client.Socket)}
	for {
		if err := l.in.Next(); err != nil {
			return err
		}
		q := &l.in.Last
		if q.DataLength() > maxText {
			return errTooLong
		}
		data, err := l.in.Segment()
		if err != nil {
			return err
		}
		if !q.IsImmediate() {
			l.expCmdSN++
		}
		var response pdu.Header
		switch q.Opcode() {
		case pdu.Text:
			response, data, err = list.answer(q, data, l.terms.segment, l.targets)
		case pdu.Logout:
			return l.send(new(pdu.New(pdu.LogoutResponse, pdu.Final, q.Get(pdu.TaskTag))), nil)
		default:
			response, data = rejection(notSupported), q[:]
		}
		if err == nil {
			err = l.send(&response, data)
		}
		if err != nil {
			return err
		}
	}
}

func (l *login) targets() (targets []iqn.Target) {
	for _, volume := range l.server.Backend.List(l.client.Info) {
		if writable := (iqn.Target{Volume: volume}); !writable.IsSnapshot() {
			targets = append(targets, writable)
		}
		targets = append(targets, iqn.Target{Volume: volume, ReadOnly: true})
	}
	return targets
}
