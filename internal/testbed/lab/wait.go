package lab

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"causeway/internal/cluster"
)

const (
	pollEvery = 50 * time.Millisecond
	// joinPatience and healthPatience are how long Up waits without one more node getting there.
	joinPatience   = 60 * time.Second
	healthPatience = 10 * time.Second
)

// WaitJoined returns once each of the nodes has joined the cluster. It fails if one is stopped.
func (l *Lab) WaitJoined(ctx context.Context, nodes string) error {
	return l.await(ctx, nodes, "/joined", 0)
}

// WaitHealthy returns once each of the nodes has passed its health check. It fails if one is stopped.
func (l *Lab) WaitHealthy(ctx context.Context, nodes string) error {
	return l.await(ctx, nodes, "/healthz", 0)
}

// WaitAlive returns once each of the nodes has read its settings and opened its ports. It fails if one is stopped.
func (l *Lab) WaitAlive(ctx context.Context, nodes string) error {
	return l.await(ctx, nodes, "/livez", 0)
}

// WaitDown returns once the lab has stopped or ctx has ended.
func (l *Lab) WaitDown(ctx context.Context) {
	for ctx.Err() == nil {
		if lock, err := l.dir.lock(250 * time.Millisecond); !errors.Is(err, errLocked) {
			_ = lock.Close()
			return
		}
	}
}

// waitServing is strict with a new lab. A used one may hold faults that only
// an operator can repair, so it stays up for as long as some gateway has joined.
func (l *Lab) waitServing(ctx context.Context, fresh bool, warn func(string)) error {
	info, err := l.Info()
	if err != nil {
		return err
	}
	for _, w := range info.Warnings {
		warn(w)
	}
	joined := l.await(ctx, "all", "/joined", joinPatience)
	if err = joined; err == nil {
		err = l.await(ctx, "all", "/healthz", healthPatience)
	}
	if err == nil || ctx.Err() != nil || fresh && joined != nil {
		return err
	}
	if !slices.ContainsFunc(info.Nodes, func(n Node) bool { return n.Role == cluster.Gateway && probe(ctx, n, "/joined") == nil }) {
		return err
	}
	warn(err.Error())
	return nil
}

// await polls until each running node has answered path once, and then reports
// any that is stopped. Patience, if set, bounds the time without progress.
func (l *Lab) await(ctx context.Context, nodes, path string, patience time.Duration) error {
	done := map[string]bool{}
	for progress := time.Now(); ; time.Sleep(pollEvery) {
		chosen, err := l.Select(nodes)
		if err != nil {
			return err
		}
		var stopped error
		var waiting []Node
		for _, n := range chosen {
			if n.PID == 0 && stopped == nil {
				stopped = fmt.Errorf("%s is not running (%s): see %s", n.Name, lastLine(n.Log), n.Log)
			} else if n.PID != 0 && !done[n.Name] {
				waiting = append(waiting, n)
			}
		}
		var late error
		for i, err := range probeAll(ctx, waiting, path) {
			if n := waiting[i]; err == nil {
				done[n.Name], progress = true, time.Now()
			} else if late == nil {
				late = fmt.Errorf("%s is not ready (%w): see %s", n.Name, err, n.Log)
			}
		}
		if stopped != nil {
			patience = min(patience, healthPatience)
		}
		switch {
		case ctx.Err() != nil && late != nil:
			return fmt.Errorf("gave up waiting (%w): %w", context.Cause(ctx), late)
		case stopped != nil && (late == nil || time.Since(progress) > patience):
			return stopped
		case late == nil || patience > 0 && time.Since(progress) > patience:
			return late
		}
		time.Sleep(time.Duration(len(chosen)) * time.Millisecond) // leave a large lab its CPU
	}
}

func probeAll(ctx context.Context, nodes []Node, path string) []error {
	results := make([]error, len(nodes))
	var group errgroup.Group
	group.SetLimit(64)
	for i, n := range nodes {
		group.Go(func() error {
			results[i] = probe(ctx, n, path)
			return nil
		})
	}
	_ = group.Wait()
	return results
}

func probe(ctx context.Context, n Node, path string) error {
	q, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.Health+path, nil)
	if err != nil {
		return err
	}
	q.Close = true
	a, err := (&http.Client{Timeout: 2 * time.Second}).Do(q)
	if err != nil {
		return errors.New("it does not answer")
	}
	defer func() { _ = a.Body.Close() }()
	if a.StatusCode == http.StatusOK {
		return nil
	}
	text, _ := io.ReadAll(io.LimitReader(a.Body, 500))
	return errors.New(strings.TrimSpace(string(text)))
}

// lastLine returns the end of a log, where a node that gave up says why.
func lastLine(path string) string {
	f, err := os.Open(path)
	if err != nil {
		return "it has no log"
	}
	defer func() { _ = f.Close() }()
	_, _ = f.Seek(-2000, io.SeekEnd) // a shorter log is read whole
	tail, _ := io.ReadAll(f)
	tail = bytes.TrimSpace(tail)
	return "its log ends: " + strings.TrimPrefix(string(tail[bytes.LastIndexByte(tail, '\n')+1:]), "causeway: ")
}
