package attach

import (
	"context"
	"slices"
	"sync/atomic"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/frontend"
	"causeway/internal/gateway"
	"causeway/internal/transport/timing"
)

// The log has a copy of the token file, so that a process which is outdated here is so on every socket of this host.
// owners/host_processes.go has the rule.

// hostName returns the name by which every attach of this host knows a process.
func (a *Attachment) hostName(process frontend.Process) cluster.Nonce {
	return gateway.NonceFor(a.cfg.Tokens.Boot + " " + a.cfg.ProcessKey(process))
}

// listedName returns the hostName of a program that may come to own its volume. It is zero until the log has listed this socket.
func (p *program) listedName() cluster.Nonce {
	l, q := &p.a.listing, p.Request()
	if q.Plain || q.Shared || l.lastFor.Load() == nil && l.done.Load() == nil {
		return 0
	}
	return p.a.hostName(p.process)
}

// runsElsewhere reports whether an owner is another process of this host, which has not exited. It may use another socket.
func (a *Attachment) runsElsewhere(owner *wire.HostProcess, connecting frontend.Process) bool {
	return owner != nil && a.isLocal(owner) && owner.Name != a.hostName(connecting) && !a.cfg.Exited(frontend.Process(owner.Local))
}

// listing is what an attach remembers of giving the log its token file.
type listing struct {
	// copies counts the readings of the file, and missed the handshakes whose gateway offered no listing.
	copies, missed atomic.Uint64
	// done is what the heartbeat has last listed it for, and busy is set while it does.
	done atomic.Pointer[listedFor]
	busy atomic.Bool
	// lastFor is the volume of the last handshake that was listed, and exited is for wire.TokenFile.Exited.
	lastFor atomic.Pointer[cluster.Volume]
	exited  atomic.Pointer[[]cluster.Nonce]
}

type listedFor struct {
	volume   cluster.VolumeID
	restored cluster.Epoch
	missed   uint64
}

// listProcesses gives the log the token file. Unless connecting is empty, the log vets that process.
func (a *Attachment) listProcesses(ctx context.Context, v *cluster.Volume, connecting frontend.Process) (wire.Registered, error) {
	q := wire.Register{Volume: v.ID, Shared: v.Shared, Lists: wire.ListProcesses}
	q.File.FileCopy = wire.FileCopy{Place: a.cfg.Place, Attach: a.process, Number: a.listing.copies.Add(1)} // before the file is read
	q.File.Host = gateway.NonceFor(a.cfg.Tokens.Boot)
	if exited := a.listing.exited.Swap(nil); exited != nil {
		q.File.Exited = *exited
	}
	list, err := a.tokens.of(v.ID)
	if err != nil || len(list) == 0 {
		return wire.Registered{}, err
	}
	if connecting != "" {
		q.Process = a.hostName(connecting)
	}
	for _, k := range list {
		q.File.Newest = max(q.File.Newest, k.Generation)
		if k.Process != "" && k.concerns(v) && (a.tokenOf(connecting)(k) || !a.cfg.Exited(k.Process)) {
			q.File.Processes = append(q.File.Processes, wire.HostProcess{Name: a.hostName(k.Process), Token: k.Token, Generation: k.Generation, Local: string(k.Process)})
		}
	}
	answer, err := a.ListCache(ctx, q)
	if err == nil && connecting != "" {
		a.listing.lastFor.Store(new(*v))
	}
	a.noteExits(answer.Neighbours)
	return answer, err
}

// noteExits keeps the names of those that have ended for the next copy of the file.
func (a *Attachment) noteExits(neighbours []wire.HostProcess) {
	var exited []cluster.Nonce
	for _, p := range neighbours {
		if a.isLocal(&p) && a.cfg.Exited(frontend.Process(p.Local)) {
			exited = append(exited, p.Name)
		}
	}
	a.listing.exited.Store(&exited)
}

// isLocal reports whether a listed process is of this start of this host.
func (a *Attachment) isLocal(p *wire.HostProcess) bool {
	return a.hostName(frontend.Process(p.Local)) == p.Name
}

// listExits comes as the attach stops. Its socket may never be used again, and its processes would fill the log's list.
func (a *Attachment) listExits() {
	v := a.listing.lastFor.Load()
	if v == nil || v.ID != a.remote.Named() {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*gateway.AskNextAfter)
	defer cancel()
	_, _ = a.listProcesses(ctx, v, "") // another socket of this host then reports them
}

// vetProcess returns the log's refusal of a process that has just been given a token. Its client has yet to read.
func (a *Attachment) vetProcess(ctx context.Context, found *wire.Attached, process frontend.Process, w *gateway.Writer) (wire.Refusal, error) {
	if !found.ListsProcesses {
		a.listing.missed.Add(1)
		return 0, nil
	}
	ctx, cancel := context.WithTimeout(ctx, gateway.OpenWait)
	defer cancel()
	answer, err := a.listProcesses(ctx, &found.Volume, process)
	refusal := answer.Refusal
	if p := a.program(w.Request().Writer.Token); p != nil && answer.Moves && refusal == 0 {
		p.moved.Store(true)
	}
	switch {
	case err != nil:
		return 0, gateway.Unsettled(a.cfg.Volume)
	case refusal == wire.Crowded:
		return 0, refusal
	}
	return refusal, nil
}

// listForeignReader comes before a process reads this volume, if its token is of another name and so has not been listed here.
func (a *Attachment) listForeignReader(ctx context.Context, found *wire.Attached, process frontend.Process) error {
	v := &found.Volume
	list, err := a.tokens.of(v.ID)
	if err != nil || !slices.ContainsFunc(list, func(k token) bool { return a.tokenOf(process)(k) && !k.concerns(v) }) {
		return nil // a file that cannot be read is not listed at all
	}
	if err := a.changeTokens(v.ID, func(list []token) []token { return concerningAll(list, a.tokenOf(process)) }); err != nil {
		return err
	}
	a.listing.missed.Add(1) // so that the heartbeat lists it, if this cannot
	if !found.ListsProcesses || found.ReadOnly {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, gateway.OpenWait)
	defer cancel()
	_, err = a.listProcesses(ctx, v, "")
	return err
}

// keepListed takes a heartbeat's answer. It covers the processes that connected before the log could list them, or that a restore has lost.
func (a *Attachment) keepListed(ctx context.Context, found *wire.Attached) {
	l := &a.listing
	now, done := listedFor{found.Volume.ID, found.Restored, l.missed.Load()}, l.done.Load()
	if !found.ListsProcesses || !found.HearsLeader || done != nil && *done == now || l.busy.Swap(true) {
		return
	}
	a.remote.Go(func() {
		defer l.busy.Store(false)
		ctx, cancel := context.WithTimeout(ctx, timing.Retry)
		defer cancel()
		if _, err := a.listProcesses(ctx, &found.Volume, ""); err == nil {
			l.done.Store(&now)
		}
	})
}
