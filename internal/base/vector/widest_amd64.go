//go:build !purego

package vector

import "golang.org/x/sys/cpu"

// extendedFeatures returns ECX of CPUID's leaf 7. Package cpu reports these two bits of it only beside AVX-512.
func extendedFeatures() uint32

const (
	vaes       = 1 << 9
	vpclmulqdq = 1 << 10
)

func widest() Width {
	x86 := &cpu.X86
	basics := x86.HasAVX && x86.HasAVX2 && x86.HasAES && x86.HasPCLMULQDQ && x86.HasSSE42 // AVX2 implies leaf 7
	switch {
	case !basics || extendedFeatures()&(vaes|vpclmulqdq) != vaes|vpclmulqdq:
		return None
	case x86.HasAVX512F && x86.HasAVX512BW && x86.HasAVX512VL:
		return Bits512
	}
	return Bits256
}
