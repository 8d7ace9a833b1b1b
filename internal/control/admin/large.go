package admin

import (
	"context"
	"encoding/json"
	"fmt"

	"causeway/internal/base/wait"

	"golang.org/x/sync/singleflight"
)

// handleLarge is handle for a question whose work grows with the cluster, and whose answer is the same for every caller.
func handleLarge[Args, Result any](s *Service, o op[Args, Result], f func(context.Context, Call, Args) (Result, error)) {
	handle(s, op[Args, json.RawMessage](o), func(ctx context.Context, c Call, args Args) (json.RawMessage, error) {
		return s.large.answer(ctx, fmt.Sprint(o.name, c.stale, args), func() (json.RawMessage, error) {
			result, err := f(context.WithoutCancel(ctx), c, args) // others may wait for it when this caller has gone
			if err != nil {
				return nil, err
			}
			return json.Marshal(result)
		})
	})
}

// largeAnswers makes one answer to a question at a time, however many ask it.
type largeAnswers struct {
	turns   wait.Lines[string]
	waiting singleflight.Group
}

// answer gives one result to all who ask the same while they wait for their turn.
// Nobody joins an answer that has been begun, since that may lack what its caller has just changed.
func (l *largeAnswers) answer(ctx context.Context, question string, compose func() (json.RawMessage, error)) (json.RawMessage, error) {
	shared := l.waiting.DoChan(question, func() (any, error) {
		leave, _ := l.turns.Enter(context.WithoutCancel(ctx), question, 1)
		defer leave()
		l.waiting.Forget(question)
		return compose()
	})
	select {
	case result := <-shared:
		return result.Val.(json.RawMessage), result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
