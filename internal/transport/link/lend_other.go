//go:build !linux

package link

import (
	"errors"

	"causeway/internal/transport/seal"
)

type lender struct{}

func (*socket) lends([]byte) bool                   { return false }
func (*socket) lendSealed(*seal.Body, []byte) error { return errors.ErrUnsupported }
func (*socket) endLoans()                           {}
