//go:build !purego

// The kernels in 512 bits.

#include "go_asm.h"
#include "textflag.h"

#define COUNT          ·count512
#define HASH           ·hash512
#define COUNT_AND_HASH ·countAndHash512

#define WIDTH     64
#define STEP      ·four(SB)
#define MOVE      VMOVDQU64
#define BROADCAST VBROADCASTI32X4
#define XOR       VPXORQ

#define V0      Z0
#define V1      Z1
#define V2      Z2
#define V3      Z3
#define V4      Z4
#define V5      Z5
#define V6      Z6
#define V7      Z7
#define LOW     Z8
#define MIDDLE  Z9
#define HIGH    Z10
#define SUM     Z11
#define COUNTER Z12
#define T0      Z13
#define T1      Z14
#define KEY     Z15
#define XSUM    X11

#define XOR_BOTH(a, b, into) VPTERNLOGQ $0x96, a, b, into

// Writing XSUM clears the rest of SUM. Y10 is in HIGH, Y13 and X13 in T0, and X14 in T1.
#define SUM_LANES_OF_HIGH \
	VEXTRACTI64X4 $1, HIGH, Y13; \
	VPXOR         Y10, Y13, Y13; \
	VEXTRACTI128  $1, Y13, X14;  \
	VPXOR         X13, X14, XSUM

#define STRIDE_AHEAD AHEAD(0); AHEAD(1); AHEAD(2); AHEAD(3); AHEAD(4); AHEAD(5); AHEAD(6); AHEAD(7)

#include "kernels_amd64.h"
