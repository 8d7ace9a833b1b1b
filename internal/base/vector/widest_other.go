//go:build !amd64 || purego

package vector

func widest() Width { return None }
