package admin

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/time/rate"

	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
)

const (
	// loggedArg bounds the characters of each argument in the log, and loggedArgs those of all together.
	loggedArg, loggedArgs = 2048, 16 << 10
	// turnedAwayBurst is how many of one credential's refusals are logged at once. Later ones get a line a second.
	turnedAwayBurst = 100
)

// audited logs each call that needs more than a viewer, with its outcome.
func (s *Service) audited(c Call, reply Reply) Reply {
	if least, _ := needs(c, s.handlers[c.Op].kind); least != cluster.Viewer {
		s.logCall(c, reply.Error)
	}
	return reply
}

func (s *Service) logCall(c Call, e *Error, more ...any) {
	outcome := "done"
	if e != nil {
		outcome = fmt.Sprintf("%s: %.*s", e.Code, maxText, e.Message)
	}
	s.options.Log.Info("an operator's command", append([]any{"operator", c.Operator, "role", c.Credential.Role, "serial", c.Credential.Serial,
		"command", fmt.Sprintf("%.64s", c.Op), "arguments", s.shortArgs(c), "outcome", outcome}, more...)...)
}

// shortArgs shortens each argument by itself, so that a long list hides none of the others.
func (s *Service) shortArgs(c Call) string {
	text := []byte(c.Args)
	var args map[string]json.RawMessage
	if h, known := s.handlers[c.Op]; known && len(text) > loggedArg && json.Unmarshal(h.canonical(text), &args) == nil {
		for name, value := range args {
			if len(value) > loggedArg {
				args[name], _ = json.Marshal(fmt.Sprintf("%.*s... (%d bytes)", loggedArg, value, len(value))) // any text encodes
			}
		}
		text, _ = json.Marshal(args) // as does what was decoded
	}
	return fmt.Sprintf("%.*s", loggedArgs, text)
}

// turnedAway paces the lines about calls that get no further than the port. Each credential has its
// own pace, so a flood hides no other. Only the authority can make more credentials.
type turnedAway struct {
	mu       sync.Mutex
	bySerial map[string]*pace
}

type pace struct {
	*rate.Limiter
	unlogged int
}

// allow also returns how many it has refused since it last allowed one.
func (t *turnedAway) allow(serial string) (unlogged int, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.bySerial == nil {
		t.bySerial = map[string]*pace{}
	}
	p := t.bySerial[serial]
	if p == nil {
		p = &pace{Limiter: rate.NewLimiter(1, turnedAwayBurst)}
		t.bySerial[serial] = p
	}
	if !p.Allow() {
		p.unlogged++
		return 0, false
	}
	unlogged, p.unlogged = p.unlogged, 0
	return unlogged, true
}

// auditTurnedAway logs a call that this manager denies by itself, and that the leader never sees.
func (s *Service) auditTurnedAway(c Call, from string, refusal *Error) {
	if unlogged, ok := s.turnedAway.allow(c.Credential.Serial); ok {
		s.logCall(c, refusal, "from", from, "unlogged", unlogged)
	}
}

// AuditHandshake takes a connection that has closed, and logs it if TLS refused one of the authority's credentials, as it does an expired one.
func (s *Service) AuditHandshake(conn *tls.Conn, authority *x509.Certificate) {
	failure, refused := errors.AsType[*tls.CertificateVerificationError](conn.Handshake()) // which repeats its outcome
	if !refused || failure.UnverifiedCertificates[0].CheckSignatureFrom(authority) != nil {
		return
	}
	shown, _ := pki.CredentialOf(failure.UnverifiedCertificates[0]) // one that names nobody still has a serial number
	s.auditTurnedAway(Call{Operator: shown.Name, Credential: shown}, conn.RemoteAddr().String(), errorf(Denied, "%v", failure.Err))
}
