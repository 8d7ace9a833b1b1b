//go:build !amd64 || purego

package crc

import "causeway/internal/base/vector"

func sum(_ vector.Width, seed uint32, data []byte) uint32 {
	return standard(seed, (*[BlockSize]byte)(data))
}
