package bench

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"causeway/internal/control/admin"
)

// stepLimit bounds each wait of a roll. It allows for a busy machine.
const stepLimit = 2 * time.Minute

// Roller restarts a lab's nodes by the steps and commands of docs/operations.md#upgrade.
type Roller struct {
	*Cluster
	// Binary runs the operator's commands.
	Binary string
	// WhileDown runs between each stop and the start that follows it.
	WhileDown func()
	// Back runs once a rack or a gateway has returned.
	Back func()
	// PlainClients counts, by gateway, the clients that a drain does not move.
	PlainClients map[string]int
}

// RollManagers restarts one manager at a time, the leader last.
func (r *Roller) RollManagers(ctx context.Context) error {
	status, err := r.Await(ctx, stepLimit, "a leader", func(s admin.Status) bool { return s.Leader != "" })
	if err != nil {
		return err
	}
	var followers []string
	for _, m := range status.Managers {
		if m.Name != status.Leader {
			followers = append(followers, m.Name)
		}
	}
	for _, manager := range append(followers, status.Leader) {
		if err := r.reboot(ctx, manager); err != nil {
			return err
		}
		if err := awaitNodes(ctx, r.Lab.WaitHealthy, manager); err != nil {
			return err
		}
	}
	return nil
}

// RollRack restarts a rack's servers together, in maintenance.
func (r *Roller) RollRack(ctx context.Context, rack string) error {
	if err := r.command(ctx, "maintenance on --rack "+rack); err != nil {
		return err
	}
	if err := r.reboot(ctx, rack); err != nil {
		return err
	}
	r.Back()
	return r.command(ctx, "maintenance off --rack "+rack)
}

// RollGateways drains, restarts and undrains one gateway at a time.
func (r *Roller) RollGateways(ctx context.Context) error {
	for _, g := range r.Gateways {
		// Without --no-wait, the drain would wait for the plain clients too.
		if err := r.command(ctx, "node drain --no-wait "+g.Name); err != nil {
			return err
		}
		if err := r.awaitAttachesGone(ctx, g.Name); err != nil {
			return err
		}
		if err := r.reboot(ctx, g.Name); err != nil {
			return err
		}
		if err := r.command(ctx, "node undrain "+g.Name); err != nil {
			return err
		}
		r.Back()
	}
	return nil
}

func (r *Roller) awaitAttachesGone(ctx context.Context, gateway string) error {
	_, err := r.Await(ctx, stepLimit, "attach to leave "+gateway, func(admin.Status) bool {
		nodes, _ := r.Admin.Nodes(ctx) // after an error, Await asks again
		return slices.ContainsFunc(nodes, func(n admin.Node) bool {
			return n.Name == gateway && (n.Clients == 0 || n.Clients == r.PlainClients[gateway])
		})
	})
	return err
}

func (r *Roller) reboot(ctx context.Context, nodes string) error {
	if err := r.Lab.Stop(nodes); err != nil {
		return err
	}
	r.WhileDown()
	if err := r.Lab.Start(nodes); err != nil {
		return err
	}
	return awaitNodes(ctx, r.Lab.WaitJoined, nodes)
}

func awaitNodes(ctx context.Context, wait func(context.Context, string) error, nodes string) error {
	ctx, cancel := context.WithTimeout(ctx, stepLimit)
	defer cancel()
	return wait(ctx, nodes)
}

func (r *Roller) command(ctx context.Context, line string) error {
	ctx, cancel := context.WithTimeout(ctx, stepLimit)
	defer cancel()
	out, err := child(ctx, r.Binary, append(strings.Fields(line), "--dir", r.Lab.Dir())...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("causeway %s (%w): %s", line, err, strings.TrimSpace(string(out)))
	}
	return nil
}
