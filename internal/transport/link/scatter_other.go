//go:build !linux

package link

import "errors"

// Nothing calls these, since a socket has no descriptor here.

func (*socket) receiveParts([][]byte) (int, error) { return 0, errors.ErrUnsupported }
func (*socket) sendParts([]byte, [][]byte) int     { return 0 }
