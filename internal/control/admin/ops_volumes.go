package admin

import (
	"context"
)

var (
	opNotableUnits = op[named, []Unit]{"notable-units", question}
	opPlacement    = op[named, []Unit]{"placement", question}
	opVolumes      = op[none, []Volume]{"volumes", question}
	opVolume       = op[named, Volume]{"volume", question}
	opCreateVolume = op[NewVolume, Volume]{"create-volume", command}
	opResizeVolume = op[resize, Volume]{"resize-volume", command}
	opSetCopies    = op[recount, Volume]{"set-copies", command}
	opSetAccess    = op[Access, AccessChange]{"set-access", command}
	opEditAccess   = op[AccessEdit, AccessChange]{"edit-access", command}
)

type resize struct {
	Name string `json:"name"`
	Size int64  `json:"size"`
}

type recount struct {
	Name   string `json:"name"`
	Copies int    `json:"copies"`
}

// SetCopies changes how many copies a volume keeps. It does not wait for its units to follow.
func (c *Client) SetCopies(ctx context.Context, name string, copies int) (Volume, error) {
	return do(ctx, c, opSetCopies, recount{name, copies})
}

// Placement returns a volume's units, or with no name every volume's.
func (c *Client) Placement(ctx context.Context, volume string) ([]Unit, error) {
	return do(ctx, c, opPlacement, named{volume})
}

// NotableUnits is Placement without the units that are available, on all their copies and not moving.
func (c *Client) NotableUnits(ctx context.Context, volume string) ([]Unit, error) {
	return do(ctx, c, opNotableUnits, named{volume})
}

// Volumes returns every volume, sorted by name.
func (c *Client) Volumes(ctx context.Context) ([]Volume, error) { return do(ctx, c, opVolumes, none{}) }

// Volume returns one volume.
func (c *Client) Volume(ctx context.Context, name string) (Volume, error) {
	return do(ctx, c, opVolume, named{name})
}

// CreateVolume returns once every reachable gateway can serve the new volume.
func (c *Client) CreateVolume(ctx context.Context, v NewVolume) (Volume, error) {
	return do(ctx, c, opCreateVolume, v)
}

// ResizeVolume grows a volume. Like the other changes to a volume, it returns
// once every reachable gateway knows.
func (c *Client) ResizeVolume(ctx context.Context, name string, size int64) (Volume, error) {
	return do(ctx, c, opResizeVolume, resize{name, size})
}
