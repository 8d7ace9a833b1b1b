package main

import (
	"cmp"
	"context"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
	"causeway/internal/cluster/pki"
	"causeway/internal/control/admin"
)

// A credential for a name that was revoked works only if it carries the mark
// of that revocation: see cluster.RevokedName. This file finds the mark.

// lastRevoked returns a function that gives a name's last revocation, or one of
// epoch zero. It asks the managers, if the directory names any, since another operator may have
// revoked it. Without the leader's word, it takes the highest that is known, such as that of a credential which the name has had.
func (a *app) lastRevoked(ctx context.Context) func(name string, had cluster.Credential) cluster.RevokedName {
	logged, stale := map[string]cluster.RevokedName{}, false
	if c, err := admin.Open(a.dir); err == nil {
		c.Timeout, c.Patience = 2*time.Second, time.Second
		c.AcceptStale, c.OnStale = true, func(string) { stale = true }
		names, err := c.RevokedNames(ctx)
		if err != nil {
			a.notef("note: the managers could not be asked. If a name was revoked from another directory, renew it once they answer.\n")
		}
		for _, n := range names {
			logged[n.Name] = cluster.ParseMark(n.Name, n.Mark)
		}
	}
	return func(name string, had cluster.Credential) cluster.RevokedName {
		if logged[name].Epoch != 0 && !stale {
			return logged[name]
		}
		known := []cluster.RevokedName{logged[name], config.Revocations(a.dir).Last(name), had.LastRevoked()}
		return slices.MaxFunc(known, func(a, b cluster.RevokedName) int { return cmp.Compare(a.Epoch, b.Epoch) })
	}
}

// claims returns what a credential says about itself.
func claims(c *pki.Credentials) cluster.Credential {
	described, _ := pki.CredentialOf(c.Certificate()) // it was checked when it was loaded
	return described
}
