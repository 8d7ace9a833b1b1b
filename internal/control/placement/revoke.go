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
		all := slices.DeleteFunc(slices.Clone(t.p.RevokedNames), func(n cluster.RevokedName) bool {
			_, again := slices.BinarySearch(names, n.Name)
			return again
		})
		for _, name := range names {
			n := cluster.RevokedName{Name: name, Epoch: t.p.Epoch}
			if !t.before(5) {
				n.Cluster = t.p.Cluster
			}
			all = append(all, n)
		}
		slices.SortFunc(all, func(a, b cluster.RevokedName) int { return strings.Compare(a.Name, b.Name) })
		t.p.RevokedNames = all
	}
	for _, v := range t.p.Volumes {
		t.fenceShutOut(v)
	}
	t.decide(Decision{Action: ActionRevoke, Evidence: slices.Concat(serials, names), Fact: revoked})
	return nil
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
