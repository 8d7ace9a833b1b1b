//go:build !linux

package host

// ReserveDescriptors is needed only on Linux.
func ReserveDescriptors() {}
