package admin

import (
	"context"
	"slices"
	"sync"

	"causeway/internal/control/manager"
)

var opSilent = op[named, []string]{"silent-servers", question}

// SilentServers asks one server, or with "" each that has copies, to answer now, and names those that do not.
// Status cannot tell: it goes by reports, and a server's last one stays fresh for a while after it has stopped.
func (c *Client) SilentServers(ctx context.Context, server string) ([]string, error) {
	return do(ctx, c, opSilent, named{server})
}

// A server that has restarted also counts as silent until it has reported, so that a later status speaks of this process.
func (s *Service) silentServers(ctx context.Context, _ Call, which named) (_ []string, err error) {
	answered := map[string]*bool{}
	s.manager.Inspect(func(e manager.Evidence) {
		if which.Name != "" {
			_, err = findServer(e.State, which.Name)
		}
		for _, n := range e.State.Nodes() {
			if !n.Removed && (n.Name == which.Name || which.Name == "" && e.State.Load(n.ID).Copies > 0) {
				answered[n.Name] = new(bool)
			}
		}
	})
	if err != nil {
		return nil, err
	}
	var asking sync.WaitGroup
	for name, ok := range answered {
		asking.Go(func() {
			_, err := s.manager.Holdings(ctx, name, nil)
			*ok = err == nil
		})
	}
	asking.Wait()
	silent := []string{}
	s.manager.Inspect(func(e manager.Evidence) {
		for name, ok := range answered {
			if n := e.State.Named(name); n != nil {
				if report, _ := e.Matrix.Latest(n.ID); !*ok || report == nil || report.Joined != n.Joined {
					silent = append(silent, name)
				}
			}
		}
	})
	slices.SortFunc(silent, compareNames)
	return silent, nil
}
