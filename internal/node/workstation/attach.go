// Package workstation turns the options of `causeway attach` into a process, on Linux, Windows or macOS.
package workstation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"causeway/internal/base/procs"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
	"causeway/internal/frontend"
	"causeway/internal/frontend/core"
	"causeway/internal/frontend/iscsi"
	"causeway/internal/gateway/attach"
	"causeway/internal/node/host"
	"causeway/internal/transport/link"
)

// Options say which volume to serve on a workstation, and where.
type Options struct {
	Cluster *config.Cluster
	Volume  string
	// Listen is unix:PATH, or a host and port on loopback.
	Listen string
	// ISCSI is a host and port on loopback. Either it or Listen may be empty.
	ISCSI string
	// AllowUsers are served on a port, besides root and this process's user. Each is a name or a number.
	AllowUsers []string
	// Gateway, if set, is the name of the first one to try.
	Gateway string
	// Deadline, if set, replaces the cluster's for this workstation's requests.
	Deadline time.Duration
	// Wait makes it keep trying to start while no gateway answers. Without it, a workstation that booted before the cluster gave up
	// after 15 s and never mounted (journal/design/workstation-units.md). It is off so that a wrong address in a shell is an error, not a
	// hang. Turn it on for whatever starts at boot, as the package's unit does.
	Wait bool
	Log  *slog.Logger
	// Version names this release to the gateways.
	Version string
	// Ready is called once clients can connect.
	Ready func()
}

// Attach serves one volume on a local socket until ctx ends.
func Attach(parent context.Context, o Options) error {
	if err := host.CheckProcessor(); err != nil {
		return err
	}
	listen, listenISCSI, err := o.listeners()
	if err != nil {
		return err
	}
	credentials, err := o.Cluster.Client()
	if err != nil {
		return err
	}
	tokens, err := tokenFile(cmp.Or(o.Listen, o.ISCSI))
	if err != nil {
		return err
	}
	earlier := servedBeside(tokens)
	if err := earlier.load(credentials); err != nil {
		return err
	}
	gateways, err := o.gateways()
	if err != nil {
		return err
	}
	governor := new(procs.Governor)
	l := link.New(link.Config{Self: credentials.Identity(), Network: link.TCP{}, Security: link.TLS(credentials), Procs: governor,
		Release: cluster.ThisRelease(o.Version), Log: o.Log})
	defer l.Close()
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	var started atomic.Pointer[attach.Attachment]
	go host.FollowRenewals(ctx, credentials, o.Cluster.ClientCredential, o.Log, func() {
		l.Reconnect()
		if a := started.Load(); a != nil {
			a.Renewed()
		}
	})
	if err := governor.Start(ctx); err != nil {
		return err
	}
	attachment, err := o.start(ctx, attach.Config{
		Link: l, Identity: credentials.Identity().Name, Volume: o.Volume, Cluster: o.Cluster.ID(), Gateways: gateways,
		Tokens: tokens, Exited: exited, SameProcess: sameProcess, ProcessKey: processKey,
		Heard: o.Cluster.Heard(credentials), Deadline: o.Deadline, Log: o.Log,
		Place:       o.place(),
		KeepDefault: func() error { return earlier.keepDefault(o.Listen, o.Volume) },
	})
	if ctx.Err() != nil && err != nil {
		return nil // it was stopped while it waited
	} else if err != nil {
		return err
	}
	defer attachment.Close()
	started.Store(attachment)
	if o.Cluster.ID() == 0 && len(gateways) > 1 {
		polling := link.New(link.Config{Self: credentials.Identity(), Network: link.TCP{}, Security: link.TLS(credentials), Log: slog.New(slog.DiscardHandler)})
		err := attachment.CheckSoleCluster(ctx, polling)
		polling.Close()
		if err != nil || ctx.Err() != nil {
			return err
		}
	}
	if o.Cluster.ID() == 0 {
		if err := keepToFirstCluster(o.Cluster.Dir(), credentials, attachment.Cluster()); err != nil {
			return err
		}
	}
	budget := core.NewBudget(o.Log)
	var frontEnds []host.FrontEnd
	for _, f := range []struct { // the socket comes last, since it is the sign of being ready
		open  opener
		serve func(context.Context, net.Listener) error
	}{
		{listenISCSI, (&iscsi.Server{Backend: attachment, Procs: governor, Budget: budget, Log: o.Log}).Serve},
		{listen, o.serveNBD(attachment, governor, budget)},
	} {
		if f.open == nil {
			continue
		}
		listener, err := f.open()
		if err != nil {
			return err
		}
		defer func() { _ = listener.Close() }()
		frontEnds = append(frontEnds, host.FrontEnd{Serve: f.serve, Listener: listener})
	}
	o.Ready()
	if err := attachment.Serve(ctx, func(ctx context.Context) error { return host.ServeAll(ctx, frontEnds) }); ctx.Err() == nil {
		return err
	}
	return nil
}

// start attaches. With Wait, only a gateway's refusal ends its attempts.
func (o Options) start(ctx context.Context, cfg attach.Config) (*attach.Attachment, error) {
	for logged := ""; ; {
		attachment, err := attach.Start(ctx, cfg)
		refused := errors.Is(err, frontend.ErrDenied) || errors.Is(err, frontend.ErrUnknownExport)
		if err == nil || refused || !o.Wait || !wait.Sleep(ctx, time.Second) {
			return attachment, err
		}
		if err.Error() != logged {
			o.Log.Warn("waiting to start", "reason", err)
			logged = err.Error()
		}
	}
}

// gateways puts the chosen one first. Without a choice they are shuffled, so that workstations spread out.
func (o Options) gateways() ([]cluster.Address, error) {
	list := config.Addresses(cluster.Gateway, o.Cluster.Gateways)
	rand.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	if o.Gateway != "" {
		i := slices.IndexFunc(list, func(g cluster.Address) bool { return g.Name == o.Gateway })
		if i < 0 {
			return nil, fmt.Errorf("cluster.toml lists no gateway %q: name one that it does, such as %s", o.Gateway, o.Cluster.Gateways[0].Name)
		}
		list[0], list[i] = list[i], list[0]
	}
	return list, nil
}

// opener opens a socket whose address has been checked.
type opener func() (net.Listener, error)

// listeners checks the addresses now, and returns the ways to open them later. One that is not wanted is nil.
func (o Options) listeners() (forNBD, forISCSI opener, err error) {
	if o.ISCSI != "" {
		forISCSI, err = o.port(o.ISCSI, "a port on loopback, like 127.0.0.1:3260")
	}
	if o.Listen != "" && err == nil {
		forNBD, err = o.listener()
	}
	return forNBD, forISCSI, err
}

func (o Options) port(address, wanted string) (opener, error) {
	hostPort := strings.TrimPrefix(address, "tcp:")
	if !tellsUsersApart(hostPort) || strings.HasSuffix(hostPort, ":0") {
		return nil, fmt.Errorf("cannot listen on %q: only this host's users can be told apart, so give %s", address, wanted)
	}
	restrict, err := host.OnlyUsers(o.AllowUsers, o.Log)
	return func() (net.Listener, error) {
		l, err := host.ListenTCP(hostPort)
		if err != nil {
			return nil, err
		}
		return restrict(l), nil
	}, err
}
