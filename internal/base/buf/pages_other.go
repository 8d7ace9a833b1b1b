//go:build !linux

package buf

func (*allocation) renewIfDisowned() {}
