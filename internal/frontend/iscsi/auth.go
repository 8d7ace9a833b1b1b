package iscsi

import (
	"bytes"
	"crypto/hmac"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/chap"
	"causeway/internal/frontend/iscsi/pdu"
)

// authentication is a login's security stage (RFC 7143, section 12.1.3).
type authentication struct {
	key       *chap.Key // nil if none is asked for
	chosen    bool      // both sides have agreed on CHAP
	algorithm string
	challenge []byte // its first byte is its identifier
	// credential is set once the initiator has answered rightly.
	credential cluster.Credential
}

var securityKeys = []string{"AuthMethod", "CHAP_A", "CHAP_I", "CHAP_C", "CHAP_N", "CHAP_R"}

var errNeedsCHAP = errors.New("this gateway needs CHAP: give the initiator the secrets from `causeway credential chap NAME`")

func (a *authentication) passed() bool { return a.key == nil || a.credential.Name != "" }

// step takes the keys of one request, and returns the text to answer with.
func (a *authentication) step(keys pdu.Keys) ([]byte, error) {
	methods, offered := keys["AuthMethod"]
	switch {
	case a.key == nil && offered && choose(methods, "None") == rejected:
		return nil, errors.New("the initiator insists on authentication, and this target has no CHAP key")
	case a.key == nil && offered:
		return pdu.AppendKey(nil, "AuthMethod", "None"), nil
	case a.passed():
		return nil, nil
	case !a.chosen && choose(methods, "CHAP") == rejected:
		return nil, errNeedsCHAP
	case !a.chosen:
		a.chosen = true
		return pdu.AppendKey(nil, "AuthMethod", "CHAP"), nil
	case a.challenge == nil:
		return a.ask(keys["CHAP_A"])
	}
	return a.verify(keys)
}

func (a *authentication) ask(algorithms string) ([]byte, error) {
	a.algorithm = choose(algorithms, slices.Collect(maps.Keys(chap.Algorithms))...)
	if a.algorithm == rejected {
		return nil, fmt.Errorf("none of the CHAP algorithms %.40q is MD5, SHA-1 or SHA-256", algorithms)
	}
	a.challenge = make([]byte, 1+chap.Algorithms[a.algorithm]().Size())
	_, _ = rand.Read(a.challenge) // it never fails
	text := pdu.AppendKey(nil, "CHAP_A", a.algorithm)
	text = pdu.AppendKey(text, "CHAP_I", a.challenge[0])
	return pdu.AppendKey(text, "CHAP_C", pdu.FormatBinary(a.challenge[1:])), nil
}

// verify checks the initiator's response, and only then answers its own challenge, if it has one.
func (a *authentication) verify(keys pdu.Keys) (text []byte, _ error) {
	user := keys["CHAP_N"]
	theirs, ours := a.key.Secrets(user)
	credential, err := chap.CredentialOf(user)
	right := hmac.Equal(pdu.ParseBinary(keys["CHAP_R"]), chap.Response(a.algorithm, a.challenge[0], theirs, a.challenge[1:]))
	if err != nil || !right {
		return nil, fmt.Errorf("the CHAP secret of %.80q is wrong, or was made with another key", user)
	}
	if encoded, mutual := keys["CHAP_C"]; mutual {
		challenge := pdu.ParseBinary(encoded)
		id, ok := pdu.ParseNumber(keys["CHAP_I"])
		if !ok || id > 255 || len(challenge) == 0 || bytes.Equal(challenge, a.challenge[1:]) {
			return nil, errors.New("the initiator's challenge is malformed, or is the target's own")
		}
		text = pdu.AppendKey(nil, "CHAP_N", chap.TargetUser)
		text = pdu.AppendKey(text, "CHAP_R", pdu.FormatBinary(chap.Response(a.algorithm, byte(id), ours, challenge)))
	}
	a.credential = credential
	return text, nil
}
