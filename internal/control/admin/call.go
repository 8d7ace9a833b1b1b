// Package admin is the operators' API: its operations and their JSON, the
// Service that answers them in each manager, the HTTP transport and the Client.
//
// Any manager takes any call and hands it to the leader over the link layer,
// which detours round cuts. A question that reaches no leader is answered from
// the manager's own copy of the log, and marked stale.
package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"causeway/internal/cluster"
)

// Endpoint is one way to one manager: a *Service in the same process, or HTTP.
type Endpoint interface {
	// Call fails only if the manager did not answer. Refusals are in the Reply.
	Call(ctx context.Context, c Call) (Reply, error)
}

// Call asks for one operation.
type Call struct {
	Op   string
	Args json.RawMessage
	// ID makes the repeats of a command harmless: the log applies the first,
	// and gives the others its result.
	ID cluster.Nonce
	// Key, if not zero, names the caller's idempotency key. ID also covers the operation and its arguments.
	Key cluster.Nonce
	// Operator is who asks. Over HTTP, the certificate says.
	Operator string
	// Credential is that certificate, for the leader to check: the manager that was asked may not have heard of its revocation.
	Credential cluster.Credential
	// OnlyNote, from level 7, says that another manager has made this release of managers, and that the log should remember it.
	OnlyNote bool `cbor:",omitempty"`

	stale     bool // no leader was in reach
	unchecked bool // a restore may have forgotten that the credential is revoked
	closed    closed
}

// Reply holds a Result or an Error, and both if the Error is Pending.
type Reply struct {
	// Manager is the one whose state the reply comes from.
	Manager string `json:"manager"`
	// Stale is set if that manager is not the leader.
	Stale  bool            `json:"stale"`
	Result json.RawMessage `json:"result,omitempty"`
	Error  *Error          `json:"error,omitempty"`

	// standing is set by a client, from the headers of the answer.
	standing standing
	// shown is the credential of the manager that sent it, over HTTP.
	shown cluster.Credential
	// doubt, if set, says why a client cannot take it for the leader's.
	doubt string
}

// Code sorts errors by what the caller should do next.
type Code string

// The codes.
const (
	Unavailable Code = "unavailable" // try again, or another manager, with the same ID
	Invalid     Code = "invalid"     // the call is malformed
	NotFound    Code = "not_found"
	Refused     Code = "refused" // the cluster's state rules it out, and nothing changed
	Denied      Code = "denied"  // the credentials are not an operator's, lack the role, or are revoked
)

// Error is a refusal. Its message names the cause and the next step.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
	// Pending goes with Unavailable. The command is in the log and needs no repeat, but its effect does not hold everywhere yet.
	Pending bool `json:"pending,omitempty"`
}

func (e *Error) Error() string { return e.Message }

func errorf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// olderRelease ends the message for an operation that a manager lacks, in every release.
const olderRelease = ": it may run an older release"

// IsUnknownOperation reports whether a manager lacks the operation that it was asked for.
func IsUnknownOperation(err error) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.Code == NotFound && strings.HasSuffix(e.Message, olderRelease)
}
