package iscsi

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"causeway/internal/cluster/iqn"
	"causeway/internal/frontend"
	"causeway/internal/frontend/core"
	"causeway/internal/frontend/iscsi/pdu"
)

// The stages of a login.
const (
	securityStage    = 0
	operationalStage = 1
	fullFeature      = 3
)

const (
	// maxLoginText bounds one request, which may take several PDUs.
	maxLoginText = 2 * maxText
	maxName      = 223
)

// loginStatus is why a login failed. Initiators try again after those from 0x0300 up.
type loginStatus uint16

const (
	movedTemporarily     loginStatus = 0x0101
	initiatorError       loginStatus = 0x0200
	authenticationFailed loginStatus = 0x0201
	notAuthorized        loginStatus = 0x0202
	targetNotFound       loginStatus = 0x0203
	unsupportedVersion   loginStatus = 0x0205
	missingParameter     loginStatus = 0x0207
	badSessionType       loginStatus = 0x0209
	noSuchSession        loginStatus = 0x020a
	serviceUnavailable   loginStatus = 0x0301
)

// refusal is an error that the initiator is told of.
type refusal struct {
	status loginStatus
	error
}

func refuse(status loginStatus, format string, args ...any) error {
	return refusal{status, fmt.Errorf(format, args...)}
}

// login is a connection until its full feature phase. A discovery session stays one, and so under a handshake's limits.
type login struct {
	server *Server
	client *client
	in     pdu.Reader
	auth   authentication
	terms  terms

	stage            byte
	text             []byte // of a request that is not yet whole
	declared         bool   // maxSegment has been
	offered          string // a key that the target has offered, so that the initiator's is an answer
	statSN, expCmdSN uint32

	initiator string
	discovery bool
	target    iqn.Target
	export    frontend.Export
}

func newLogin(s *Server, accepted *core.Client) *login {
	c := &client{Client: accepted}
	c.Info.Session = c
	return &login{server: s, client: c, in: pdu.Reader{From: c.Socket}, auth: authentication{key: s.CHAP}, terms: defaultTerms}
}

func (l *login) run(ctx context.Context) error {
	if err := l.client.Socket.SetDeadline(time.Now().Add(core.HandshakeTimeout)); err != nil {
		return err
	}
	for first := true; l.stage != fullFeature; first = false {
		if err := l.in.Next(); err != nil {
			return err
		}
		q := &l.in.Last
		if q.Opcode() != pdu.Login {
			return errors.New("it sent something other than an iSCSI login")
		}
		if first {
			l.stage, l.statSN, l.expCmdSN = q[1]>>2&1, q.Get(pdu.ExpStatSN), q.Get(pdu.CmdSN)
		}
		response := pdu.New(pdu.LoginResponse, l.stage<<2, q.Get(pdu.TaskTag))
		copy(response[8:14], q[8:14]) // the initiator's part of the session's ID
		text, err := l.answer(ctx, q, &response)
		var refused refusal
		if errors.As(err, &refused) {
			pdu.Order.PutUint16(response[36:], uint16(refused.status))
			text = nil // the reason is of more use in the log
			if redirect, ok := errors.AsType[frontend.Redirect](refused.error); ok {
				text = appendPortal(nil, redirect.To)
			}
			_ = l.send(&response, text)
		}
		if err == nil {
			err = l.send(&response, text)
		}
		if err != nil {
			return err
		}
	}
	l.in.Digests = l.terms.digests
	return nil
}

func (l *login) send(h *pdu.Header, data []byte) error {
	if l.client.Muted() {
		return net.ErrClosed
	}
	h.Set(pdu.StatSN, l.statSN)
	h.Set(pdu.ExpCmdSN, l.expCmdSN)
	h.Set(pdu.MaxCmdSN, l.expCmdSN+window-1)
	l.statSN++
	_, err := l.client.Socket.Write(l.in.Append(nil, h, data))
	return err
}

// answer reads the rest of a request. It returns the response's text, and completes its header.
func (l *login) answer(ctx context.Context, q, response *pdu.Header) ([]byte, error) {
	if q.DataLength() > maxText || len(l.text)+q.DataLength() > maxLoginText {
		return nil, refuse(initiatorError, "its login is too long")
	}
	data, err := l.in.Segment()
	if err != nil {
		return nil, err
	}
	l.text = append(l.text, data...)
	stage, next, moves := q[1]>>2&3, q[1]&3, q.Has(pdu.Final)
	switch {
	case q[3] != 0:
		return nil, refuse(unsupportedVersion, "it needs version %d of iSCSI", q[3])
	case q[14] != 0 || q[15] != 0:
		return nil, refuse(noSuchSession, "it tried to add a connection to a session")
	case stage != l.stage, moves && (next <= stage || next == 2 || q.Has(pdu.Continue)):
		return nil, refuse(initiatorError, "its login's stages are out of order")
	case q.Has(pdu.Continue):
		return nil, nil
	}
	keys, err := pdu.ParseKeys(l.text)
	if err != nil {
		return nil, refusal{initiatorError, err}
	}
	l.text = nil
	text, err := l.negotiate(keys)
	if err != nil || !moves || !l.auth.passed() {
		return text, err
	}
	if next == fullFeature && l.exceedsAllowance() {
		if stage == operationalStage {
			return l.offerAllowance(text), nil
		}
		next = operationalStage
	}
	if next == fullFeature {
		if err := l.open(ctx); err != nil {
			return nil, err
		}
		pdu.Order.PutUint16(response[14:], 1+rand.N[uint16](0xffff)) // the target's part of the ID, which nothing looks up
	}
	response[1] |= pdu.Final | next
	l.stage = next
	return text, nil
}

func (l *login) negotiate(keys pdu.Keys) (text []byte, err error) {
	first := l.initiator == ""
	if first {
		if err := l.identify(keys); err != nil {
			return nil, err
		}
	}
	if l.stage == securityStage {
		text, err = l.auth.step(keys)
	} else if !l.auth.passed() {
		err = errNeedsCHAP
	}
	if err != nil {
		return nil, refusal{authenticationFailed, err}
	}
	if first && !l.discovery {
		text = pdu.AppendKey(text, "TargetPortalGroupTag", portalGroup)
	}
	if l.stage == operationalStage && !l.declared {
		l.declared = true
		l.stageWindow()
		text = pdu.AppendKey(text, "MaxRecvDataSegmentLength", maxSegment)
	}
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		if slices.Contains(securityKeys, key) {
			continue
		}
		if answer := l.terms.negotiate(key, keys[key]); answer != "" && key != l.offered {
			text = pdu.AppendKey(text, key, answer)
		}
	}
	if len(text) > maxText {
		return nil, refuse(initiatorError, "its login has too many keys")
	}
	return text, nil
}

// identify takes the names in the first request.
func (l *login) identify(keys pdu.Keys) error {
	kind, target := keys["SessionType"], keys["TargetName"]
	l.initiator, l.discovery = keys["InitiatorName"], kind == "Discovery"
	switch {
	case l.initiator == "", target == "" && !l.discovery:
		return refuse(missingParameter, "its login lacks the initiator's name or the target's")
	case len(l.initiator) > maxName, len(target) > maxName:
		return refuse(initiatorError, "its login has a name of over %d bytes", maxName)
	case l.discovery:
		return nil
	case kind != "" && kind != "Normal":
		return refuse(badSessionType, "it asked for a session of type %.40q", kind)
	}
	var ok bool
	l.target, ok = iqn.Parse(target)
	if !ok {
		return refuse(targetNotFound, "%q is no volume's target: `causeway volume show` gives that", target)
	}
	return nil
}

// open is the last step of a login. It is also what reinstates a session: the backend
// asks the initiator's earlier one, on any gateway, for a sign of life, and fences it if it gives none.
func (l *login) open(ctx context.Context) (err error) {
	info := &l.client.Info
	info.Credential = l.auth.credential
	if err := l.client.Count(); err != nil {
		return refuse(serviceUnavailable, "%w", err)
	}
	if l.discovery {
		return nil
	}
	var name string
	name, info.KeepsTag = exportFor(l.target.Volume, l.initiator, l.in.Last.HasRandomID())
	info.Viewer, info.Reinstates = l.target.ReadOnly, true
	if info.KeepsTag { // an initiator keeps its part of the session's ID to reinstate it, and for nothing else (RFC 7143, section 4.4.3)
		info.SessionID = pdu.Order.Uint64(l.in.Last[8:]) | 1 // the last two bytes are the target's part, and are zero
	}
	ctx, cancel := context.WithTimeout(ctx, core.HandshakeTimeout)
	defer cancel()
	l.export, err = l.server.Backend.Open(ctx, name, *info)
	_ = l.client.Socket.SetDeadline(time.Now().Add(core.HandshakeTimeout)) // that wait was not the client's doing
	status := serviceUnavailable
	switch {
	case err == nil:
		return nil
	case errors.As(err, new(frontend.Redirect)):
		status = movedTemporarily
	case errors.Is(err, frontend.ErrUnknownExport):
		status = targetNotFound
	case errors.Is(err, frontend.ErrDenied):
		status = notAuthorized
	}
	return refuse(status, "open volume %q for %q: %w", l.target.Volume, l.initiator, err)
}
