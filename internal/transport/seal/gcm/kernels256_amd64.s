//go:build !purego

// The kernels in 256 bits. A processor without AVX-512 runs these, so they have only 16 registers, and no EVEX encoding.

#include "go_asm.h"
#include "textflag.h"

#define COUNT          ·count256
#define HASH           ·hash256
#define COUNT_AND_HASH ·countAndHash256

#define WIDTH     32
#define STEP      ·two(SB)
#define MOVE      VMOVDQU
#define BROADCAST VBROADCASTI128
#define XOR       VPXOR

#define V0      Y0
#define V1      Y1
#define V2      Y2
#define V3      Y3
#define V4      Y4
#define V5      Y5
#define V6      Y6
#define V7      Y7
#define LOW     Y8
#define MIDDLE  Y9
#define HIGH    Y10
#define SUM     Y11
#define COUNTER Y12
#define T0      Y13
#define T1      Y14
#define KEY     Y15
#define XSUM    X11

#define XOR_BOTH(a, b, into) \
	VPXOR a, into, into; \
	VPXOR b, into, into

// Writing XSUM clears the rest of SUM. X10 is in HIGH, and X13 in T0.
#define SUM_LANES_OF_HIGH \
	VEXTRACTI128 $1, HIGH, X13; \
	VPXOR        X10, X13, XSUM

#define STRIDE_AHEAD AHEAD(0); AHEAD(1); AHEAD(2); AHEAD(3)

#include "kernels_amd64.h"
