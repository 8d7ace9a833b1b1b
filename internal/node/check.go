package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/server"
	"causeway/internal/transport/link"
)

// checkWait bounds each of the questions that a check asks.
const checkWait = time.Second

// ErrNoManager means that CheckRack could not ask.
var ErrNoManager = errors.New("no manager answered")

// CheckRack asks the managers whether they would admit a server with its credential, rack,
// address and directory. It joins nothing, and leaves the server's running process alone.
func CheckRack(ctx context.Context, settings *config.Node) error {
	directory, err := server.CheckDirectory(disk.OS(settings.Dir), settings.Self.Name)
	if err != nil {
		return settings.Blame("dir", err)
	}
	err = askAboutRack(ctx, settings, directory)
	if errors.Is(err, ErrNoManager) && isTurnedAway(ctx, settings) {
		return settings.Blame("credential", fmt.Errorf("the managers hang up on it, as they do once it is revoked: "+
			"see `causeway credential revoked`, and run `causeway credential renew %s`", settings.Credentials.Identity().Name))
	}
	return err
}

func askAboutRack(ctx context.Context, settings *config.Node, directory *wire.CheckedDisk) error {
	ctx, cancel := context.WithTimeout(ctx, checkWait)
	defer cancel()
	l := link.New(link.Config{Self: settings.Credentials.Identity(), Network: link.TCP{Source: settings.SourceIP},
		Security: link.TLS(settings.Credentials), Bays: settings.HasBays(), Log: slog.New(slog.DiscardHandler)})
	defer l.Close()
	if settings.HasBays() {
		l = l.OpenBay(settings.Bay(), 0)
	}
	managers := config.Addresses(cluster.Manager, settings.Managers)
	l.Learn(managers...)
	site := wire.Site{Address: settings.Self, Kernel: nameKernel(), System: nameSystem(settings)}
	check := wire.Check{Site: site, Disk: directory}
	refusals := make(chan string, len(managers))
	for _, m := range managers {
		go func() {
			// A manager would take a connection on the main lane for the running process's.
			if refusal, err := link.Ask[wire.Check, string](ctx, l.Peer(m.Name, link.Bulk), wire.KindCheckRack, check); err == nil {
				refusals <- refusal
			}
		}()
	}
	select {
	case <-ctx.Done():
		return ErrNoManager
	case refusal := <-refusals:
		switch {
		case refusal == "":
			return nil
		case strings.Contains(refusal, " rack "):
			return settings.Blame("rack", errors.New(refusal))
		}
		return errors.New(refusal)
	}
}

// isTurnedAway reports whether a manager hangs up once it has seen the credential. With any that it takes, it waits for a hello.
func isTurnedAway(ctx context.Context, settings *config.Node) bool {
	var asking sync.WaitGroup
	var hungUp atomic.Bool
	for _, m := range config.Addresses(cluster.Manager, settings.Managers) {
		asking.Go(func() {
			conn, _, err := meet(ctx, settings, m.Addr, m.Identity)
			if err != nil {
				return
			}
			defer func() { _ = conn.Close() }()
			_, err = conn.Read(make([]byte, 1))
			if errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) {
				hungUp.Store(true)
			}
		})
	}
	asking.Wait()
	return hungUp.Load()
}

// meet exchanges certificates with the node at an address. The connection lasts for checkWait.
func meet(ctx context.Context, settings *config.Node, address string, want cluster.Identity) (net.Conn, cluster.Credential, error) {
	ctx, cancel := context.WithTimeout(ctx, checkWait)
	defer cancel()
	raw, err := link.TCP{Source: settings.SourceIP}.Dial(ctx, address)
	if err != nil {
		return nil, cluster.Credential{}, err
	}
	_ = raw.SetDeadline(time.Now().Add(checkWait)) // it fails only once closed
	conn, shown, err := link.TLS(settings.Credentials).Client(raw, want)
	if err != nil {
		_ = raw.Close()
	}
	return conn, shown, err
}
