package gateway

import (
	"context"
	"fmt"
	"sync"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// errUnlisted is the denial that only a volume which exists can give. A revoked credential is denied whatever it names.
var errUnlisted = fmt.Errorf("%w by the access lists", wire.Denied)

// lookUp returns the volume that has a name now, with its snapshot if one is named, and whether the caller may only read.
// The error is wire.NotFound, wire.Denied, or ctx's.
//
// A gateway cannot tell that it is behind. If it went by its own record, a client could get an old size, the
// name's former volume, or access that it has lost, and then be served by nodes that know better. So the leader
// says what the name stands for, and the answer waits until this gateway has heard the same.
func (g *Gateway) lookUp(ctx context.Context, name, snapshot string, who cluster.Caller) (_ *wire.LookedUp, readOnly bool, _ error) {
	for {
		news := g.news.Next()
		found, err := g.member.LookUp(ctx, wire.LookUp{Name: name, Snapshot: snapshot, Credential: who.Credential})
		if err != nil {
			return nil, false, err
		}
		read, write := found.Grants(who, cluster.Revocations{})
		v := g.volumeNamed(name)
		switch {
		case !read:
			return nil, false, errUnlisted
		case found.Snapshot.Name != snapshot:
			return nil, false, wire.NotFound
		case v != nil && v.Equal(&found.Volume):
			return &found, !write || snapshot != "", nil
		case !wait.Happens(ctx, news):
			return nil, false, ctx.Err()
		}
	}
}

// callers are the clients that are opening a volume, and are not yet listed anywhere else.
type callers struct {
	mu      sync.Mutex
	opening map[*string]string // an identity, and the volume's name
}

// add lists a client until done is called. That must come before its look-up: see manager/closed.go.
func (c *callers) add(identity, volume string) (done func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.opening == nil {
		c.opening = map[*string]string{}
	}
	c.opening[&identity] = volume
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.opening, &identity)
	}
}

func (c *callers) of(volume string) (identities []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for identity, name := range c.opening {
		if name == volume {
			identities = append(identities, *identity)
		}
	}
	return identities
}

// may returns what the caller may do with the volume, for all that this gateway has heard.
func (g *Gateway) may(who cluster.Caller, v *cluster.Volume) (read, write bool) {
	return v.Grants(who, g.member.View().Revoked)
}
