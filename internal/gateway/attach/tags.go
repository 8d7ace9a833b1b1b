package attach

import (
	"context"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/frontend"
	"causeway/internal/gateway"
)

// On the socket a writer is a process. But a cache can outlast its process, as a saved guest's does, and only its tag tells
// of that. So the log lists a process's tags too, and a connection may write only if neither its process nor its tag is outdated.

// ListCache implements gateway.Lister.
func (a *Attachment) ListCache(ctx context.Context, q wire.Register) (wire.Registered, error) {
	found, err := a.ask(ctx, wire.Attach{List: &q})
	return found.Registered, err
}

// vetTag returns a process's writer once the log lists its new connection's tag. Otherwise it takes that connection from the writer.
func (a *Attachment) vetTag(ctx context.Context, w *gateway.Writer, name gateway.ExportName, client frontend.ClientInfo) (*gateway.Writer, error) {
	process := w.Request()
	tagged := cluster.Writer{Identity: cluster.Tagged(a.cfg.Identity, name.Tag), Token: process.Writer.Token}
	q := wire.Register{Volume: process.Volume, Shared: process.Shared, Writer: tagged, Plain: true, Lists: wire.ListTag}
	name.Describe(&q)
	a.program(tagged.Token).addTag(tagged.Identity) // first, or a claim by its other connection would outdate the tag
	connected, disconnect := context.WithCancel(a.running)
	client.Session.AfterEnd(disconnect)
	answer, err := gateway.ListCache(ctx, connected, a, q)
	refusal := answer.Refusal
	if err == nil && refusal == 0 {
		return w, nil
	}
	w.Withdraw(client.Session)
	switch {
	case err != nil:
		return nil, gateway.Unsettled(a.cfg.Volume)
	case refusal == wire.Crowded:
		return nil, refusal
	}
	return a.readOnly(client, refusal)
}

// addTag keeps the latest tags that a claim has room for. Its writes outdate any others, which is the safe side.
func (p *program) addTag(identity string) {
	p.a.mu.Lock()
	defer p.a.mu.Unlock()
	if !slices.Contains(p.tags, identity) {
		kept := p.tags[max(len(p.tags)+1-wire.MaxTags, 0):]
		p.tags = append(slices.Clone(kept), identity)
	}
}

func (p *program) allTags() []string {
	p.a.mu.Lock()
	defer p.a.mu.Unlock()
	return p.tags
}
