package main

import (
	"context"
	"os"
	"strconv"
	"strings"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
	"causeway/internal/cluster/pki"
	"causeway/internal/control/admin"
)

// A credential for a name that was revoked works only if it carries the epoch
// of that revocation: see cluster.RevokedName. This file finds the epoch.

// revocationPath is where a folder keeps the epoch, for when the managers are out of reach.
func (a *app) revocationPath(name string) string {
	return strings.TrimSuffix(config.CredentialPath(a.dir, name), ".pem") + ".revoked"
}

func (a *app) recordRevocation(names []string, at cluster.Epoch) {
	for _, name := range names {
		if err := pki.WritePrivate(a.revocationPath(name), []byte(strconv.FormatUint(uint64(at), 10)+"\n")); err != nil {
			a.notef("warning: %v; a new credential for %s must be issued while the managers answer\n", err, name)
		}
	}
}

// lastRevoked returns a function that gives the epoch at which a name was last
// revoked, or zero. It asks the managers, if the folder names any, since another operator may have
// revoked it. Without the leader's word, it takes the highest that is known, such as the one that a credential has carried.
func (a *app) lastRevoked(ctx context.Context) func(name string, carried cluster.Epoch) cluster.Epoch {
	logged, stale := map[string]cluster.Epoch{}, false
	if c, err := admin.Open(a.dir); err == nil {
		c.Timeout, c.Patience = 2*time.Second, time.Second
		c.OnStale = func(string) { stale = true }
		names, err := c.RevokedNames(ctx)
		if err != nil {
			a.notef("note: the managers could not be asked. If a name was revoked from another folder, renew it once they answer.\n")
		}
		for _, n := range names {
			logged[n.Name] = n.Epoch
		}
	}
	return func(name string, carried cluster.Epoch) cluster.Epoch {
		if logged[name] != 0 && !stale {
			return logged[name]
		}
		text, _ := os.ReadFile(a.revocationPath(name)) // most names have none
		recorded, _ := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
		return max(logged[name], carried, cluster.Epoch(recorded))
	}
}

// issuedAfter returns the epoch that a credential carries.
func issuedAfter(c *pki.Credentials) cluster.Epoch {
	described, _ := pki.CredentialOf(c.Certificate()) // it was checked when it was loaded
	return described.After
}
