package admin

import (
	"causeway/internal/cluster"
)

// These types are the API's JSON, and what the commands print with --json.
// Fields may be added within a version, but never renamed or removed. No
// list is ever nil, so an empty one is [] and never null.

// Setting is one cluster-wide window, threshold or budget.
type Setting struct {
	Name    string `json:"name"`
	Value   string `json:"value"`
	Default string `json:"default"`
	Meaning string `json:"meaning"`
}

// Done answers a command that has been committed.
type Done struct {
	Epoch cluster.Epoch `json:"epoch"`
}
