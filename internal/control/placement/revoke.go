package placement

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"causeway/internal/cluster"
	"causeway/internal/control/fact"
)

// Revoked returns the certificates that every node refuses.
func (s *State) Revoked() cluster.Revocations {
	return cluster.Revocations{Serials: s.p.Revoked, Names: s.p.RevokedNames}
}

// revoke takes a new epoch for a name even if it was revoked before, since it may have been issued more since.
func (t *txn) revoke(serials, names []string) error {
	if slices.Contains(serials, "") {
		return errors.New("a serial number is empty: name the certificate to revoke")
	}
	for _, name := range names {
		if !clientName.MatchString(name) {
			return fmt.Errorf("%q cannot be a certificate's name: `causeway credential show` lists some", name)
		}
	}
	revoked := fact.Fact{Kind: fact.Revoked}
	if all := distinct(slices.Concat(t.p.Revoked, serials)); len(all) > len(t.p.Revoked) {
		revoked.Count = len(all) - len(t.p.Revoked)
		t.p.Revoked = all
		t.epoch().revoked = true
	}
	if names = distinct(slices.Clone(names)); len(names) > 0 {
		revoked.Names = names
		t.epoch().revoked = true
		t.revokeNames(names, nil)
	}
	for _, v := range t.p.Volumes {
		t.fenceShutOut(v)
	}
	t.decide(Decision{Action: ActionRevoke, Evidence: slices.Concat(serials, names), Fact: revoked})
	return nil
}

// revokeNames takes sorted names. Their revocations take the place of those in the state, and of some from other histories.
func (t *txn) revokeNames(names []string, foreign []cluster.RevokedName) {
	var all []cluster.RevokedName
	replaced := slices.Clone(foreign)
	for _, n := range t.p.RevokedNames {
		if _, again := slices.BinarySearch(names, n.Name); again {
			replaced = append(replaced, n)
		} else {
			all = append(all, n)
		}
	}
	next := cluster.RevokedName{Epoch: t.p.Epoch}
	if !t.before(5) {
		next.Cluster, next.Earlier = t.p.Cluster, cluster.LineageOf(max(t.GapEnd(), t.p.Restored), t.p.Epoch, replaced)
	}
	for _, name := range names {
		next.Name = name
		all = append(all, next)
	}
	slices.SortFunc(all, func(a, b cluster.RevokedName) int { return strings.Compare(a.Name, b.Name) })
	t.p.RevokedNames = all
}

// revokeContested revokes anew each name that two histories revoked, since no one entry covers all that theirs did.
func (r *restoration) revokeContested() {
	var names []string
	for _, n := range r.catalog.Contested {
		names = append(names, n.Name)
	}
	if names = distinct(names); len(names) > 0 {
		r.revokeNames(names, r.catalog.Contested)
		r.note(fact.Fact{Kind: fact.RevokedAgain, Names: names})
	}
}

// respellSerials gives effect to serial numbers that an earlier release stored as they were typed.
func (t *txn) respellSerials() {
	all := slices.Clone(t.p.Revoked)
	for i, text := range all {
		if serial, err := cluster.ParseSerial(text); err == nil {
			all[i] = serial
		}
	}
	t.p.Revoked = distinct(all)
}

// asJudged returns a caller as the log takes it. Entries before format 7 take another cluster's revocation
// for their own, if it has the same epoch. Gateways and servers refuse such a caller at any level.
func (s *State) asJudged(c cluster.Caller) cluster.Caller {
	if s.p.Format >= 7 || c.Credential.Cluster == 0 {
		return c
	}
	at, found := slices.BinarySearchFunc(s.p.RevokedNames, c.Credential.Name, func(n cluster.RevokedName, name string) int { return strings.Compare(n.Name, name) })
	if found && s.p.RevokedNames[at].Epoch == c.Credential.After {
		c.Credential.Cluster = s.p.RevokedNames[at].Cluster
	}
	return c
}
