package admin

import (
	"context"
	"encoding/json"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
)

// changingLeader gives out one challenge, and is then a leader with another.
type changingLeader struct {
	own       *pki.Credentials
	challenge RestoreChallenge
}

func (l *changingLeader) Call(_ context.Context, c Call) (Reply, error) {
	if c.Op == opRestoreChallenge.name {
		result, err := json.Marshal(l.challenge)
		l.challenge = RestoreChallenge{"second"}
		return Reply{Result: result}, err
	}
	r, err := decodeArgs[restoration](c.Op, c.Args)
	if !l.own.IsSignedBySelfOrAuthority(l.challenge.text([]string{"s3"}), r.Consent) {
		return Reply{Error: errorf(Denied, "no consent")}, err
	}
	return Reply{Result: []byte("{}")}, err
}

func TestConsentIsForSomeServersAndFollowsTheLeader(t *testing.T) {
	ca, file := must(pki.NewCA())(t), t.TempDir()+"/key.pem"
	issue := func(name string) *pki.Credentials {
		return must(ca.Issue(cluster.Identity{Name: name, Role: cluster.Manager}))(t)
	}
	own := issue("m1")
	for _, test := range []struct {
		whose  string
		save   func(string) error
		gone   string
		passes bool
	}{
		{"the authority's", ca.Save, "s3", true},
		{"the leader's", own.Save, "s3", true},
		{"the authority's", ca.Save, "s4", false},
		{"the leader's former", issue("m1").Save, "s3", false},
		{"another authority's", must(pki.NewCA())(t).Save, "s3", false},
	} {
		key := must(pki.LoadSigner(must(file, test.save(file))(t)))(t)
		c := NewClient(&changingLeader{own, RestoreChallenge{"first"}})
		_, err := c.FinishRestoreWithConsent(t.Context(), []string{test.gone}, key)
		if (err == nil) != test.passes {
			t.Errorf("%s key, for %s: got %v", test.whose, test.gone, err)
		}
	}
}
