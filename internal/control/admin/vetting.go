package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
)

// A manager whose credential is revoked can run on, and answer as a cluster of its own. It never says that it is revoked. So before a
// client sends a manager anything, it looks in its own folder, and asks the other managers that it lists. One word against a manager
// is enough: a liar can thus stop commands, with an error that names it, but cannot have one succeed.

const (
	// witnessWait bounds the wait for the others. Commands must work while those are down, so their silence counts against nobody.
	witnessWait = time.Second
	// dissentWait is how much longer the rest get once most are in favour. Those may all be revoked.
	dissentWait = 300 * time.Millisecond
	// vettedFor spares a burst of connections the same questions.
	vettedFor = 5 * time.Second
)

// vetting checks managers' credentials for a client.
type vetting struct {
	file      *config.Cluster
	witnesses []remote // as file.Managers; only the folder vets these
	passed    sync.Map // from a serial number to when it last did
}

func (v *vetting) byFolder(_ context.Context, _ string, shown cluster.Credential) error {
	if record := v.file.Revocations().Against(shown); record != "" {
		return fmt.Errorf("the credential of %s is revoked, as %s says: take that manager out of cluster.toml, or give it a new one", shown.Name, record)
	}
	return nil
}

func (v *vetting) byAll(ctx context.Context, addr string, shown cluster.Credential) error {
	if err := v.byFolder(ctx, addr, shown); err != nil {
		return err
	}
	if at, ok := v.passed.Load(shown.Serial); ok && time.Since(at.(time.Time)) < vettedFor {
		return nil
	}
	if accuser := v.findAccuser(ctx, addr, shown); accuser != "" {
		return fmt.Errorf("%s says that the credential of %s is revoked: take the revoked manager out of cluster.toml, or give it a new one", accuser, shown.Name)
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	v.passed.Store(shown.Serial, time.Now())
	return nil
}

// findAccuser returns a manager that knows a credential to be revoked.
func (v *vetting) findAccuser(ctx context.Context, addr string, shown cluster.Credential) string {
	ctx, cancel := context.WithTimeout(ctx, witnessWait)
	defer cancel()
	type word struct {
		from              string
		answered, revoked bool
	}
	words, asked := make(chan word, len(v.witnesses)), 0
	for i, witness := range v.witnesses {
		if witness.addr != addr {
			asked++
			go func() {
				all, answered := revocationsAt(ctx, witness)
				words <- word{v.file.Managers[i].Name, answered, all.Covers(shown)}
			}()
		}
	}
	for inFavour := 1; asked > 0; asked-- {
		w := <-words
		if w.revoked {
			return w.from
		}
		inFavour += one(w.answered)
		if inFavour > len(v.witnesses)/2 {
			time.AfterFunc(dissentWait, cancel)
		}
	}
	return ""
}

// revocationsAt returns what a manager knows to be revoked, and whether that is the leader's word. A stale list is true as far as it goes.
func revocationsAt(ctx context.Context, manager Endpoint) (all cluster.Revocations, fresh bool) {
	ask := func(op string, result any) bool {
		reply, err := manager.Call(ctx, Call{Op: op})
		return err == nil && reply.Error == nil && json.Unmarshal(reply.Result, result) == nil && !reply.Stale
	}
	var names []RevokedName
	hasSerials, hasNames := ask(opRevoked.name, &all.Serials), ask(opRevokedNames.name, &names)
	slices.Sort(all.Serials)
	all.Names = each(names, func(n RevokedName) cluster.RevokedName { return cluster.ParseMark(n.Name, n.Mark) })
	return all, hasSerials && hasNames
}
