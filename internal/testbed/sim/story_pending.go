package sim

import (
	"encoding/json"

	"causeway/internal/control/admin"
)

// Repeatable returns a function that makes one call, with the same key each time.
func (s *Story) Repeatable(op string, args any) func() *admin.Error {
	text, err := json.Marshal(args)
	s.Must(err)
	return func() *admin.Error {
		s.Helper()
		reply, err := s.RunningManagers()[0].Service.Call(s.Context(), admin.Call{Op: op, Args: text, ID: 7})
		s.Must(err)
		return reply.Error
	}
}

// ExpectPending checks that a command has acted, and has not claimed an effect that does not hold yet.
func (s *Story) ExpectPending(err error) {
	s.Helper()
	if !admin.IsPending(err) {
		s.Fatalf("got %v, want the command to be pending", err)
	}
}

// SetWithOneRack changes a setting while only one rack's servers can record that, so it acts but stays pending.
func (s *Story) SetWithOneRack(name, value string) {
	s.Helper()
	_, err := s.Admin().Set(s.Context(), map[string]string{name: value})
	s.ExpectPending(err)
}
