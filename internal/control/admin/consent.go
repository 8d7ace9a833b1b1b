package admin

import (
	"context"
	"errors"
	"strings"

	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
)

// The servers that a restore gives up may be the only ones to know that its caller is revoked. So an operator's credential is not
// enough for that. It takes a signature by a key that is above any operator: the authority's, which can issue any credential,
// or, should that be lost, the leader's own, whose holder could as well run a leader that checks nothing.
//
// The signature covers the servers, and a challenge that lasts as long as the leader's process. So one that is found in a log gives
// up no other server, and is of no use in a later restore from a backup.

var opRestoreChallenge = op[none, RestoreChallenge]{"restore-challenge", question}

// RestoreChallenge is part of what is signed to give servers up in a restore.
type RestoreChallenge struct {
	Challenge string `json:"challenge"`
}

func (c RestoreChallenge) text(gone []string) string {
	return "causeway finish-restore " + c.Challenge + " " + strings.Join(gone, ",")
}

// RestoreChallenge returns what the `consent` of `finish-restore` must cover. It changes with the leader.
func (c *Client) RestoreChallenge(ctx context.Context) (RestoreChallenge, error) {
	return do(ctx, c, opRestoreChallenge, none{})
}

// FinishRestoreWithConsent ends a restore from a backup, and says what it found. It is refused while a server
// is unheard, unless gone gives that server's data up, which takes the authority's key or the leader's.
func (c *Client) FinishRestoreWithConsent(ctx context.Context, gone []string, key *pki.Signer) (Explanation, error) {
	var tried RestoreChallenge
	var denial *Error
	for {
		challenge, err := c.RestoreChallenge(ctx)
		switch {
		case IsUnknownOperation(err):
			return c.FinishRestore(ctx, gone)
		case err != nil:
			return Explanation{}, err
		case denial != nil && challenge == tried: // so no change of leader explains it
			return Explanation{}, denial
		}
		consent, err := key.Sign(challenge.text(gone))
		if err != nil {
			return Explanation{}, err
		}
		e, err := do(ctx, c, opFinishRestore, restoration{gone, consent})
		if !errors.As(err, &denial) || denial.Code != Denied {
			return e, err
		}
		tried = challenge
	}
}

func (s *Service) restoreChallenge(context.Context, Call, none) (RestoreChallenge, error) {
	return s.challenge, nil
}

// checkConsent denies a call that gives servers up without it. One with no credential comes from within the process.
func (s *Service) checkConsent(c Call, r restoration) error {
	if len(r.Gone) == 0 || c.Credential == (cluster.Credential{}) || s.manager.Restoring() == "" {
		return nil
	}
	own := s.options.Credentials
	if own != nil && own.IsSignedBySelfOrAuthority(s.challenge.text(r.Gone), r.Consent) {
		return nil
	}
	return errorf(Denied, "only the servers that this gives up may know who is revoked, so an operator's credential is not enough, and nothing was done: "+
		"run it with a --dir that has ca.pem, or give --key that file, or the credential of the leader, %s", s.name)
}
