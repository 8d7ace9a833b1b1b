//go:build !linux

package lend

import "syscall"

// Other systems have no buffers to lend.

type pipe struct{}

func (pipe) close()      {}
func reserve(int) []byte { return nil }
func release([]byte)     {}

// Send is never called, since there is no buffer.
func (*Pool) Send(uintptr, []byte) (int, syscall.Errno) { return 0, syscall.EINVAL }
