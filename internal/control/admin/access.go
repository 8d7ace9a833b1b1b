package admin

import "context"

// Access is a volume's lists of who may read and who may write.
type Access struct {
	Name    string   `json:"name"`
	Readers []string `json:"readers"`
	Writers []string `json:"writers"`
	// Force allows a change that may cut off a connected writer.
	Force bool `json:"force"`
}

// AccessEdit changes single entries of a volume's lists. An entry that is added to one leaves the other.
type AccessEdit struct {
	Name       string   `json:"name"`
	AddReaders []string `json:"add_readers"`
	AddWriters []string `json:"add_writers"`
	Remove     []string `json:"remove"`
	Force      bool     `json:"force"`
}

// SetAccess replaces both lists.
func (c *Client) SetAccess(ctx context.Context, a Access) (Volume, error) {
	return do(ctx, c, opSetAccess, a)
}

// EditAccess changes some entries, and leaves the others as they are.
func (c *Client) EditAccess(ctx context.Context, e AccessEdit) (Volume, error) {
	return do(ctx, c, opEditAccess, e)
}
