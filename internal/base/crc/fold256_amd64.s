//go:build !purego

// A processor without AVX-512 runs this, so it has no EVEX encoding.

#include "go_asm.h"
#include "textflag.h"

#define NAME      ·fold256
#define WIDTH     32
#define MOVE      VMOVDQU
#define BROADCAST VBROADCASTI128
#define XOR       VPXOR

#define V0      Y0
#define V1      Y1
#define V2      Y2
#define V3      Y3
#define FACTORS Y4
#define T       Y5

// It overwrites b, which is scratch.
#define XOR_BOTH(a, b, into) \
	VPXOR a, b, b; \
	VPXOR b, into, into

#define FOUR_AHEAD AHEAD(0); AHEAD(1)

#include "fold_amd64.h"
