package admin

import (
	"context"

	"causeway/internal/cluster"
)

var (
	opStatus    = op[none, Status]{"status", question}
	opMatrix    = op[none, Matrix]{"matrix", question}
	opDecisions = op[DecisionFilter, []Decision]{"decisions", question}
	opExplain   = op[Done, Explanation]{"explain", question}
	opSettings  = op[none, []Setting]{"settings", question}
	opSet       = op[settingValues, Done]{"set", command}
)

// DecisionFilter chooses decisions. Its zero value chooses all that the log retains, but for brief drops.
type DecisionFilter struct {
	// Since leaves out that epoch and all before it.
	Since cluster.Epoch `json:"since"`
	// Last, unless zero, keeps only so many of the newest.
	Last int `json:"last"`
	// Changes asks for the units that each decision changed.
	Changes bool `json:"changes"`
	// All also asks for the drops of third copies that were undone within two seconds, and for their rejoins. Changes implies it.
	All bool `json:"all,omitempty"`
}

// Status returns the state of the cluster in brief.
func (c *Client) Status(ctx context.Context) (Status, error) { return do(ctx, c, opStatus, none{}) }

// Matrix returns the state of the links between servers and gateways.
func (c *Client) Matrix(ctx context.Context) (Matrix, error) { return do(ctx, c, opMatrix, none{}) }

// Decisions returns decisions, oldest first.
func (c *Client) Decisions(ctx context.Context, f DecisionFilter) ([]Decision, error) {
	return do(ctx, c, opDecisions, f)
}

// Explain returns an epoch's decision with its grounds.
func (c *Client) Explain(ctx context.Context, e cluster.Epoch) (Explanation, error) {
	return do(ctx, c, opExplain, Done{e})
}

// Settings returns the cluster-wide settings.
func (c *Client) Settings(ctx context.Context) ([]Setting, error) {
	return do(ctx, c, opSettings, none{})
}

// Set changes settings, all or none.
func (c *Client) Set(ctx context.Context, values map[string]string) (Done, error) {
	return do(ctx, c, opSet, values)
}
