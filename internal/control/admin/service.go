package admin

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"log/slog"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/consensus"
	"causeway/internal/control/manager"
	"causeway/internal/transport/link"
)

// Service answers the API in one manager. It is an Endpoint, and an
// http.Handler for a server that uses pki.Credentials.ServerTLS.
type Service struct {
	manager  *manager.Manager
	link     *link.Node
	name     string
	options  Options
	handlers map[string]handler
	running  singleflight.Group  // commands, by ID
	checking *semaphore.Weighted // see commitChecked
	// archiving is held by createArchive.
	archiving *semaphore.Weighted
	large     largeAnswers

	admitted   admitted
	turnedAway turnedAway
	challenge  RestoreChallenge
	// quarantinedData holds the last status's.
	quarantinedData atomic.Value
}

// Options configure a Service.
type Options struct {
	// Log, unless nil, gets each command.
	Log *slog.Logger
	// OpenVolumes takes a new volume with no access list to be open: see config.OpenVolumesVariable.
	OpenVolumes bool
	// Credentials are the manager's. Without them no operator can give servers up in a restore.
	Credentials *pki.Credentials
}

type handler struct {
	kind opKind
	run  func(context.Context, Call) (any, error)
	// canonical returns the same bytes for all ways of writing the same arguments.
	canonical func([]byte) []byte
}

// NewService returns the service of the manager of that name, and has its link
// take the calls that other managers forward.
func NewService(m *manager.Manager, l *link.Node, name string, o Options) *Service {
	o.Log = cmp.Or(o.Log, slog.New(slog.DiscardHandler))
	s := &Service{manager: m, link: l, name: name, options: o, handlers: map[string]handler{}, checking: semaphore.NewWeighted(1)}
	s.challenge = RestoreChallenge{rand.Text()}
	s.handleQuestions()
	s.handleCommands()
	s.handleRevocations()
	s.handleTrash()
	s.handleSnapshots()
	s.handleBackups()
	s.handleArchives()
	s.handleOwners()
	s.handleUpgrade()
	link.Answer(l, wire.KindAdmin, func(ctx context.Context, _ cluster.Identity, c Call) (Reply, wire.Code) {
		return s.asLeader(ctx, c), wire.OK
	})
	return s
}

// handle makes f answer an operation. An error from f that is not an *Error is a refusal.
func handle[Args, Result any](s *Service, o op[Args, Result], f func(context.Context, Call, Args) (Result, error)) {
	run := func(ctx context.Context, c Call) (any, error) {
		args, err := decodeArgs[Args](o.name, c.Args)
		if err != nil {
			return nil, err
		}
		if o.kind == command {
			if err := s.checkRequest(c); err != nil {
				return nil, err
			}
		}
		return f(ctx, c, args)
	}
	canonical := func(text []byte) []byte {
		args, err := decodeArgs[Args](o.name, text)
		if err != nil {
			return text // the call will be refused
		}
		text, _ = json.Marshal(args) // what was decoded can be encoded
		return text
	}
	s.handlers[o.name] = handler{o.kind, run, canonical}
}

func decodeArgs[Args any](op string, text []byte) (args Args, err error) {
	if err := checkBounds(op, text); err != nil {
		return args, err
	}
	if len(text) == 0 {
		text = []byte("null")
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields() // a misspelt "name" must not come to mean the whole cluster
	err = decoder.Decode(&args)
	if c, ok := any(args).(interface{ checkGiven(text []byte) error }); ok && err == nil {
		err = c.checkGiven(text)
	}
	if err != nil {
		return args, errorf(Invalid, "%s cannot take these arguments (%v): see docs/api.md", op, err)
	}
	return args, nil
}

// Call implements Endpoint.
func (s *Service) Call(ctx context.Context, c Call) (Reply, error) {
	if err := s.stopped(); err != nil {
		return Reply{}, err
	}
	h, known := s.handlers[c.Op]
	if !known {
		return s.run(ctx, c), nil
	}
	if h.kind == local {
		return s.runWithoutLeader(ctx, c), nil
	}
	reply := s.viaLeader(ctx, c)
	if h.kind == question && reply.Error != nil && reply.Error.Code == Unavailable {
		c.stale = true
		if own := s.runWithoutLeader(ctx, c); own.Error == nil || own.Error.Code != NotFound { // what it lacks may only be later in the log
			reply = own
		}
	}
	return reply, nil
}

func (s *Service) stopped() error {
	select {
	case <-s.manager.Done():
		return consensus.ErrStopped
	default:
		return nil
	}
}

// leaderCheck is how often a forwarded call looks whether the leader has changed.
const leaderCheck = 50 * time.Millisecond

func (s *Service) viaLeader(ctx context.Context, c Call) Reply {
	leader := s.manager.Status().Leader
	if leader == "" || leader == s.name {
		return s.asLeader(ctx, c)
	}
	// A link re-sends for ever, so stop when the manager that was called no longer leads.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for ctx.Err() == nil && s.manager.Status().Leader == leader {
			wait.Sleep(ctx, leaderCheck)
		}
	}()
	// The bulk lane keeps a large answer from delaying Raft's heartbeats.
	reply, err := link.Ask[Call, Reply](ctx, s.link.Peer(leader, link.Bulk), wire.KindAdmin, c)
	if err != nil {
		return s.failed(errorf(Unavailable, "%s got no answer from the leader, %s", s.name, leader))
	}
	return reply
}

// asLeader runs a call if this manager leads. A question is answered only once
// a quorum has confirmed that, or a deposed leader could deny a new volume.
func (s *Service) asLeader(ctx context.Context, c Call) Reply {
	if s.handlers[c.Op].kind != command {
		if err := s.manager.Confirm(ctx); err != nil {
			return s.failed(s.noLeader())
		}
		return s.run(ctx, c)
	}
	if !s.manager.Status().Leading {
		return s.failed(s.noLeader())
	}
	if c.ID == 0 { // nobody can repeat it
		c.ID = cluster.NewNonce()
		return s.audited(c, s.saved(ctx, c, s.run(ctx, c)))
	}
	// The log ignores repeats. This only spares it those that overlap.
	reply, _, _ := s.running.Do(strconv.FormatUint(uint64(c.ID), 16), func() (any, error) {
		return s.audited(c, s.completed(ctx, c, s.saved(ctx, c, s.runOnce(ctx, c)))), nil
	})
	return reply.(Reply)
}

func (s *Service) noLeader() *Error {
	if err := s.manager.Healthy(); err != nil {
		return &Error{Code: Unavailable, Message: err.Error()}
	}
	return errorf(Unavailable, "the managers are changing their leader")
}

// cutShort is the error of a call that ended with its context, or with the log. Repeats of a command share one run, so others may
// still wait for the caller that has left.
func (s *Service) cutShort(ctx context.Context) *Error {
	if ctx.Err() != nil && s.manager.Status().Leading && s.manager.Healthy() == nil {
		return errorf(Unavailable, "the leader, %s, has not finished this in time: it is overloaded, or waits for a node that is", s.name)
	}
	return s.noLeader()
}

func (s *Service) run(ctx context.Context, c Call) Reply {
	h, known := s.handlers[c.Op]
	if !known {
		return s.failed(errorf(NotFound, "%s has no operation %q"+olderRelease, s.name, c.Op))
	}
	reply := s.answer(ctx, c, h)
	if h.kind == command { // its outcome is known only once it is saved
		return reply
	}
	return s.audited(c, reply)
}

func (s *Service) answer(ctx context.Context, c Call, h handler) Reply {
	ctx, end := s.admitted.begin(ctx, c.Credential)
	defer end()
	c.unchecked = c.Credential != cluster.Credential{} && !s.manager.KnowsRevocations()
	if refusal := cmp.Or(s.admit(c.Credential), checkRole(c, h.kind), awaitsRevocations(c)); refusal != nil { // here, since it is the leader that runs a command
		return s.failed(refusal)
	}
	reply := Reply{Manager: s.name, Stale: c.stale}
	result, err := h.run(ctx, c)
	if encoded, isEncoded := result.(json.RawMessage); isEncoded {
		reply.Result = encoded
	} else if err == nil || IsPending(err) {
		var unencodable error
		reply.Result, unencodable = json.Marshal(result)
		err = cmp.Or(unencodable, err)
	}
	switch {
	case err == nil || errors.As(err, &reply.Error):
	case errors.Is(context.Cause(ctx), errRevokedMeanwhile):
		reply.Error = errRevokedMeanwhile
	case errors.Is(err, manager.ErrNotLeader), errors.Is(err, consensus.ErrStopped), errors.Is(err, context.Canceled), ctx.Err() != nil:
		reply.Error = s.cutShort(ctx)
	default:
		reply.Error = &Error{Code: Refused, Message: err.Error()}
	}
	return reply
}

func (s *Service) failed(e *Error) Reply { return Reply{Manager: s.name, Error: e} }
