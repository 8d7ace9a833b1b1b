package chaos

import (
	"cmp"
	"context"

	"causeway/internal/cluster"
	"causeway/internal/testbed/history"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

// visit is one connection that sends one request at a time, and waits no longer than patience for anything.
type visit struct {
	*nbdclient.Client
	volume *history.Volume
	writer history.Writer
}

func beginVisit(ctx context.Context, dial load.Dialer, volume *history.Volume) (*visit, error) {
	return beginVisitTo(ctx, dial, volume, "")
}

// beginVisitTo takes an empty export for the volume with its host's tag.
func beginVisitTo(ctx context.Context, dial load.Dialer, volume *history.Volume, export string) (*visit, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	conn, err := dial(ctx)
	if err != nil {
		return nil, err
	}
	client, err := nbdclient.Connect(ctx, conn, cmp.Or(export, nbdclient.Tagged(volume.Name(), conn)), nbdclient.Options{})
	if err != nil {
		return nil, err
	}
	return &visit{client, volume, volume.NewWriter()}, nil
}

// send does a request of one block, without recording it.
func (v *visit) send(ctx context.Context, op load.Op, p []byte, offset int64) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	defer context.AfterFunc(ctx, v.Close)()
	return v.Do(&nbdclient.Request{Command: op, Offset: offset, Data: p})
}

// record reads or writes a block, into the volume's history, and returns its content.
func (v *visit) record(ctx context.Context, kind load.Op, offset int64) ([]byte, error) {
	var op history.Op
	p := make([]byte, cluster.BlockSize)
	if kind == load.Read {
		v.volume.Read(&op, p, offset)
	} else {
		v.volume.Write(&op, v.writer, p, offset)
	}
	err := v.send(ctx, kind, p, offset)
	op.End(err)
	return p, err
}

// leave disconnects in order.
func (v *visit) leave(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	v.Disconnect(ctx)
}
