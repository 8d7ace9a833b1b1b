package admin

import (
	"cmp"
	"context"

	"causeway/internal/control/placement"
)

// CheckLists finds mistakes in access lists without giving them to a volume, for a command that does so only after long work.
func (c *Client) CheckLists(ctx context.Context, readers, writers []string) error {
	groups, err := c.Groups(ctx)
	if err != nil {
		return err
	}
	var names []string
	for _, g := range groups {
		names = append(names, g.Name)
	}
	return cmp.Or(checkNetworks(readers, writers), placement.CheckLists(names, readers, writers))
}
