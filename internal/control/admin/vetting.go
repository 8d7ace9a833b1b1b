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
// client sends a manager anything, it looks in its own directory, and asks the other managers that it lists. One word against a manager
// is enough: a liar can thus stop commands, with an error that names it. vouching.go keeps it from having one succeed.
// The directory keeps what each manager last said, so that word stands while its manager is silent.

const (
	// othersWait bounds the wait for the others. Some calls must work while those are down, so their silence stops none from being sent.
	othersWait = time.Second
	// dissentWait is how much longer the rest get once most are in favour. Those may all be revoked.
	dissentWait = 300 * time.Millisecond
	// vettedFor spares a burst of connections the same questions.
	vettedFor = 5 * time.Second
)

// vetting checks managers' credentials for a client.
type vetting struct {
	file   *config.Cluster
	saved  config.Heard
	others []remote // as file.Managers; only the directory vets these
	passed sync.Map // from a serial number to when it last did
	// vouchedFor has the serial numbers of those that are believed.
	vouchedFor sync.Map
}

func (v *vetting) byDirectory(_ context.Context, _ string, shown cluster.Credential) error {
	if record := v.file.Revocations().Against(shown); record != "" {
		return fmt.Errorf("the credential of %s is revoked, as %s says: take that manager out of cluster.toml, or give it a new one", shown.Name, record)
	}
	return nil
}

func (v *vetting) byAll(ctx context.Context, addr string, shown cluster.Credential) error {
	if err := v.byDirectory(ctx, addr, shown); err != nil {
		return err
	}
	if at, ok := v.passed.Load(shown.Serial); ok && time.Since(at.(time.Time)) < vettedFor {
		return nil
	}
	if accuser := v.findAccuser(ctx, addr, shown); accuser != "" {
		return accusation(accuser, shown)
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := v.bySaved(shown); err != nil {
		return err
	}
	v.passed.Store(shown.Serial, time.Now())
	return nil
}

func (v *vetting) bySaved(shown cluster.Credential) error {
	for _, other := range v.others {
		if v.saved.Recall(v.file.ID(), other.name).Covers(shown) {
			return fmt.Errorf("%w (its word is in %s)", accusation(other.name, shown), v.saved.Path(v.file.ID(), other.name))
		}
	}
	return nil
}

// save keeps a manager's list. Only a leader's can take anything off it.
func (v *vetting) save(witness string, list cluster.Revocations, isLeaders bool) {
	if witness == "" {
		return
	}
	if !isLeaders {
		list = list.With(v.saved.Recall(v.file.ID(), witness))
	}
	_ = v.saved.Keep(v.file.ID(), witness, list) // a directory may be read-only, and its commands must work
}

// findAccuser returns a manager that knows a credential to be revoked. It asks the holder too, for a list to save.
func (v *vetting) findAccuser(ctx context.Context, addr string, shown cluster.Credential) string {
	ctx, cancel := context.WithTimeout(ctx, othersWait)
	defer cancel()
	testimonies, asked := make(chan testimony, len(v.others)), 0
	for place, other := range v.others {
		if other.addr != addr || len(v.others) > 1 {
			asked++
			go func() { testimonies <- v.hear(ctx, place, shown) }()
		}
	}
	for inFavour := 1; asked > 0; asked-- {
		t := <-testimonies
		if t.stance == accuses {
			return v.others[t.place].name
		}
		inFavour += one(t.stance == vouches && v.others[t.place].addr != addr)
		if inFavour > len(v.others)/2 {
			time.AfterFunc(dissentWait, cancel)
		}
	}
	return ""
}

func accusation(accuser string, shown cluster.Credential) error {
	return fmt.Errorf("%s says that the credential of %s is revoked: take the revoked manager out of cluster.toml, or give it a new one", accuser, shown.Name)
}

// hear asks the manager at one place in the file what is revoked. A stale list is true as far as it goes.
func (v *vetting) hear(ctx context.Context, place int, shown cluster.Credential) testimony {
	var last Reply
	ask := func(op string, result any) (fresh bool) {
		var err error
		last, err = v.others[place].Call(ctx, Call{Op: op})
		return err == nil && last.Error == nil && json.Unmarshal(last.Result, result) == nil && !last.Stale
	}
	var all cluster.Revocations
	var names []RevokedName
	hasSerials, hasNames := ask(opRevoked.name, &all.Serials), ask(opRevokedNames.name, &names)
	slices.Sort(all.Serials)
	all.Names = each(names, func(n RevokedName) cluster.RevokedName { return cluster.ParseMark(n.Name, n.Mark) })

	v.save(last.shown.Name, all, hasSerials && hasNames)

	t := testimony{place: place, by: last.shown.Name}
	switch {
	case all.Covers(shown):
		t.stance = accuses
	case hasSerials && hasNames && v.bySaved(last.shown) == nil:
		t.stance = vouches
	case last.standing == unjoined || last.standing == foreign:
		t.stance = abstains
	case last.Error != nil && *last.Error == errRestoring:
		t.stance = cannotKnow
	}
	return t
}
