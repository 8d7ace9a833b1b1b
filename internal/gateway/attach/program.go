package attach

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/frontend"
	"causeway/internal/gateway"
	"causeway/internal/transport/timing"
)

// endedKept is how many writers that have ended an attach still answers for.
const endedKept = 16

// errUnknownProcess is why a client of a Unix socket may need a tag. The manual promises such clients that they are told apart without one.
var errUnknownProcess = errors.New("this attach cannot tell the client's process from others, since it is in another PID namespace and Linux is older than 6.9: run both in one namespace, or open VOLUME/TAG")

var errRestored = errors.New("the managers were restored, so its connection was closed: it must connect again")

// program is a writer behind an attach, and its registry.
//
// On a Unix socket it is one local process, which is known again when it reconnects, by a stored token. On a
// shared volume, all processes with no tag have the same one. On a port nothing tells who has connected, so each
// connection is a plain client, as on a gateway, and the log remembers it by its identity.
type program struct {
	*gateway.Writer
	a       *Attachment
	process frontend.Process
	// exited is set once its process has ended. Its connections may live on, as the kernel's do.
	exited atomic.Bool
	// moved is set if its process has come from another socket, and so may have a cache though it opens nothing here.
	moved atomic.Bool
	// recorded is the caller that the log was last given for it.
	recorded atomic.Pointer[cluster.Caller]
	// restored is wire.Attached.Restored as of its last registration.
	restored atomic.Uint64
	// tags are as in wire.Own. The attachment's mu guards them.
	tags []string
	// siblings are those of its wire.Registered.Beside that are behind this attach. They are set in its handshake.
	siblings map[cluster.Nonce]*gateway.Writer
}

// watchExits runs until ctx ends. Where /proc hides other users' processes and Linux is older than 6.9, a process
// is named by its ID alone. A later one with that ID must not join the writer of a mounted file system.
func (a *Attachment) watchExits(ctx context.Context) {
	for wait.Sleep(ctx, timing.Beat) {
		for _, p := range a.allPrograms() {
			if p.process != "" && !wait.Happened(p.Ended()) && !p.exited.Load() {
				p.exited.Store(a.cfg.Exited(p.process))
			}
		}
		for _, q := range a.exits.take(a.cfg.Exited) {
			a.remote.Go(func() { _ = a.Leave(ctx, q) }) // otherwise it counts as a lost connection
		}
	}
}

// isPlain reports whether a connection is a writer of its own, as at a gateway. On a shared volume's socket one with
// a tag is: its client may come from a port or a gateway, or go there, and only its tag goes with it.
func isPlain(v *cluster.Volume, name gateway.ExportName, client frontend.ClientInfo) bool {
	if v.Shared && client.Local {
		return name.Tag != ""
	}
	return client.Process == ""
}

// writerFor returns a new connection's writer, or nil for a client that may only read.
func (a *Attachment) writerFor(ctx context.Context, v cluster.Volume, name gateway.ExportName, client frontend.ClientInfo) (*gateway.Writer, error) {
	return a.remote.Pace(ctx, v.ID, name.Tag, client.Process, func() (*gateway.Writer, error) { return a.openProgram(ctx, v, name, client) })
}

func (a *Attachment) openProgram(ctx context.Context, v cluster.Volume, name gateway.ExportName, client frontend.ClientInfo) (*gateway.Writer, error) {
	ctx, cancel := context.WithTimeout(ctx, gateway.OpenWait)
	defer cancel()
	if !a.awaitSiblings(ctx, &v, name, client) || a.turn.Acquire(ctx, 1) != nil {
		return nil, gateway.Unsettled(v.Name)
	}
	defer a.turn.Release(1)
	p := &program{a: a, process: client.Process}
	q := wire.Register{Volume: v.ID, Shared: v.Shared, Writer: cluster.Writer{Identity: a.cfg.Identity, Token: cluster.NewNonce(), Attach: true}}
	q.Boot = gateway.NonceFor(a.cfg.Tokens.Boot)
	if v.Shared && client.Local {
		p.process = ""
		list, err := a.tokens.of(v.ID)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(list, func(k token) bool { return k.outdatedOn(&v) && a.tokenOf(client.Process)(k) }) {
			return a.readOnly(client, wire.Outdated)
		}
	}
	if isPlain(&v, name, client) {
		q.Plain = true
		name.Describe(&q)
		q.Writer.Identity = a.remote.IdentityOf(name)
	}
	if q.Plain && client.Local && name.Tag == "" {
		return a.readOnly(client, errUnknownProcess)
	}
	if q.Reinstates {
		q.Fence = a.givenUp(ctx, q)
	}
	for {
		other, same := a.inTheWay(v.ID, p.process, q.Plain)
		if other == nil {
			break
		}
		if slices.Contains(q.Fence, other.Identity().Generation) {
			break
		}
		if other.givenUpBy(ctx, q.Writer) {
			q.Fence = append(q.Fence, other.Identity().Generation)
			break
		}
		if same && !other.AwaitClosed(ctx) {
			return nil, gateway.Unsettled(v.Name)
		}
		if other.Life(ctx, true) == wire.Alive {
			if !same { // only the log knows whether the volume has since been taken from it
				q.Rival = other.Request().Writer.Token
				break
			}
			joined, refusal := other.Join(client.Session)
			if joined && v.Shared {
				other.noteProcess(client)
				return other.SettleTwins(ctx, client.Session)
			} else if joined {
				return other.Writer, nil
			} else if refusal != 0 {
				return a.readOnly(client, refusal)
			}
		}
		if !wait.Happens(ctx, other.Left()) {
			return nil, gateway.Unsettled(v.Name)
		}
	}
	if !q.Plain {
		q.Writer.Incarnation = cluster.NewNonce()
		outdated, err := a.resume(p.process, &q)
		if err != nil {
			return nil, err
		} else if outdated {
			return a.readOnly(client, wire.Outdated)
		}
	}
	a.addProgram(v, client.Session, p, q)
	p.Cacheless = client.Cacheless
	if p.isSharedSocket() {
		p.noteProcess(client)
	}
	return p.Open(ctx, client.Session, name.Own)
}

// noteProcess names a client of a shared volume's socket as any other attach of this host would.
func (p *program) noteProcess(client frontend.ClientInfo) {
	if client.Process != "" {
		p.NoteProcess(client.Session, client.Process, p.a.hostName(client.Process))
	}
}

// givenUp returns the generations of an initiator's earlier sessions that answer nothing. A gateway cannot find that out.
func (a *Attachment) givenUp(ctx context.Context, q wire.Register) []cluster.Generation {
	programs := a.allPrograms()
	silent := make([]cluster.Generation, len(programs))
	var asking sync.WaitGroup
	for i, p := range programs {
		asking.Go(func() {
			if p.Request().Volume == q.Volume && p.givenUpBy(ctx, q.Writer) {
				silent[i] = p.Identity().Generation
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(silent, func(g cluster.Generation) bool { return g == 0 })
}

// givenUpBy reports whether a program may be a new connection's client, and answers nothing. A relay can
// hide its close even on loopback. As on a gateway, a wrong guess costs it only a new generation.
func (p *program) givenUpBy(ctx context.Context, next cluster.Writer) bool {
	sessions, q := p.Connections(), p.Request()
	mayBeItsClient := q.Plain && len(sessions) == 1 && q.Writer.MayReturnAs(next)
	return mayBeItsClient && sessions[0].Probe(ctx, false) == frontend.Silent
}

// inTheWay returns a program that a new connection must join, if it is the same, or else yield to while that is the owner.
func (a *Attachment) inTheWay(v cluster.VolumeID, process frontend.Process, plain bool) (other *program, same bool) {
	for _, p := range a.allPrograms() {
		if p.Request().Volume != v || wait.Happened(p.Left()) {
			continue
		}
		is := p.Standing()
		switch {
		case is.Refused && p.Request().Shared: // other processes keep it open, and the log may have readmitted this host
		case !plain && !p.Request().Plain && p.process == process && !p.exited.Load():
			return p, true
		case is.Writing && !is.Refused && !p.Request().Shared:
			other = p
		}
	}
	return other, false
}

// resume makes a registration go on from a process's token, if it has one. It also has the
// log fence the other stored generations that have no program here: those ended with an earlier attach.
func (a *Attachment) resume(process frontend.Process, q *wire.Register) (outdated bool, err error) {
	list, err := a.tokens.of(q.Volume)
	for _, k := range list {
		same := a.tokenOf(process)(k)
		if same {
			q.Writer.Token, q.Since, outdated = k.Token, k.Generation, k.Outdated
		}
		if same || a.program(k.Token) == nil {
			q.Fence = append(q.Fence, k.Generation)
		}
	}
	return outdated, err
}

func (a *Attachment) readOnly(client frontend.ClientInfo, why error) (*gateway.Writer, error) {
	a.cfg.Log.Warn("gave a client a read-only export", "volume", a.cfg.Volume, "process", client.Process, "reason", why)
	return nil, nil
}

func (a *Attachment) addProgram(v cluster.Volume, s frontend.Session, p *program, q wire.Register) {
	p.Writer = a.remote.NewWriter(v, q, p, s)
	p.Forget = func() {
		p.siblings = nil // or each would keep all the earlier ones in memory
		a.forgetPrograms()
	}
	if !q.Plain {
		p.Uncached, p.Cached = p.dropToken, p.mayBeCached
	}
	a.mu.Lock()
	a.programs = append(a.programs, p)
	a.mu.Unlock()
}

// program returns the latest with a token, or nil.
func (a *Attachment) program(token cluster.Nonce) *program {
	for _, p := range slices.Backward(a.allPrograms()) {
		if p.Request().Writer.Token == token {
			return p
		}
	}
	return nil
}

func (a *Attachment) allPrograms() []*program {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Clone(a.programs)
}

func (a *Attachment) forgetPrograms() {
	a.mu.Lock()
	defer a.mu.Unlock()
	spare := len(a.programs) - endedKept
	a.programs = slices.DeleteFunc(a.programs, func(p *program) bool {
		spare--
		return spare >= 0 && wait.Happened(p.Left())
	})
}

// Register implements gateway.Registry. A new generation is stored before it is used, and
// stays until its process ends: until then that may rely on what it has read.
func (p *program) Register(ctx context.Context, q wire.Register) (wire.Registered, error) {
	found, err := p.a.ask(ctx, wire.Attach{Register: &q})
	p.noteRecorded(found, err)
	if err == nil {
		err = p.hangUpIfRestored(q, found)
		p.restored.Store(uint64(found.Restored))
	}
	if err == nil && q.Since == 0 {
		p.countSiblings(found.Registered.Beside)
	}
	if err != nil || q.Plain || found.Registered.Generation == 0 {
		return found.Registered, err
	}
	owner := found.Registered.OwnerToken
	if owner != q.Writer.Token && (p.a.stillRuns(q.Volume, owner) || p.a.runsElsewhere(found.Registered.OwnerProcess, p.process)) {
		return found.Registered, wire.Owned
	}
	return found.Registered, p.a.changeTokens(p.Request().Volume, func(list []token) []token {
		return p.a.withToken(list, token{Process: p.process, Token: q.Writer.Token, Generation: found.Registered.Generation})
	})
}

// stillRuns reports whether a token is that of a process which has not exited. To the log, any process of a socket may take the
// place of an owner that has lost its connection. But one that runs may return with writes in its cache.
func (a *Attachment) stillRuns(volume cluster.VolumeID, owner cluster.Nonce) bool {
	list, _ := a.tokens.of(volume) // storing the new token then fails too
	return slices.ContainsFunc(list, func(k token) bool { return k.Token == owner && !a.cfg.Exited(k.Process) })
}

// hangUpIfRestored ends a plain connection if a restore has cost it its generation. A gateway's connections end
// as it restarts, but here the client would never learn that it must connect again. The log vets its return, as after any lost connection.
//
// A client whose return would be refused keeps its connection, and can still read. QEMU would hold every request while it tried to come back.
func (p *program) hangUpIfRestored(q wire.Register, found wire.Attached) error {
	fenced := q.Since != 0 && found.Registered.Refusal == wire.Outdated && uint64(found.Restored) > p.restored.Load()
	if !fenced || !found.Registered.MayReturn {
		return nil
	}
	for _, s := range p.Connections() {
		s.HangUp()
	}
	return errRestored
}

// noteEnded makes a shared volume's socket ask for a new generation before its next write, if a release, a restore or the like has fenced its last.
// That write would be refused otherwise, and on a shared volume not every refused write can be repeated. The log still decides whether it goes on.
func (p *program) noteEnded(volume cluster.VolumeID, ended cluster.Generation) {
	if p.isSharedSocket() && volume == p.Request().Volume {
		p.NoteFencedUpTo(ended)
	}
}

// withToken gives a process a token in place of its last, and drops those of the processes that have ended.
func (a *Attachment) withToken(list []token, next token) []token {
	return append(slices.DeleteFunc(list, func(k token) bool {
		return a.tokenOf(next.Process)(k) || a.cfg.Exited(k.Process) && !a.connected(k.Token)
	}), next)
}

func (a *Attachment) tokenOf(process frontend.Process) func(token) bool {
	return func(k token) bool { return a.cfg.SameProcess(k.Process, process) }
}

// mayBeCached reports whether a connection that was lost may yet return. A process can have several uses
// for one volume, so its new connection counts as that return only once it has written, as a plain client's does.
func (p *program) mayBeCached() bool {
	if p.Request().Shared {
		return p.a.remembersSharedWriters(p.Request().Volume)
	}
	return p.Standing().Away
}

// Own implements gateway.Registry.
func (p *program) Own(ctx context.Context, q wire.Own) (wire.Owning, error) {
	q.Tags, q.Process = p.allTags(), p.listedName()
	found, err := p.a.ask(ctx, wire.Attach{Own: &q})
	p.noteRecorded(found, err)
	return found.Owning, err
}

func (a *Attachment) connected(token cluster.Nonce) bool {
	p := a.program(token)
	return p != nil && !wait.Happened(p.Ended())
}

// changeTokens does nothing while another volume has the name: the file is then that one's.
func (a *Attachment) changeTokens(volume cluster.VolumeID, f func([]token) []token) error {
	if volume != a.remote.Named() {
		return wire.NotFound
	}
	return a.tokens.change(volume, f)
}

// dropToken forgets a process that has no cache. One that has disconnected cleanly may have, unless the volume is shared.
func (p *program) dropToken(unopened bool) {
	if p.Request().Shared || unopened && !p.moved.Load() {
		p.a.tidyTokens(p.Request().Volume, func(list []token) []token {
			return slices.DeleteFunc(list, func(k token) bool { return k.Token == p.Request().Writer.Token })
		})
	}
}

// tidyTokens is changeTokens for a client's end. It is safe for that to fail.
func (a *Attachment) tidyTokens(volume cluster.VolumeID, f func([]token) []token) {
	err := a.changeTokens(volume, f)
	if err != nil && !errors.Is(err, wire.NotFound) {
		a.cfg.Log.Warn("cannot forget a client that has disconnected", "volume", a.cfg.Volume, "error", err)
	}
}
