//go:build !purego

#include "textflag.h"

// func rdrand() (word uint64, ok bool)
TEXT ·rdrand(SB), NOSPLIT, $0-9
	RDRANDQ AX
	SETCS   ok+8(FP)
	MOVQ    AX, word+0(FP)
	RET
