package admin

import (
	"cmp"
	"context"
	"fmt"

	"causeway/internal/control/placement"
)

// Only the log remembers a command's ID. So every outcome goes into it, also an error that the leader finds
// before it proposes anything: by the time of a repeat, the name that was missing may exist.

// checkRequest turns away a command that is neither new nor a repeat, or of which the log cannot yet tell.
// It gives the repeat of one that failed its first error.
func (s *Service) checkRequest(c Call) (err error) {
	if s.awaitsRestore(c) {
		return &errRestoring
	}
	if first, _ := s.answered(c); first.Err != nil && !notedInRestore(first) {
		return firstError(first)
	}
	s.manager.View(func(state *placement.State) { err = state.CheckKey(c.Key, c.ID) })
	return err
}

// notedInRestore reports whether the log has only noted a call that acts outside it. A restore refuses every entry.
func notedInRestore(r placement.Result) bool {
	return r.Err != nil && r.Err.Error() == placement.ErrRestoring.Error()
}

func firstError(first placement.Result) *Error {
	return &Error{Code: cmp.Or(Code(first.RefusalCode), Refused), Message: first.Err.Error()}
}

// isOutcome reports whether an error ends its command. Unavailable asks for a repeat, and whoever is Denied may not write to the log.
func isOutcome(e *Error) bool { return e != nil && e.Code != Unavailable && e.Code != Denied }

// runOnce runs a command whose repeats must get the same outcome. No error stands against a success in the log.
func (s *Service) runOnce(ctx context.Context, c Call) Reply {
	reply := s.run(ctx, c)
	if !isOutcome(reply.Error) {
		return reply
	}
	first, found := s.answered(c)
	if !found {
		var err error
		first, err = s.manager.Propose(ctx, s.refusal(c, reply.Error))
		if first.Err == nil && err != nil {
			return s.failed(s.cutShort(ctx))
		}
	}
	if first.Err == nil { // an earlier leader's entry for the call has committed meanwhile
		return s.run(ctx, c)
	}
	return reply
}

// refusal returns the entry that records a call's error.
func (s *Service) refusal(c Call, e *Error) *placement.Command {
	message := fmt.Sprintf("%.*s", maxText, e.Message) // it may quote any of the call
	cmd := &placement.Command{Operator: c.Operator, Request: c.ID, RequestKey: c.Key, Refusal: message}
	if e.Code != Refused {
		cmd.RefusalCode = string(e.Code)
	}
	return cmd
}

// repeated reports whether the log has had a call. The log then gives it its first outcome, so no check may come before that.
func (s *Service) repeated(c Call) bool {
	_, found := s.answered(c)
	return found
}

func (s *Service) answered(c Call) (first placement.Result, found bool) {
	s.manager.View(func(state *placement.State) { first, found = state.Answered(c.ID) })
	return first, found
}
