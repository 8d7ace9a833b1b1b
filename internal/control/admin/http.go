package admin

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
)

const (
	// maxArgs leaves space to accept the loss of every unit that a cluster may have, as the Client words that.
	maxArgs = 32 << 20
	// maxSmallArgs bounds the calls of all but admins. It has space for the name of every server.
	maxSmallArgs = 256 << 10
	// argsWait and smallArgsWait bound the time that each may take to arrive.
	argsWait, smallArgsWait = time.Minute, 10 * time.Second
	// maxWait bounds a call whose client never gives up.
	maxWait = 2 * time.Minute
)

var httpStatus = map[Code]int{
	Unavailable: http.StatusServiceUnavailable,
	Invalid:     http.StatusBadRequest,
	NotFound:    http.StatusNotFound,
	Refused:     http.StatusConflict,
	Denied:      http.StatusForbidden,
}

// ServeHTTP answers POST /v1/OPERATION, and GET for a question without arguments.
func (s *Service) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	reply := s.answerHTTP(w, r)
	w.Header().Set("Content-Type", "application/json")
	if reply.Error != nil {
		w.WriteHeader(httpStatus[reply.Error.Code])
	}
	_ = json.NewEncoder(w).Encode(reply) // it fails only if the client has gone
}

func (s *Service) answerHTTP(w http.ResponseWriter, r *http.Request) Reply {
	operator, refusal := s.authorise(r)
	name, ok := strings.CutPrefix(r.URL.Path, pathPrefix)
	h, known := s.handlers[name]
	args, unread := readArgs(w, r, refusal == nil && operator.Role == cluster.Admin)
	call := Call{Op: name, Args: args, Operator: operator.Name, Credential: operator}
	if refusal == nil && unread != nil && known {
		refusal = checkRole(call, h.kind)
	}
	if refusal != nil {
		s.auditTurnedAway(call, r.RemoteAddr, refusal)
		return s.failed(refusal)
	}
	if refusal := s.checkIntended(r.Header, w.Header()); refusal != nil {
		return s.failed(refusal)
	}
	if !ok {
		return s.failed(errorf(NotFound, "this manager serves the API under %s; for the web page, run `causeway web`", pathPrefix))
	}
	// A browser that holds an operator's certificate cannot be made to send this
	// content type by another site without a preflight, which we never allow.
	posted := r.Method == http.MethodPost && strings.HasPrefix(r.Header.Get("Content-Type"), "application/json")
	if !posted && (r.Method != http.MethodGet || h.kind != question) {
		return s.failed(errorf(Invalid, "send this as a POST with Content-Type: application/json"))
	}
	if r.URL.RawQuery != "" {
		return s.failed(errorf(Invalid, "arguments do not go in the URL: send them as a POST with Content-Type: application/json"))
	}
	if unread != nil {
		return s.failed(errorf(Invalid, "cannot read the arguments: %v", unread))
	}
	call.ID, call.Key = s.identify(call, r.Header.Get(idHeader))
	ctx, cancel := context.WithTimeout(r.Context(), maxWait)
	defer cancel()
	reply, err := s.Call(ctx, call)
	if err != nil {
		return s.failed(&Error{Code: Unavailable, Message: err.Error()})
	}
	return reply
}

// readArgs reads a request's body, within the size and the time that its caller is allowed.
func readArgs(w http.ResponseWriter, r *http.Request, fromAdmin bool) ([]byte, error) {
	most, within := int64(maxSmallArgs), smallArgsWait
	if fromAdmin {
		most, within = maxArgs, argsWait
	}
	conn := http.NewResponseController(w)
	_ = conn.SetReadDeadline(time.Now().Add(within)) // it fails only where there is no socket
	w.Header().Set("Connection", "close")            // until the body is read, or the server would wait for the rest before it answers
	if r.ContentLength > most {
		return nil, fmt.Errorf("they are too large: this credential may send %d KiB", most>>10)
	}
	args, err := io.ReadAll(http.MaxBytesReader(w, r.Body, most))
	if err != nil {
		return nil, err
	}
	w.Header().Del("Connection")
	_ = conn.SetReadDeadline(time.Time{}) // or it would end a call that takes long
	return args, nil
}

// identify returns the ID that all the repeats of a command share, and the name of its key. Both are zero if it has none.
func (s *Service) identify(c Call, key string) (id, keyID cluster.Nonce) {
	h, known := s.handlers[c.Op]
	if key == "" || !known {
		return 0, 0
	}
	return nonceOf("%q %q %q %s", c.Operator, key, c.Op, h.canonical(c.Args)), nonceOf("%q %q", c.Operator, key)
}

func nonceOf(format string, args ...any) cluster.Nonce {
	sum := sha256.Sum256(fmt.Appendf(nil, format, args...))
	return cluster.Nonce(binary.BigEndian.Uint64(sum[:]) | 1)
}

// authorise returns the operator's credential. It runs for every request, so a
// revocation or an expiry also ends connections that are already open.
func (s *Service) authorise(r *http.Request) (cluster.Credential, *Error) {
	if r.TLS == nil || len(r.TLS.PeerCertificates) == 0 {
		return cluster.Credential{}, errorf(Denied, "the API needs a client certificate: issue one with the role admin")
	}
	cert := r.TLS.PeerCertificates[0]
	id, err := pki.CredentialOf(cert)
	switch {
	case err != nil || !slices.Contains(cluster.OperatorRoles, id.Role):
		return id, errorf(Denied, "the credential of %q is not an operator's: use one with the role viewer, helpdesk or admin", id.Name)
	case time.Now().After(cert.NotAfter):
		return id, errorf(Denied, "the credential of %s has expired: run `causeway credential renew %[1]s`", id.Name)
	}
	return id, s.admit(id)
}
