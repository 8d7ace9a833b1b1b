//go:build !purego

package seal

import "golang.org/x/sys/cpu"

// processorWord is a generator. The instruction fails only if the processor's is exhausted or broken.
func processorWord() (word uint64, ok bool) {
	if !cpu.X86.HasRDRAND {
		return 0, false
	}
	return rdrand()
}

func rdrand() (word uint64, ok bool)
