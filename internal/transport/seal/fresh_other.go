//go:build !amd64 || purego

package seal

// processorWord is a generator that always fails.
func processorWord() (word uint64, ok bool) { return 0, false }
